#include "tools/generator/model/block_sampler.h"

#include <algorithm>
#include <cmath>

namespace pagestore::generator {
namespace {

// Returns, in random order, those of the blocks whose stripe hash is in range.
std::vector<BlockNumber> list_blocks(const RelationId& relation, BlockNumber first_block,
                                     BlockNumber block_count, HashRange range,
                                     uint32_t stripe_size_pages, Random& random) {
  std::vector<BlockNumber> blocks;
  for (BlockNumber block = first_block; block < first_block + block_count; ++block) {
    if (range.contains(compute_stripe_hash({relation, Fork::kMain, block}, stripe_size_pages))) {
      blocks.push_back(block);
    }
  }
  random.shuffle(blocks);
  return blocks;
}

}  // namespace

// Inverts the integral of x^-exponent over [0.5, count + 0.5].
ZipfDistribution::ZipfDistribution(size_t count, double exponent)
    : count_(count),
      power_(std::abs(1 - exponent) < 1e-6 ? 1e-6 : 1 - exponent),
      low_(std::pow(0.5, power_)),
      high_(std::pow(static_cast<double>(count) + 0.5, power_)) {}

size_t ZipfDistribution::draw_rank(Random& random) const {
  const double value = std::pow(low_ + random.draw_fraction() * (high_ - low_), 1 / power_);
  return std::min(static_cast<size_t>(std::max(value - 0.5, 0.0)), count_ - 1);
}

BlockSampler::BlockSampler(const ComputeOptions& options, const RelationId& relation,
                           BlockNumber first_block, BlockNumber block_count, Random& random)
    : hot_fraction_(options.hot_fraction),
      all_blocks_(list_blocks(relation, first_block, block_count, {}, 1, random)),
      hot_blocks_(list_blocks(relation, first_block, hot_fraction_ > 0 ? block_count : 0,
                              options.hot_range, options.stripe_size_pages, random)),
      all_ranks_(all_blocks_.size(), options.zipf_exponent),
      hot_ranks_(hot_blocks_.size(), options.zipf_exponent) {}

BlockNumber BlockSampler::draw_block(Random& random, uint64_t drift) const {
  const bool is_hot = !hot_blocks_.empty() && random.draw_fraction() < hot_fraction_;
  const std::vector<BlockNumber>& blocks = is_hot ? hot_blocks_ : all_blocks_;
  return blocks[((is_hot ? hot_ranks_ : all_ranks_).draw_rank(random) + drift) % blocks.size()];
}

}  // namespace pagestore::generator
