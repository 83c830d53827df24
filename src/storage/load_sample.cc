#include "storage/load_sample.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

constexpr size_t kLoadSampleSize = 512;
// Results use the entries within this time of the newest, and at least kMinRecentCount.
constexpr uint32_t kRecentDurationMs = 3000;
constexpr size_t kMinRecentCount = 64;
constexpr uint32_t kMaxInterval = 4096;

}  // namespace

void LoadSample::add_hash(StripeHash hash, TimePoint now) {
  add_entry({hash, static_cast<uint32_t>(now.time_since_epoch() / 1ms)});
  if (oldest_index_ == 0 || oldest_index_ % kMinRecentCount != 0) return;
  const uint32_t duration_ms = (get_entry(kLoadSampleSize - 1).time_ms -
                                get_entry(kLoadSampleSize - kMinRecentCount).time_ms) *
                               (kLoadSampleSize / kMinRecentCount);
  if (duration_ms < 1000 && interval_ < kMaxInterval) interval_ = 2 * interval_ + 1;
  if (duration_ms > 4000) interval_ = std::max(interval_ / 2, kReadWeight + 1);
}

void LoadSample::add_entry(Entry entry) {
  if (entries_.size() < kLoadSampleSize) {
    entries_.push_back(entry);
  } else {
    entries_[oldest_index_++ % kLoadSampleSize] = entry;
  }
}

LoadSample LoadSample::select_range(HashRange range) const {
  LoadSample sample;
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (range.contains(get_entry(index).hash)) sample.add_entry(get_entry(index));
  }
  return sample;
}

std::vector<StripeHash> LoadSample::list_recent_hashes() const {
  std::vector<StripeHash> hashes;
  for (size_t index = entries_.size(); index-- > 0;) {
    const uint32_t age_ms = get_entry(entries_.size() - 1).time_ms - get_entry(index).time_ms;
    if (age_ms > kRecentDurationMs && hashes.size() >= kMinRecentCount) break;
    hashes.push_back(get_entry(index).hash);
  }
  return hashes;
}

std::optional<StripeHash> LoadSample::compute_median() const {
  std::vector<StripeHash> hashes = list_recent_hashes();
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
  if (entries_.empty()) return std::nullopt;
  // A hash that makes up more than half of the sample is its middle element.
  std::vector<StripeHash> hashes = list_recent_hashes();
  const auto middle = hashes.begin() + std::ssize(hashes) / 2;
  std::ranges::nth_element(hashes, middle);
  if (3 * std::ranges::count(hashes, *middle) <= 2 * std::ssize(hashes)) return std::nullopt;
  return *middle;
}

}  // namespace pagestore::storage
