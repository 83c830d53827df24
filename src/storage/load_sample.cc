#include "storage/load_sample.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

constexpr size_t kLoadSampleSize = 512;

}  // namespace

void LoadSample::add_hash(StripeHash hash) {
  if (hashes_.size() < kLoadSampleSize) {
    hashes_.push_back(hash);
  } else {
    hashes_[next_index_++ % kLoadSampleSize] = hash;
  }
}

LoadSample LoadSample::select_range(HashRange range) const {
  LoadSample sample;
  for (const StripeHash hash : hashes_) {
    if (range.contains(hash)) sample.add_hash(hash);
  }
  return sample;
}

std::optional<StripeHash> LoadSample::compute_median() const {
  std::vector<StripeHash> hashes = hashes_;
  std::sort(hashes.begin(), hashes.end());
  std::optional<StripeHash> median;
  size_t best_smaller_count = 0;
  for (size_t index = 1; index < hashes.size(); ++index) {
    const size_t smaller_count = std::min(index, hashes.size() - index);
    if (hashes[index] == hashes[index - 1] || smaller_count <= best_smaller_count) continue;
    best_smaller_count = smaller_count;
    median = hashes[index] - (hashes[index] - hashes[index - 1]) / 2;
  }
  return median;
}

std::optional<StripeHash> LoadSample::find_dominant_hash() const {
  if (hashes_.empty()) return std::nullopt;
  // A hash that makes up more than half of the sample is its middle element.
  std::vector<StripeHash> hashes = hashes_;
  const auto middle = hashes.begin() + std::ssize(hashes) / 2;
  std::ranges::nth_element(hashes, middle);
  if (3 * std::ranges::count(hashes, *middle) <= 2 * std::ssize(hashes)) return std::nullopt;
  return *middle;
}

}  // namespace pagestore::storage
