// The barriers of a stored layer, in about 5 bytes each. Every open shard keeps all of its barriers
// in memory, and most drops reach every shard.
#pragma once

#include <absl/functional/function_ref.h>

#include "storage/version/barrier_set.h"

namespace pagestore::storage {

// Immutable. Sorts the barriers by what they cover and by LSN, and encodes each as its difference
// from the previous one, in blocks.
class PackedBarriers {
 public:
  explicit PackedBarriers(std::vector<Barrier> barriers);

  // Returns the last barrier up to lsn that covers key and has this kind. A kCopyDirectory counts
  // as a kDropDirectory. Takes logarithmic time.
  [[nodiscard]] std::optional<Barrier> find_last(PieceKind kind, const PageKey& key, Lsn lsn) const;
  void visit_barriers(absl::FunctionRef<void(const Barrier&)> visit) const;

 private:
  struct Block {
    Barrier first_barrier;
    size_t offset = 0;  // Of the others, in differences_.
  };

  template <typename Visitor>
  void visit_block(size_t block_index, Visitor visit) const;
  // Returns the end of the last block before end_index with a key.block of at most `block`, or 0.
  [[nodiscard]] size_t skip_higher_blocks(size_t end_index, BlockNumber block) const;

  size_t barrier_count_;
  uint32_t scope_mask_ = 0;  // Has the bit of each kind for which find_last can succeed.
  std::vector<Block> blocks_;
  std::vector<uint8_t> differences_;
  // A complete binary tree with the root at 1, whose leaves are the lowest key.block of each block.
  std::vector<BlockNumber> min_block_tree_;
};

}  // namespace pagestore::storage
