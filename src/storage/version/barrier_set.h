#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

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

// The barriers of one layer, indexed by relation and directory.
class BarrierSet {
 public:
  // Barriers are added in non-decreasing order of LSN.
  void add(const Barrier& barrier);

  // Replaces newest by the last barrier in (after_lsn, lsn] that covers key, if that one is newer.
  void find_newest(const PageKey& key, Lsn after_lsn, Lsn lsn,
                   std::optional<Barrier>& newest) const;

  [[nodiscard]] bool is_empty() const { return barriers_.empty(); }
  [[nodiscard]] const std::vector<Barrier>& get_barriers() const { return barriers_; }
  [[nodiscard]] const std::vector<Barrier>& get_copies() const { return copies_; }

 private:
  using Indexes = absl::InlinedVector<uint32_t, 2>;

  void search_indexes(const Indexes& indexes, const PageKey& key, Lsn after_lsn, Lsn lsn,
                      std::optional<Barrier>& newest) const;

  std::vector<Barrier> barriers_;
  std::vector<Barrier> copies_;
  absl::flat_hash_map<RelationId, Indexes> by_relation_;
  absl::flat_hash_map<DirectoryId, Indexes> by_directory_;
};

}  // namespace pagestore::storage
