#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <vector>

#include "storage/format/barrier.h"

namespace pagestore::storage {

class PackedBarriers;

// The barriers of one layer, indexed by relation and directory. All but the newest are
// packed, in segments of consecutive LSNs. Reads fail only if the spill file has lost a segment.
class BarrierSet {
 public:
  class Builder;
  class Reader;

  // Barriers are added in non-decreasing order of LSN.
  void add(const Barrier& barrier);

  // Replaces newest by the last barrier in (after_lsn, lsn] that covers key, if that one is newer.
  // Takes logarithmic time, however many truncations of its fork do not cover key.
  Status find_newest(const PageKey& key, Lsn after_lsn, Lsn lsn,
                     std::optional<Barrier>& newest) const;

  [[nodiscard]] bool is_empty() const { return barrier_count_ == 0; }
  [[nodiscard]] size_t get_barrier_count() const { return barrier_count_; }
  // Also returns true if a segment is unreadable.
  [[nodiscard]] bool has_barrier(Lsn after_lsn, Lsn lsn) const;
  // Returns true if a read has failed, so that the set has to be loaded from its layer again.
  [[nodiscard]] bool has_lost_segment() const;
  [[nodiscard]] const std::vector<Barrier>& get_copies() const { return copies_; }

 private:
  friend struct BarrierSetTestPeer;
  using Indexes = absl::InlinedVector<uint32_t, 2>;

  static constexpr uint32_t kNoIndex = UINT32_MAX;
  // A truncation's path is the earlier truncations of its fork to ever lower blocks. Only those can
  // be the last one to cover a key that it does not cover.
  struct PathLinks {
    uint32_t parent = kNoIndex;
    uint32_t jump = kNoIndex;  // A farther ancestor, at the distances of a skew-binary list.
    uint32_t depth = 0;
  };

  struct Segment {
    Lsn min_lsn;
    Lsn max_lsn;
    std::shared_ptr<const PackedBarriers> barriers;
  };

  // These two end the process if an element of barriers_ fails its checksum.
  [[nodiscard]] const Barrier& get_checked_barrier(size_t index) const;
  [[nodiscard]] const std::vector<Barrier>& get_checked_barriers() const;
  void count_barrier(const Barrier& barrier);
  void index_barrier(const Barrier& barrier);
  void add_segment(std::vector<Barrier> barriers, bool should_spill);
  // Returns the last of indexes up to lsn, or kNoIndex.
  [[nodiscard]] uint32_t find_last_index(const Indexes& indexes, Lsn lsn) const;
  // Returns the first truncation to at most `block` on the path from index, or kNoIndex.
  [[nodiscard]] uint32_t find_covering_index(uint32_t index, BlockNumber block) const;
  [[nodiscard]] PathLinks make_links(const Indexes& earlier_indexes, BlockNumber block) const;

  Lsn min_lsn_ = kMaxLsn;
  Lsn max_lsn_;
  std::vector<Barrier> copies_;
  size_t barrier_count_ = 0;
  std::vector<Segment> segments_;
  std::vector<Barrier> barriers_;    // Those after the segments.
  std::vector<PathLinks> links_;     // One for each of barriers_.
  std::vector<uint32_t> checksums_;  // The same.
  absl::flat_hash_map<ForkId, Indexes> truncations_;
  absl::flat_hash_map<RelationId, Indexes> by_relation_;
  absl::flat_hash_map<DirectoryId, Indexes> by_directory_;
};

// Makes the set of a stored layer, to which nothing is added. May write to the spill file.
class BarrierSet::Builder {
 public:
  // Barriers are added in non-decreasing order of LSN.
  void add_barrier(const Barrier& barrier);
  [[nodiscard]] std::shared_ptr<const BarrierSet> finish_set();

 private:
  BarrierSet set_;
  std::vector<Barrier> pending_barriers_;
};

// Reads the barriers of several sets in ascending order of LSN, and unpacks each segment only once
// its LSNs are reached. The sets must outlive it, and must not change.
class BarrierSet::Reader {
 public:
  explicit Reader(const std::vector<const BarrierSet*>& sets, Lsn last_lsn = kMaxLsn);

  // Returns nullptr after last_lsn or an error. The result is valid until the next call.
  [[nodiscard]] const Barrier* read_barrier();
  // The caller must check this once read_barrier has returned nullptr.
  Status get_status() const { return status_; }

 private:
  Lsn last_lsn_;
  std::vector<const Segment*> remaining_segments_;  // In descending order of min_lsn.
  std::vector<Barrier> unpacked_barriers_;
  size_t next_index_ = 0;
  Status status_;
};

}  // namespace pagestore::storage
