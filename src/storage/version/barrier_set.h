#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <vector>

#include "sharding/piece.h"

namespace pagestore::storage {

// Hides the versions below lsn of the keys that it covers. A piece at lsn itself stays visible.
struct Barrier {
  PieceKind kind = PieceKind::kDropRelation;
  PageKey key;
  Lsn lsn;
  DirectoryId source;  // Of a kCopyDirectory.

  [[nodiscard]] bool is_copy() const { return kind == PieceKind::kCopyDirectory; }
};

// Returns kCorruption if the payload of piece, which is_barrier, is malformed.
Result<Barrier> parse_barrier(const Piece& piece);

class PackedBarriers;

// The barriers of one layer, indexed by relation and directory.
class BarrierSet {
 public:
  BarrierSet() = default;
  // For a stored layer, to which nothing is added. barriers are in non-decreasing order of LSN.
  explicit BarrierSet(std::vector<Barrier> barriers);

  // Barriers are added in non-decreasing order of LSN.
  void add(const Barrier& barrier);

  // Replaces newest by the last barrier in (after_lsn, lsn] that covers key, if that one is newer.
  // Takes logarithmic time, however many truncations of its fork do not cover key.
  void find_newest(const PageKey& key, Lsn after_lsn, Lsn lsn,
                   std::optional<Barrier>& newest) const;

  [[nodiscard]] bool is_empty() const { return barriers_.empty() && !packed_; }
  // Returns the barriers up to lsn, in ascending order of LSN.
  [[nodiscard]] std::vector<Barrier> list_barriers(Lsn lsn = kMaxLsn) const;
  [[nodiscard]] bool has_barrier(Lsn after_lsn, Lsn lsn) const;
  [[nodiscard]] const std::vector<Barrier>& get_copies() const { return copies_; }

 private:
  using Indexes = absl::InlinedVector<uint32_t, 2>;

  static constexpr uint32_t kNoIndex = UINT32_MAX;
  // A truncation's path is the earlier truncations of its fork to ever lower blocks. Only those can
  // be the last one to cover a key that it does not cover.
  struct PathLinks {
    uint32_t parent = kNoIndex;
    uint32_t jump = kNoIndex;  // A farther ancestor, at the distances of a skew-binary list.
    uint32_t depth = 0;
  };

  // Returns the last of indexes up to lsn, or kNoIndex.
  [[nodiscard]] uint32_t find_last_index(const Indexes& indexes, Lsn lsn) const;
  // Returns the first truncation to at most `block` on the path from index, or kNoIndex.
  [[nodiscard]] uint32_t find_covering_index(uint32_t index, BlockNumber block) const;
  [[nodiscard]] PathLinks make_links(const Indexes& earlier_indexes, BlockNumber block) const;

  Lsn min_lsn_ = kMaxLsn;
  Lsn max_lsn_;
  std::vector<Barrier> copies_;
  std::shared_ptr<const PackedBarriers> packed_;  // If set, the following are empty.
  std::vector<Barrier> barriers_;
  std::vector<PathLinks> links_;  // One for each of barriers_.
  absl::flat_hash_map<ForkId, Indexes> truncations_;
  absl::flat_hash_map<RelationId, Indexes> by_relation_;
  absl::flat_hash_map<DirectoryId, Indexes> by_directory_;
};

}  // namespace pagestore::storage
