#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "runtime/scheduler.h"

namespace pagestore {

// Decides when a read is sent a second time. Only successes earn repetitions, so these add at most
// a twentieth to the requests of a slow store, and next to nothing in an outage.
class StallDetector {
 public:
  [[nodiscard]] Duration get_timeout(size_t byte_count) const {
    return std::max(kMinTimeout, duration_cast<Duration>(kTimeoutFactor * mean_duration_ *
                                                         compute_cost(byte_count)));
  }

  [[nodiscard]] bool try_admit_repetition() {
    if (credit_ < kReadsPerRepetition) return false;
    credit_ -= kReadsPerRepetition;
    return true;
  }

  void record_read(size_t byte_count, Duration duration) {
    credit_ = std::min(credit_ + 1, kMaxCredit);
    // One stall must not hide the next.
    const Duration sample =
        std::min(duration_cast<Duration>(duration / compute_cost(byte_count)), get_timeout(0));
    mean_duration_ += (sample - mean_duration_) / kSmoothingDivisor;
  }

 private:
  static constexpr Duration kMinTimeout = 100ms;
  static constexpr int kTimeoutFactor = 3;
  static constexpr int kSmoothingDivisor = 16;
  static constexpr int kReadsPerRepetition = 20;
  static constexpr int kMaxCredit = 16 * kReadsPerRepetition;
  // On S3, this many bytes take about as long as the first one.
  static constexpr double kBytesPerLatency = 2 * kMiB;

  static double compute_cost(size_t byte_count) {
    return 1 + static_cast<double>(std::min<size_t>(byte_count, kGiB)) / kBytesPerLatency;
  }

  Duration mean_duration_ = 50ms;  // Of a read without content.
  int credit_ = kMaxCredit;
};

}  // namespace pagestore
