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
  // Exceeds the FSM blocks that have a piece of a truncation, which does not extend the fork.
  BlockNumber fsm_tail_end_block = 0;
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
  // The end of the blocks whose owners need a barrier of fork. An FSM piece that one cursor's
  // barrier hides gets no image, so the barrier of every other cursor must hide it too.
  [[nodiscard]] BlockNumber get_barrier_end_block(Fork fork) const {
    return std::max(get_end_block(fork), fork == Fork::kFsm ? fsm_tail_end_block : 0);
  }
};

// A bounded cache. Losing an entry only repeats size pieces and widens barriers.
class ExtentCache {
 public:
  // Returns an empty entry for an unknown relation. Valid until the next call of any method.
  RelationExtents& get_extents(const RelationId& relation) {
    if (entry_count_ + kEntriesPerDirectory * directories_.size() >= kMaxEntryCount) [[unlikely]]
      clear();
    const auto [entry, is_new] =
        directories_[relation.directory].try_emplace(relation.relation_number);
    entry_count_ += is_new;
    return entry->second;
  }
  [[nodiscard]] bool contains(const RelationId& relation) const {
    const auto directory = directories_.find(relation.directory);
    return directory != directories_.end() && directory->second.contains(relation.relation_number);
  }

  void erase(const RelationId& relation) {
    const auto directory = directories_.find(relation.directory);
    if (directory == directories_.end()) return;
    entry_count_ -= directory->second.erase(relation.relation_number);
    // Each directory could otherwise retain the memory of a whole cache.
    if (directory->second.capacity() > 8 * (directory->second.size() + 1))
      directory->second.rehash(0);
  }
  void erase(const DirectoryId& directory) {
    if (const auto node = directories_.extract(directory)) entry_count_ -= node.mapped().size();
  }
  void clear() {
    directories_.clear();
    entry_count_ = 0;
  }

 private:
  static constexpr size_t kMaxEntryCount = 400'000;  // About 21 MB.
  static constexpr size_t kEntriesPerDirectory = 4;  // The memory of an empty table.

  // By directory and relation number, so that the drop of a directory visits no other relation.
  absl::flat_hash_map<DirectoryId, absl::flat_hash_map<uint32_t, RelationExtents>> directories_;
  size_t entry_count_ = 0;
};

}  // namespace pagestore
