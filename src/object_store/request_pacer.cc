#include "object_store/request_pacer.h"

#include <cmath>

namespace pagestore {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kMinRate = 5;
constexpr double kReductionFactor = 0.7;
// For each success, so a rate that is in full use grows by this fraction in a second.
constexpr double kRateIncrement = 0.15;
// From the last reduction. A rate that is in full use regains its former value in half of this.
constexpr Duration kLimitDuration = 5s;
// The reduced rate regains this multiple well before its former value.
constexpr double kAcceptedRateFactor = 1.15;
// Occasional refusals establish no lower limit.
constexpr double kMinServerRate = 20;

}  // namespace

double RequestPacer::compute_decay() const {
  return std::exp(-Seconds(scheduler_.get_time() - send_time_).count());
}

double RequestPacer::measure_rate() const { return recent_count_ * compute_decay(); }

bool RequestPacer::is_refused_share_low() const {
  return refusal_count_ < (1 - kReductionFactor) * recent_count_;
}

Task<bool> RequestPacer::wait_for_slot(TimePoint deadline) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  if (scheduler_.get_time() >= reduction_time_ + kLimitDuration) max_rate_ = kUnlimitedRate;
  const TimePoint slot_time = send_time_ + duration_cast<Duration>(Seconds(1 / max_rate_));
  if (std::max(slot_time, scheduler_.get_time()) > deadline) co_return false;
  if (const Duration delay = slot_time - scheduler_.get_time(); delay > 0s) {
    co_await sleep_for(scheduler_, delay);
  }
  refusal_count_ *= compute_decay();
  recent_count_ = measure_rate() + 1;
  send_time_ = scheduler_.get_time();
  co_return true;
}

void RequestPacer::record_success() {
  max_rate_ += kRateIncrement;
  if (is_refused_share_low()) max_rate_ = std::max(max_rate_, kMinServerRate);
}

void RequestPacer::record_throttling(TimePoint send_time) {
  refusal_count_ += std::exp(-Seconds(send_time_ - std::min(send_time, send_time_)).count());
  if (send_time <= reduction_time_) return;
  const bool is_isolated = scheduler_.get_time() >= reduction_time_ + kLimitDuration;
  reduction_time_ = scheduler_.get_time();
  if (is_isolated) {
    max_rate_ = kUnlimitedRate;
    accepted_rate_ = 0;
    return;
  }
  const bool is_share_low = is_refused_share_low();
  if (is_share_low && (max_rate_ < accepted_rate_ || accepted_rate_ == kUnlimitedRate)) {
    max_rate_ = accepted_rate_ = kUnlimitedRate;
    return;
  }
  const double min_rate = is_share_low ? kMinServerRate : kMinRate;
  max_rate_ = std::max(min_rate, kReductionFactor * std::min(max_rate_, measure_rate()));
  accepted_rate_ = is_share_low ? kAcceptedRateFactor * max_rate_ : 0;
}

}  // namespace pagestore
