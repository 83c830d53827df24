#include "shard/serving/admission_queue.h"

#include "base/metrics.h"

namespace pagestore {
namespace {

// A sample ends after both of these, or after kMaxSampleDuration if the queue hardly moves.
constexpr Duration kMinSampleDuration = 20ms;
constexpr size_t kMinSampledCount = 32;
constexpr Duration kMaxSampleDuration = 250ms;
// A burst ends when the queue has not been long for this time. A refused client throttles itself,
// and so lets the queue run short although its load still exceeds the capacity.
constexpr Duration kMaxBurstGap = 50ms;
constexpr Duration kMaxGapAfterRefusal = 500ms;

Counter& refused_counter =
    get_counter("shard_overload_refusals_total", "Reads refused because of the queue's length");

}  // namespace

void AdmissionQueue::update_interval(TimePoint now) {
  if (sample_start_time_) {
    const Duration duration = now - *sample_start_time_;
    if (duration < (sampled_count_ >= kMinSampledCount ? kMinSampleDuration : kMaxSampleDuration)) {
      return;
    }
    interval_ = duration / std::max<size_t>(sampled_count_, 1);
  } else if (now > burst_end_time_) {
    interval_ = 0s;
  }
  sample_start_time_ = now;
  sampled_count_ = 0;
}

Status AdmissionQueue::check_delay(TimePoint now, TimePoint deadline) {
  update_interval(now);
  const Duration delay = interval_ * count_;
  bool is_refused = count_ >= kMaxCount || delay > std::min(kMaxDelay, (deadline - now) / 2);
  if (is_refused || (count_ >= kLongQueueCount && delay > kLongQueueDelay)) {
    if (now > burst_end_time_) burst_start_time_ = now;
    is_refused |= now - burst_start_time_ > kMaxBurstDuration;
    burst_end_time_ = now + (is_refused ? kMaxGapAfterRefusal : kMaxBurstGap);
  }
  if (!is_refused) return {};
  refused_counter.Increment();
  return make_error(ErrorCode::kOverloaded, "waiting_count={} reads need about {} ms", count_,
                    delay / 1ms);
}

}  // namespace pagestore
