#pragma once

#include <cstdint>
#include <vector>

namespace pagestore::bench {

// Counts values exactly below 128, and in 64 buckets for each power of two above.
struct Histogram {
  std::vector<uint64_t> bucket_counts;
  uint64_t count = 0;
  uint64_t max_value = 0;

  void add_value(uint64_t value);
  void add_histogram(const Histogram& other);
  // Returns the smallest bucket bound that at least fraction of the values do not exceed, so the
  // result is too high by at most 1.6% and never too low. Returns 0 if count is 0.
  [[nodiscard]] uint64_t get_quantile(double fraction) const;
};

}  // namespace pagestore::bench
