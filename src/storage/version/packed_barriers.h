// A segment of a layer's barriers, in about 5 bytes of memory each, or 0.15 in the spill file.
// Every open shard needs all of its barriers, and most drops reach every shard.
#pragma once

#include <absl/functional/function_ref.h>

#include "storage/version/barrier_set.h"
#include "storage/version/spill_file.h"

namespace pagestore::storage {

// Immutable. Sorts the barriers by what they cover and by LSN, and encodes each as its difference
// from the previous one, in blocks.
class PackedBarriers {
 public:
  PackedBarriers(std::vector<Barrier> barriers, bool should_spill);

  // Returns the last barrier up to lsn that covers key and has this kind. A kCopyDirectory counts
  // as a kDropDirectory. Takes logarithmic time.
  Result<std::optional<Barrier>> find_last(PieceKind kind, const PageKey& key, Lsn lsn) const;
  Status visit_barriers(absl::FunctionRef<void(const Barrier&)> visit) const;
  // Returns true once one of these two has failed. Every block is unreadable from then on.
  [[nodiscard]] bool is_lost() const { return differences_->is_lost(); }

 private:
  struct Block {
    Barrier first_barrier;
    uint32_t offset = 0;  // Of the others, in differences_.
    uint32_t crc = 0;     // Of the others.
  };
  // The lowest and highest scope of one kind.
  struct ScopeRange {
    PieceKind kind;
    ForkId first;
    ForkId last;
  };

  template <typename Visitor>
  Status visit_block(size_t block_index, Visitor visit) const;
  // Returns the end of the last block before end_index with a key.block of at most `block`, or 0.
  [[nodiscard]] size_t skip_higher_blocks(size_t end_index, BlockNumber block) const;

  absl::InlinedVector<ScopeRange, 1> scope_ranges_;
  std::vector<Block> blocks_;
  std::optional<SpillableBytes> differences_;
  // A complete binary tree with the root at 1, whose leaves are the lowest key.block of each block.
  std::vector<BlockNumber> min_block_tree_;
};

}  // namespace pagestore::storage
