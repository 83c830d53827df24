// The bytes that may be in progress on a resource, from its measured latency. See
// journal/io-scheduler.md.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "runtime/io_class.h"
#include "runtime/scheduler.h"

namespace pagestore {

// The defaults are those of a local SSD.
struct IoWindowOptions {
  size_t min_window_bytes = 256 * kKiB;  // Also the first window, and the step of its growth.
  size_t max_window_bytes = 16 * kMiB;
  size_t min_operation_bytes = 4 * kKiB;  // Smaller operations count as this.
  Duration max_queueing_delay = 1ms;
};

struct IoOperation {
  IoClass io_class = IoClass::kBackground;
  size_t byte_count = 0;
  TimePoint start_time;
};

// An operation is slow if its latency exceeds max_queueing_delay plus twice the baseline, which is
// the least latency of its class and power of two of bytes. A round ends when one window of bytes
// has completed. The window then shrinks by a quarter if most operations of a class were slow, and
// otherwise grows by one step if an operation has waited. So event loops and processes that share a
// resource converge to equal windows without communication.
//
// A user that starts beside a busy one would take the other's queue for the baseline. Therefore the
// classes from kFlush on have the minimum window for a twentieth of the time. Those intervals
// follow the monotonic clock, so they coincide for all users on a machine.
class IoWindow {
 public:
  explicit IoWindow(const IoWindowOptions& options);

  void record_wait() { round_.has_waited = true; }
  void record_completion(const IoOperation& operation, TimePoint now);

  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  // Returns the minimum window while io_class lets the resource's queue drain.
  [[nodiscard]] size_t get_byte_count(IoClass io_class, TimePoint now) const;
  [[nodiscard]] const IoWindowOptions& get_options() const { return options_; }

 private:
  static constexpr size_t kSizeClassCount = 32;

  struct SampleCounts {
    size_t total_count = 0;
    size_t slow_count = 0;
  };
  struct Round {
    TimePoint start_time;
    size_t completed_bytes = 0;
    bool has_waited = false;
    std::array<SampleCounts, kIoClassCount> samples{};
  };

  [[nodiscard]] bool is_draining(TimePoint time) const;
  [[nodiscard]] bool is_congested() const;
  void finish_round(TimePoint now);

  const IoWindowOptions options_;
  size_t byte_count_;
  Round round_;
  size_t congested_min_round_count_ = 0;  // Consecutive ones with the minimum window.
  std::array<std::array<std::optional<Duration>, kSizeClassCount>, kIoClassCount> baselines_{};
};

}  // namespace pagestore
