#pragma once

#include <optional>

#include "base/lsn.h"
#include "runtime/scheduler.h"

namespace pagestore {

// Decides when a serving replica sends a StreamProgress, and what it grants. Performs no I/O.
class ProgressReporter {
 public:
  // Between the reports of a replica whose write buffer is full.
  static constexpr Duration kGrantInterval = 20ms;
  // A replica whose flushes free no memory for this long stops reporting, like a dead one.
  static constexpr Duration kMaxFlushStall = 10s;

  // Returns true if a replica at lsn should report now, and assumes that it does. The intervals are
  // aligned, so that the replicas of one channel report in one write.
  bool take_due_report(Lsn lsn, TimePoint now) {
    if (lsn.value / kByteInterval == reported_lsn_.value / kByteInterval &&
        (lsn < reported_lsn_ + kMinReportedBytes ||
         now.time_since_epoch() / kTimeInterval ==
             report_time_.time_since_epoch() / kTimeInterval)) {
      return false;
    }
    reported_lsn_ = lsn;
    report_time_ = now;
    return true;
  }

  // Returns true if the replica has reported recently.
  [[nodiscard]] bool is_busy(TimePoint now) const { return now - report_time_ < kBusyDuration; }

  // Call these when the write buffer becomes full, and when it no longer is.
  void start_grants(TimePoint now) { release_time_ = now; }
  void end_grants(TimePoint now) { report_time_ = now; }

  // Returns the log bytes to grant for one kGrantInterval, or nullopt after kMaxFlushStall. A fixed
  // fraction of reserve_bytes slows the writer until it matches the rate of the flushes.
  std::optional<uint64_t> compute_grant(size_t reserve_bytes, TimePoint now) {
    if (reserve_bytes > previous_reserve_bytes_) release_time_ = now;
    previous_reserve_bytes_ = reserve_bytes;
    if (now - release_time_ >= kMaxFlushStall) return std::nullopt;
    return reserve_bytes / kGrantDivisor;
  }

 private:
  static constexpr uint64_t kByteInterval = 8 << 20;
  static constexpr Duration kTimeInterval = 100ms;
  static constexpr Duration kBusyDuration = 300ms;
  static constexpr uint64_t kMinReportedBytes = 256 << 10;
  static constexpr size_t kGrantDivisor = 32;

  Lsn reported_lsn_;
  TimePoint report_time_;
  TimePoint release_time_;
  size_t previous_reserve_bytes_ = 0;
};

}  // namespace pagestore
