#include "runtime/io_window.h"

#include <algorithm>
#include <bit>

#include "base/result.h"

namespace pagestore {
namespace {

// Fewer slow operations of a class are outliers, unless they are most of the round.
constexpr size_t kMinSlowCount = 3;
// After these rounds with the minimum window, the other users have shrunk theirs too. A latency
// that is still high is therefore the resource's own.
constexpr size_t kBaselineResetRoundCount = 8;
// In multiples of max_queueing_delay.
constexpr int kDrainDuration = 10;
constexpr int kDrainPeriod = 200;

}  // namespace

IoWindow::IoWindow(const IoWindowOptions& options)
    : options_(options), byte_count_(options.min_window_bytes) {
  CHECK(0 < options.min_window_bytes && options.min_window_bytes <= options.max_window_bytes,
        "min_window_bytes={} max_window_bytes={}", options.min_window_bytes,
        options.max_window_bytes);
}

void IoWindow::record_completion(const IoOperation& operation, TimePoint now) {
  const auto class_index = static_cast<size_t>(operation.io_class);
  const Duration latency = now - operation.start_time;
  std::optional<Duration>& baseline = baselines_[class_index][std::min<size_t>(
      std::bit_width(operation.byte_count), kSizeClassCount - 1)];
  baseline = std::min(baseline.value_or(latency), latency);
  // Such an operation shows another window.
  if (operation.start_time < round_.start_time || is_draining(operation.start_time)) return;

  SampleCounts& samples = round_.samples[class_index];
  ++samples.total_count;
  if (latency > 2 * *baseline + options_.max_queueing_delay) ++samples.slow_count;
  round_.completed_bytes += operation.byte_count;
  if (round_.completed_bytes >= byte_count_) finish_round(now);
}

size_t IoWindow::get_byte_count(IoClass io_class, TimePoint now) const {
  return io_class >= IoClass::kFlush && is_draining(now) ? options_.min_window_bytes : byte_count_;
}

bool IoWindow::is_draining(TimePoint time) const {
  return time.time_since_epoch() / options_.max_queueing_delay % kDrainPeriod < kDrainDuration;
}

bool IoWindow::is_congested() const {
  SampleCounts sum;
  for (const auto [total_count, slow_count] : round_.samples) {
    if (slow_count >= kMinSlowCount && 2 * slow_count > total_count) return true;
    sum.total_count += total_count;
    sum.slow_count += slow_count;
  }
  return 2 * sum.slow_count > sum.total_count;
}

void IoWindow::finish_round(TimePoint now) {
  if (!is_congested()) {
    congested_min_round_count_ = 0;
    if (round_.has_waited) {
      byte_count_ = std::min(byte_count_ + options_.min_window_bytes, options_.max_window_bytes);
    }
  } else if (byte_count_ > options_.min_window_bytes) {
    byte_count_ = std::max(byte_count_ - byte_count_ / 4, options_.min_window_bytes);
  } else if (++congested_min_round_count_ == kBaselineResetRoundCount) {
    congested_min_round_count_ = 0;
    baselines_ = {};
  }
  round_ = {.start_time = now};
}

}  // namespace pagestore
