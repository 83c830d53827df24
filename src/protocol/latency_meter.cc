#include "protocol/latency_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace pagestore {
namespace {

constexpr Duration kFirstBound = 16us;
constexpr double kBucketsPerDoubling = 4;
constexpr size_t kMaxBucketIndex = 100;  // About 9 minutes.

}  // namespace

void RecentLatencies::add_latencies(const RecentLatencies& other) {
  bucket_counts.resize(std::max(bucket_counts.size(), other.bucket_counts.size()));
  std::ranges::transform(other.bucket_counts, bucket_counts, bucket_counts.begin(), std::plus());
  max_pending_us = std::max(max_pending_us, other.max_pending_us);
}

uint64_t RecentLatencies::count_requests() const {
  return std::accumulate(bucket_counts.begin(), bucket_counts.end(), uint64_t{0});
}

Duration RecentLatencies::compute_quantile(double fraction) const {
  const double rank = std::max(1.0, std::ceil(fraction * count_requests()));
  uint64_t count = 0;
  for (size_t index = 0; index < bucket_counts.size(); ++index) {
    count += bucket_counts[index];
    if (count < rank) continue;
    const double exponent = std::min(index, kMaxBucketIndex) / kBucketsPerDoubling;
    return std::chrono::ceil<Duration>(kFirstBound * std::exp2(exponent));
  }
  return {};
}

LatencyMeter::Observer::Observer(LatencyMeter& meter)
    : meter_(meter), start_time_(meter.scheduler_.get_time()) {
  meter.observers_.push_back(*this);
}

LatencyMeter::Observer::~Observer() {
  if (is_linked()) meter_.add_latency(start_time_);
}

int64_t LatencyMeter::get_interval_age() const {
  return scheduler_.get_time().time_since_epoch() / kInterval - interval_number_;
}

void LatencyMeter::add_latency(TimePoint start_time) {
  const TimePoint now = scheduler_.get_time();
  const int64_t number = now.time_since_epoch() / kInterval;
  if (const int64_t age = number - std::exchange(interval_number_, number); age > 0) {
    previous_ = std::exchange(current_, {});
    if (age > 1) previous_ = {};
  }
  const double ratio = std::max(1.0, 1.0 * (now - start_time) / kFirstBound);
  const size_t index =
      std::min<size_t>(kMaxBucketIndex, std::ceil(kBucketsPerDoubling * std::log2(ratio)));
  if (index >= current_.bucket_counts.size()) current_.bucket_counts.resize(index + 1);
  ++current_.bucket_counts[index];
}

RecentLatencies LatencyMeter::get_latencies() const {
  RecentLatencies latencies;
  const int64_t age = get_interval_age();
  if (age <= 1) latencies = current_;
  if (age == 0) latencies.add_latencies(previous_);
  if (!observers_.empty()) {
    latencies.max_pending_us = (scheduler_.get_time() - observers_.front().start_time_) / 1us;
  }
  return latencies;
}

bool LatencyMeter::is_idle() const { return observers_.empty() && get_interval_age() > 1; }

}  // namespace pagestore
