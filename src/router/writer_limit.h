#pragma once

#include <optional>

#include "protocol/stream_messages.h"

namespace pagestore {

// The end of the leader's log, uncommitted entries included.
struct AppendedEnd {
  Lsn lsn;
  uint64_t byte_count = 0;  // Counted from an arbitrary origin. Imports advance only this.
};

// How far the progress reports of one serving shard let the writer go. See
// journal/backpressure.md.
class WriterLimit {
 public:
  // A shard may lag by the log that it ingests in about this time.
  static constexpr Duration kMaxLagDuration = 500ms;
  // A report applies for this long. It is below kMaxLagDuration, so a writer at a constant rate
  // does not reach the limit of a shard that has stopped.
  static constexpr Duration kReportLifetime = 300ms;

  // A lag of up to min_lag_bytes is always allowed.
  void apply_report(const StreamProgress& report, const AppendedEnd& end, TimePoint now,
                    uint64_t min_lag_bytes);

  [[nodiscard]] bool is_exceeded(const AppendedEnd& end, TimePoint now) const {
    return is_current(now) && (end.lsn > reported_lsn_ + allowed_lag_bytes_ ||
                               (max_byte_count_ && end.byte_count >= *max_byte_count_));
  }

 private:
  [[nodiscard]] bool is_current(TimePoint now) const {
    return report_time_ && now - *report_time_ < kReportLifetime;
  }

  std::optional<TimePoint> report_time_;
  Lsn reported_lsn_;
  double recent_bytes_ = 0;  // Ingested log, decayed with the time constant kMaxLagDuration.
  uint64_t allowed_lag_bytes_ = 0;
  std::optional<uint64_t> max_byte_count_;
};

}  // namespace pagestore
