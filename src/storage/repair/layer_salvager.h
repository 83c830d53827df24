// Reads what remains of a damaged layer, taking each block from any copy that passes its CRC.
#pragma once

#include <deque>

#include "storage/store_state.h"

namespace pagestore::storage {

class LayerSalvager {
 public:
  LayerSalvager(StoreState& state, LayerPtr layer);

  // Returns the next verified consecutive blocks of the shard's range, or nothing at the end.
  Task<Result<Buffer>> read_next_blocks();
  // Returns one block from the local disk, the object store or another replica.
  Task<Result<Buffer>> read_block(LayerFile& file, BlockReference block);

  // The keys of the blocks that have been skipped because no copy is intact.
  [[nodiscard]] const std::vector<LostRange>& get_lost_ranges() const { return lost_ranges_; }
  [[nodiscard]] bool has_used_peer() const { return has_used_peer_; }

 private:
  enum class BlockKind : uint8_t { kRoot, kLeaf, kData };

  struct PendingBlock {
    BlockKind kind = BlockKind::kRoot;
    size_t file_index = 0;
    IndexEntry entry;
    LayerKey last_key;   // An upper bound.
    IndexBlockPtr leaf;  // Of a data block; otherwise null.
  };

  // Queues the blocks that an index block refers to.
  Task<Status> expand_index(PendingBlock parent);
  // Returns the entries of the adjacent data blocks at the front of the queue.
  [[nodiscard]] std::vector<IndexEntry> get_adjacent_entries() const;
  void record_loss(const PendingBlock& block);
  Task<Result<Buffer>> read_stored_blocks();

  StoreState& state_;
  LayerPtr layer_;
  std::deque<PendingBlock> pending_blocks_;
  size_t single_read_count_ = 0;  // Of the next data blocks, whose common read has failed.
  std::vector<LostRange> lost_ranges_;
  bool has_used_peer_ = false;
};

}  // namespace pagestore::storage
