#pragma once

#include <deque>
#include <optional>

#include "simulation/random_source.h"
#include "simulation/sparse_content.h"

namespace pagestore {

// One file's visible content, its durable content, and the unsynced changes between them.
class SimulatedInode {
 public:
  // Writes bytes at offset, or sets the size to offset if bytes is absent.
  struct Change {
    uint64_t offset = 0;
    std::optional<Buffer> bytes;
    bool is_durable = false;
  };

  [[nodiscard]] const SparseContent& get_content() const { return visible_; }
  [[nodiscard]] uint64_t get_change_count() const { return change_count_; }

  void apply_change(Change change);
  // Makes the first change_count changes durable.
  void sync_through(uint64_t change_count);
  // Keeps, drops or tears each unsynced change. Drops all of them if random is null.
  void lose_unsynced_changes(RandomSource* random);
  // Changes the visible and the durable content. offset is below the size.
  void flip_bit(uint64_t offset, int bit_index);

 private:
  SparseContent visible_;
  SparseContent durable_;
  std::deque<Change> unsynced_changes_;
  uint64_t change_count_ = 0;
};

}  // namespace pagestore
