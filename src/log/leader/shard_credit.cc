#include "log/leader/shard_credit.h"

#include <algorithm>
#include <cmath>

namespace pagestore {
namespace {

// While a shard reduces an excessive lag, the writer gets 3/4 of the shard's rate.
constexpr uint64_t kLagReductionDivisor = 4;
constexpr uint64_t kMinPressuredLagBytes = 64 * kKiB;

// The writer gets less than a saturated shard ingests: by the first fraction at once, and by the
// second after kReductionRampDuration.
constexpr double kMinReduction = 0.05;
constexpr double kMaxReduction = 0.5;
constexpr Duration kReductionRampDuration = 400ms;
// The reduction outlasts the saturation while the shard is this far behind, because reads wait.
constexpr Duration kMaxLagAfterSaturation = 100ms;
// A limit that is too low grows by a factor of e in this time.
constexpr Duration kRateGrowthDuration = 200ms;

// At a write pressure just above 0, the writer may exceed its recent rate by this factor.
constexpr double kRateHeadroom = 1.5;
// After a shorter pause of the pressure, the measured rate is still that of the slowed writer.
// Starting from it would compound the reduction.
constexpr Duration kMaxPressurePause = 1s;
constexpr Duration kMinRateMeasurement = 30ms;
constexpr double kMinBytesPerSecond = 1e6;
// A writer keeps the unused allowance of this time.
constexpr double kBurstSeconds = 0.01;

uint64_t compute_distance(Lsn from, Lsn to) { return to > from ? to - from : 0; }

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

double compute_growth(Duration duration) {
  return 1 + to_seconds(duration) / to_seconds(kRateGrowthDuration);
}

}  // namespace

void RateMeter::add_sample(uint64_t byte_count, Duration duration) {
  const double weight = 1 / (1 + to_seconds(duration) / to_seconds(time_constant_));
  bytes_ = bytes_ * weight + static_cast<double>(byte_count);
  seconds_ = seconds_ * weight + to_seconds(duration);
}

double ShardCredit::RateLimit::get_allowed_position(TimePoint now) const {
  return allowed_position + bytes_per_second * to_seconds(now - time);
}

void ShardCredit::set_rate(std::optional<RateLimit>& limit, double bytes_per_second,
                           uint64_t position, TimePoint now) {
  double allowed_position = static_cast<double>(position) + bytes_per_second * kBurstSeconds;
  if (limit) allowed_position = std::min(allowed_position, limit->get_allowed_position(now));
  limit = {bytes_per_second, allowed_position, now};
}

void ShardCredit::apply_report(const StreamProgress& report, const AppendedEnd& end, TimePoint now,
                               uint64_t min_lag_bytes) {
  if (report_time_ && is_current(now)) {
    const uint64_t ingested_bytes = compute_distance(reported_lsn_, report.lsn);
    const Duration age = now - *report_time_;
    recent_bytes_ = recent_bytes_ / (1 + to_seconds(age) / to_seconds(kMaxLagDuration)) +
                    static_cast<double>(ingested_bytes);
    allowed_lag_bytes_ -= std::min(allowed_lag_bytes_, ingested_bytes / kLagReductionDivisor);
    ingest_rate_.add_sample(ingested_bytes, age);
    writer_rate_.add_sample(end.byte_count - reported_byte_count_, age);
  } else {
    *this = {};
    first_report_time_ = now;
    // The lag of a shard that returns is accepted, so that it does not stop the writer.
    // Its own rate is not known yet, so that of the log stands in.
    recent_bytes_ = end.bytes_per_second * to_seconds(kMaxLagDuration);
    allowed_lag_bytes_ = compute_distance(report.lsn, end.lsn) +
                         std::max(static_cast<uint64_t>(recent_bytes_), min_lag_bytes);
  }
  reported_lsn_ = std::min(report.lsn, end.lsn);
  update_lag_limit(report.write_pressure_permille > 0, end.lsn, now, min_lag_bytes);
  if (now - first_report_time_ >= kMinRateMeasurement) {
    update_saturation_limit(report.is_saturated, end.lsn, now);
    update_pressure_limit(std::min(1.0, report.write_pressure_permille / 1000.0), end.byte_count,
                          now);
  }
  report_time_ = now;
  reported_byte_count_ = end.byte_count;
}

// min_lag_bytes covers the log between two infrequent reports. A shard under write pressure reports
// frequently, and can need minutes to ingest that many bytes.
void ShardCredit::update_lag_limit(bool has_pressure, Lsn end_lsn, TimePoint now,
                                   uint64_t min_lag_bytes) {
  has_pressure |= unpressured_rate_ > 0 && now - pressure_time_ < kMaxPressurePause;
  const uint64_t normal_lag_bytes = std::max(static_cast<uint64_t>(recent_bytes_),
                                             has_pressure ? kMinPressuredLagBytes : min_lag_bytes);
  if (has_pressure) {
    allowed_lag_bytes_ =
        std::min(allowed_lag_bytes_, compute_distance(reported_lsn_, end_lsn) + normal_lag_bytes);
  }
  allowed_lag_bytes_ = std::max(allowed_lag_bytes_, normal_lag_bytes);
}

// A rate, unlike a short window, does not stop the writer when the shard pauses.
void ShardCredit::update_saturation_limit(bool is_saturated, Lsn end_lsn, TimePoint now) {
  if (is_saturated) saturation_end_time_ = now;
  if (now - saturation_end_time_ > StreamProgress::kSaturationLimitDuration)
    saturation_limit_.reset();
  const bool is_behind = static_cast<double>(compute_distance(reported_lsn_, end_lsn)) >
                         ingest_rate_.get_rate() * to_seconds(kMaxLagAfterSaturation);
  if (is_saturated || (saturation_limit_ && is_behind)) {
    if (!saturation_start_time_) saturation_start_time_ = now;
    const double ramp =
        to_seconds(now - *saturation_start_time_) / to_seconds(kReductionRampDuration);
    const double reduction = std::lerp(kMinReduction, kMaxReduction, std::min(ramp, 1.0));
    const double rate = std::max(kMinBytesPerSecond, ingest_rate_.get_rate() * (1 - reduction));
    return set_rate(saturation_limit_, rate, end_lsn.value, now);
  }
  saturation_start_time_.reset();
  if (!saturation_limit_) return;
  const double growth = compute_growth(now - saturation_limit_->time);
  const double rate = std::max(saturation_limit_->bytes_per_second * growth,
                               ingest_rate_.get_rate() * (1 - kMinReduction));
  set_rate(saturation_limit_, rate, end_lsn.value, now);
}

// The pressure settles where the writer matches the flushes, so their rate need not be known.
void ShardCredit::update_pressure_limit(double pressure, uint64_t byte_count, TimePoint now) {
  if (pressure == 0) return pressure_limit_.reset();
  const double rate = std::max(kMinBytesPerSecond, kRateHeadroom * writer_rate_.get_rate());
  // The growth is bounded, because one large append looks like a high rate.
  const Duration pause = now - std::exchange(pressure_time_, now);
  unpressured_rate_ =
      pressure_limit_ || (unpressured_rate_ > 0 && pause < kMaxPressurePause)
          ? std::clamp(rate, unpressured_rate_, unpressured_rate_ * compute_growth(pause))
          : rate;
  set_rate(pressure_limit_, unpressured_rate_ * (1 - pressure) * (1 - pressure), byte_count, now);
}

std::optional<CreditDenial> ShardCredit::find_denial(const AppendedEnd& end, TimePoint now) const {
  if (!is_current(now)) return std::nullopt;
  const TimePoint expiry_time = *report_time_ + kReportLifetime;
  for (const auto& [limit, position, cause] :
       {std::tuple(pressure_limit_, end.byte_count, ThrottleCause::kShardWritePressure),
        std::tuple(saturation_limit_, end.lsn.value, ThrottleCause::kShardLoad)}) {
    if (!limit) continue;
    const double missing_bytes = static_cast<double>(position) - limit->get_allowed_position(now);
    if (missing_bytes < 0) continue;
    if (missing_bytes >= limit->bytes_per_second * to_seconds(expiry_time - now)) {
      return CreditDenial{cause, expiry_time};
    }
    const auto delay = std::chrono::ceil<Duration>(1s * (missing_bytes / limit->bytes_per_second));
    return CreditDenial{cause, now + delay + 1us};
  }
  if (end.lsn <= reported_lsn_ + allowed_lag_bytes_) return std::nullopt;
  return CreditDenial{ThrottleCause::kShardLag, expiry_time};
}

}  // namespace pagestore
