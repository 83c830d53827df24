#pragma once

#include <vector>

#include "tools/generator/compute_options.h"
#include "tools/generator/model/random.h"

namespace pagestore::generator {

// Returns a rank in [0, count), with a probability close to (rank + 1)^-exponent times a constant.
class ZipfDistribution {
 public:
  ZipfDistribution(size_t count, double exponent);
  [[nodiscard]] size_t draw_rank(Random& random) const;

 private:
  size_t count_;
  double power_;  // 1 - exponent, never 0.
  double low_;
  double high_;
};

// Draws blocks of a relation with the skew of ComputeOptions. Popularity ranks are a random
// permutation of the blocks, so the popular ones are spread over the stripes.
class BlockSampler {
 public:
  BlockSampler(const ComputeOptions& options, const RelationId& relation, BlockNumber first_block,
               BlockNumber block_count, Random& random);

  // Each increment of drift moves every block one rank up, and the first to the last rank.
  [[nodiscard]] BlockNumber draw_block(Random& random, uint64_t drift) const;
  [[nodiscard]] BlockNumber get_first_ranked_block(uint64_t drift) const {
    const std::vector<BlockNumber>& blocks =
        hot_fraction_ > 0.5 && !hot_blocks_.empty() ? hot_blocks_ : all_blocks_;
    return blocks[drift % blocks.size()];
  }

 private:
  double hot_fraction_;
  std::vector<BlockNumber> all_blocks_;
  std::vector<BlockNumber> hot_blocks_;
  ZipfDistribution all_ranks_;
  ZipfDistribution hot_ranks_;
};

}  // namespace pagestore::generator
