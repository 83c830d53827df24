#include "router/target_index.h"

#include <algorithm>

namespace pagestore {

TargetIndex::TargetIndex(std::span<const HashRange> ranges) {
  std::vector<StripeHash> last_hashes{HashRange().last};
  for (const HashRange& range : ranges) {
    last_hashes.push_back(range.last);
    if (range.first > 0) last_hashes.push_back(range.first - 1);
  }
  std::ranges::sort(last_hashes);
  last_hashes.erase(std::unique(last_hashes.begin(), last_hashes.end()), last_hashes.end());
  for (const StripeHash last : last_hashes) intervals_.push_back({.last = last});

  const auto find_interval = [&](StripeHash hash) {
    return std::ranges::lower_bound(last_hashes, hash) - last_hashes.begin();
  };
  for (uint32_t target = 0; target < ranges.size(); ++target) {
    const auto last_index = find_interval(ranges[target].last);
    for (auto index = find_interval(ranges[target].first); index <= last_index; ++index) {
      intervals_[index].targets.push_back(target);
    }
  }
  for (uint32_t prefix = 0; prefix < first_interval_indexes_.size(); ++prefix) {
    first_interval_indexes_[prefix] = find_interval(prefix << kPrefixShift);
  }
}

}  // namespace pagestore
