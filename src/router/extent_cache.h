#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "base/page_key.h"

namespace pagestore {

// What the records that one cursor has read imply about the forks of a relation.
struct RelationExtents {
  // The owner of each fork's size key has at least this block count.
  std::array<BlockNumber, kAllForks.size()> block_counts{};
  // The same for Value::candidate_block_count of the FSM fork.
  BlockNumber fsm_candidate_count = 0;
  uint8_t existing_forks = 0;  // A bit for each fork that is known to exist.
  // The cursor has seen the creation, so the counts are also upper bounds.
  bool is_complete = false;

  // Returns true if the size key's owner may not know that fork has block_count blocks.
  bool extend(Fork fork, BlockNumber block_count) {
    BlockNumber& known_count = block_counts[static_cast<size_t>(fork)];
    if (block_count <= known_count && has_fork(fork)) return false;
    known_count = std::max(known_count, block_count);
    existing_forks |= 1 << static_cast<int>(fork);
    return true;
  }

  void truncate(Fork fork, BlockNumber block_count) {
    BlockNumber& known_count = block_counts[static_cast<size_t>(fork)];
    known_count = std::min(known_count, block_count);
    if (fork == Fork::kFsm) fsm_candidate_count = std::min(fsm_candidate_count, block_count);
  }

  [[nodiscard]] bool has_fork(Fork fork) const {
    return (existing_forks >> static_cast<int>(fork) & 1) != 0;
  }
  // If is_complete, no page of fork at or above this block has a version.
  [[nodiscard]] BlockNumber get_end_block(Fork fork) const {
    return std::max(block_counts[static_cast<size_t>(fork)],
                    fork == Fork::kFsm ? fsm_candidate_count : 0);
  }
};

// A bounded cache. Losing an entry only repeats size pieces and widens barriers.
class ExtentCache {
 public:
  // Returns an empty entry for an unknown relation. Valid until the next call of any method.
  RelationExtents& get_extents(const RelationId& relation) {
    if (entries_.size() >= kMaxEntryCount) [[unlikely]]
      clear();
    return entries_[relation];
  }
  [[nodiscard]] bool contains(const RelationId& relation) const {
    return entries_.contains(relation);
  }

  void erase(const RelationId& relation) { entries_.erase(relation); }
  void erase(const DirectoryId& directory) {
    absl::erase_if(entries_, [&](const auto& entry) { return entry.first.directory == directory; });
  }
  void clear() { entries_.clear(); }

 private:
  static constexpr size_t kMaxEntryCount = 400'000;  // About 19 MB.

  absl::flat_hash_map<RelationId, RelationExtents> entries_;
};

}  // namespace pagestore
