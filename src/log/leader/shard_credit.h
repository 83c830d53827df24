#pragma once

#include <optional>

#include "protocol/stream_messages.h"
#include "protocol/writer_throttle.h"

namespace pagestore {

// Bytes per second, with exponentially decreasing weights for older samples.
class RateMeter {
 public:
  explicit RateMeter(Duration time_constant) : time_constant_(time_constant) {}

  void add_sample(uint64_t byte_count, Duration duration);
  [[nodiscard]] double get_rate() const { return seconds_ > 0 ? bytes_ / seconds_ : 0; }

 private:
  Duration time_constant_;
  double bytes_ = 0;
  double seconds_ = 0;
};

// The end of the leader's log, uncommitted entries included.
struct AppendedEnd {
  Lsn lsn;
  uint64_t byte_count = 0;      // Counted from an arbitrary origin. Imports advance only this.
  double bytes_per_second = 0;  // The recent growth of lsn.
};

// A consumer of the log grants no credit now.
struct CreditDenial {
  ThrottleCause cause = ThrottleCause::kNone;
  // When the consumer may grant it without any further event.
  TimePoint retry_time = kNoDeadline;
  ShardId shard_id = ShardId::kNone;
};

// The credit that the progress reports of one serving shard grant to the writer. It accrues at a
// rate while the shard's event loop is saturated or the shard has write pressure, and always ends
// at a bound on the lag. See journal/backpressure.md.
class ShardCredit {
 public:
  // A shard may lag by the log that it ingests in about this time.
  static constexpr Duration kMaxLagDuration = 500ms;
  // A report applies for this long. It is below kMaxLagDuration, so a writer at a constant rate
  // does not reach the limit of a shard that has stopped.
  static constexpr Duration kReportLifetime = 300ms;

  // A lag of up to min_lag_bytes is allowed, except under write pressure.
  void apply_report(const StreamProgress& report, const AppendedEnd& end, TimePoint now,
                    uint64_t min_lag_bytes);

  // Returns nothing if an append may follow end. The denial has no shard_id.
  [[nodiscard]] std::optional<CreditDenial> find_denial(const AppendedEnd& end,
                                                        TimePoint now) const;
  [[nodiscard]] bool is_current(TimePoint now) const {
    return report_time_ && now - *report_time_ < kReportLifetime;
  }

 private:
  // A token bucket for a position in the log. The excess of a large append is a debt.
  struct RateLimit {
    double bytes_per_second = 0;
    double allowed_position = 0;
    TimePoint time;  // Of allowed_position.

    [[nodiscard]] double get_allowed_position(TimePoint now) const;
  };

  static void set_rate(std::optional<RateLimit>& limit, double bytes_per_second, uint64_t position,
                       TimePoint now);
  void update_lag_limit(bool has_pressure, Lsn end_lsn, TimePoint now, uint64_t min_lag_bytes);
  void update_saturation_limit(bool is_saturated, Lsn end_lsn, TimePoint now);
  void update_pressure_limit(double pressure, uint64_t byte_count, TimePoint now);

  std::optional<TimePoint> report_time_;
  TimePoint first_report_time_;  // Of those that followed each other within their lifetime.
  Lsn reported_lsn_;
  uint64_t reported_byte_count_ = 0;  // Of the end of the log at the last report.
  double recent_bytes_ = 0;  // Ingested log, decayed with the time constant kMaxLagDuration.
  uint64_t allowed_lag_bytes_ = 0;

  RateMeter ingest_rate_{50ms};
  std::optional<TimePoint> saturation_start_time_;
  TimePoint saturation_end_time_;
  std::optional<RateLimit> saturation_limit_;  // Of the LSN.

  RateMeter writer_rate_{200ms};
  double unpressured_rate_ = 0;
  TimePoint pressure_time_;                  // Of the last report with write pressure.
  std::optional<RateLimit> pressure_limit_;  // Of the byte count.
};

}  // namespace pagestore
