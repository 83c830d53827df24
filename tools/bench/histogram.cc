#include "tools/bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace pagestore::bench {
namespace {

constexpr size_t kBucketsPerOctave = 64;

size_t get_bucket_index(uint64_t value) {
  const int shift = std::bit_width(value / (2 * kBucketsPerOctave));
  return shift * kBucketsPerOctave + (value >> shift);
}

uint64_t get_largest_value(size_t bucket_index) {
  const size_t shift = std::max<size_t>(bucket_index / kBucketsPerOctave, 1) - 1;
  return ((bucket_index - shift * kBucketsPerOctave + 1) << shift) - 1;
}

}  // namespace

void Histogram::add_value(uint64_t value) {
  const size_t index = get_bucket_index(value);
  if (index >= bucket_counts.size()) bucket_counts.resize(index + 1);
  ++bucket_counts[index];
  ++count;
  max_value = std::max(max_value, value);
}

void Histogram::add_histogram(const Histogram& other) {
  bucket_counts.resize(std::max(bucket_counts.size(), other.bucket_counts.size()));
  for (size_t index = 0; index < other.bucket_counts.size(); ++index) {
    bucket_counts[index] += other.bucket_counts[index];
  }
  count += other.count;
  max_value = std::max(max_value, other.max_value);
}

uint64_t Histogram::get_quantile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count)));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts.size(); ++index) {
    cumulative_count += bucket_counts[index];
    if (cumulative_count >= rank) return std::min(get_largest_value(index), max_value);
  }
  return max_value;
}

}  // namespace pagestore::bench
