#include "router/writer_limit.h"

#include <algorithm>

namespace pagestore {
namespace {

// While a shard reduces an excessive lag, the writer gets 3/4 of the shard's rate.
constexpr uint64_t kLagReductionDivisor = 4;

uint64_t compute_distance(Lsn from, Lsn to) { return to > from ? to - from : 0; }

}  // namespace

void WriterLimit::apply_report(const StreamProgress& report, const AppendedEnd& end, TimePoint now,
                               uint64_t min_lag_bytes) {
  if (report_time_ && is_current(now)) {
    const uint64_t ingested_bytes = compute_distance(reported_lsn_, report.lsn);
    const double age = std::chrono::duration<double>(now - *report_time_) / kMaxLagDuration;
    recent_bytes_ = recent_bytes_ / (1 + age) + static_cast<double>(ingested_bytes);
    allowed_lag_bytes_ -= std::min(allowed_lag_bytes_, ingested_bytes / kLagReductionDivisor);
  } else {
    // The lag of a shard that returns is accepted, so that it does not stop the writer.
    recent_bytes_ = 0;
    allowed_lag_bytes_ = compute_distance(report.lsn, end.lsn) + min_lag_bytes;
    max_byte_count_.reset();
  }
  allowed_lag_bytes_ =
      std::max({allowed_lag_bytes_, static_cast<uint64_t>(recent_bytes_), min_lag_bytes});
  report_time_ = now;
  reported_lsn_ = std::min(report.lsn, end.lsn);
  if (report.granted_bytes) {
    // An unused grant expires, and the excess of a large append is deducted from the next grants.
    max_byte_count_ =
        std::min(max_byte_count_.value_or(end.byte_count), end.byte_count) + *report.granted_bytes;
  } else {
    max_byte_count_.reset();
  }
}

}  // namespace pagestore
