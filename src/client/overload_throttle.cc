#include "client/overload_throttle.h"

#include "runtime/position_waiters.h"

namespace pagestore {
namespace {

constexpr double kCreditPerAnswer = 1.0625;
// Queued reads leave this much to new ones. An account starts with it, so that a single refusal or
// timeout delays no other read.
constexpr double kReservedCredit = 32;
constexpr double kMaxCredit = 1024;
constexpr Duration kGrantInterval = 5ms;
constexpr double kCreditPerInterval = 0.25;    // So that a client without answers still tries.
constexpr Duration kThrottleDuration = 500ms;  // After the last refusal.
// Without any reply for this long, the shard has an outage, in which reads wait for a probe.
constexpr Duration kMaxSilenceDuration = 1s;
// A queued read is not sent in the last quarter of its wait, or in this time before its deadline.
constexpr Duration kMaxDeadlineMargin = 250ms;
constexpr Duration kMinRateDuration = 5s;  // Over which a read rate is averaged.
constexpr double kMaxNormalRateFactor = 1.5;
// Up to this many new reads for each answer, a backlog takes less time to drain than to form.
constexpr uint64_t kMaxReadsPerAnswer = 2;
// Consecutive periods of kSustainedDuration in which that may be exceeded at the normal read rate.
constexpr int kMaxGrowthPeriodCount = 3;

}  // namespace

struct OverloadThrottle::Account {
  explicit Account(Scheduler& scheduler) : waiters(scheduler) {}

  void add_credit(double amount) { credit = std::min(credit + amount, kMaxCredit); }
  void grant_unused_credit() {
    for (; unused_credit >= kReservedCredit + 1 && !waiters.is_empty(); --unused_credit, --credit) {
      waiters.notify_first();
    }
    unused_credit = credit;
  }

  double credit = kReservedCredit;
  // The minimum of credit since the last grant. Answers arrive in batches, so credit has peaks.
  double unused_credit = 0;
  PositionWaiters<TimePoint> waiters;  // By deadline.
  TimePoint refusal_time;
  bool has_new_reply = false;  // An answer or a refusal, since the last grant.
  // In this period of kSustainedDuration.
  uint64_t new_read_count = 0;
  uint64_t answer_count = 0;
  bool is_sustained = false;
};

void OverloadThrottle::sample_read_count() {
  const TimePoint now = scheduler_.get_time();
  if (now < newer_sample_.time + kMinRateDuration) return;
  older_sample_ = std::exchange(newer_sample_, {now, read_count_});
}

double OverloadThrottle::compute_read_rate(const CountSample& sample) const {
  return static_cast<double>(read_count_ - sample.read_count) /
         (std::max(scheduler_.get_time() - sample.time, kMinRateDuration) / 1.0s);
}

bool OverloadThrottle::take_credit_from_account(ShardId shard_id) {
  const auto entry = accounts_.find(shard_id);
  if (entry == accounts_.end()) return true;
  Account& account = *entry->second;
  ++account.new_read_count;
  if (account.credit < 1) return false;
  account.unused_credit = std::min(account.unused_credit, --account.credit);
  return true;
}

Task<bool> OverloadThrottle::wait_for_credit(ShardId shard_id, TimePoint deadline) {
  const auto entry = accounts_.find(shard_id);
  if (entry == accounts_.end()) co_return true;
  const std::shared_ptr<Account> account = entry->second;
  TimePoint now = scheduler_.get_time();
  const TimePoint end_time = deadline - std::min((deadline - now) / 4, kMaxDeadlineMargin);
  for (; now < end_time; now = scheduler_.get_time()) {
    if (co_await account->waiters.wait_until(deadline, std::min(end_time, now + kMaxWaitDuration)))
      co_return true;
    if (account->is_sustained) break;
  }
  co_return false;
}

void OverloadThrottle::credit_answer(ShardId shard_id) {
  const auto entry = accounts_.find(shard_id);
  if (entry == accounts_.end()) return;
  ++entry->second->answer_count;
  entry->second->has_new_reply = true;
  entry->second->add_credit(kCreditPerAnswer);
}

void OverloadThrottle::record_refusal(ShardId shard_id) {
  const TimePoint now = scheduler_.get_time();
  if (now > std::exchange(last_refusal_time_, now) + kSustainedDuration) {
    normal_read_rate_ = compute_read_rate(older_sample_);
  }
  const auto [entry, is_new] = accounts_.try_emplace(shard_id);
  if (is_new) entry->second = std::make_shared<Account>(scheduler_);
  entry->second->refusal_time = now;
  entry->second->has_new_reply = true;
  if (is_new) tasks_.spawn(maintain_account(shard_id, entry->second));
}

Task<> OverloadThrottle::maintain_account(ShardId shard_id, std::shared_ptr<Account> account) {
  TimePoint now = scheduler_.get_time();
  TimePoint reply_time = now;
  CountSample period_start{now, read_count_};
  int growth_period_count = 0;
  while (now < (account->waiters.is_empty() ? account->refusal_time + kThrottleDuration
                                            : reply_time + kMaxSilenceDuration)) {
    co_await sleep_for(scheduler_, kGrantInterval);
    now = scheduler_.get_time();
    if (std::exchange(account->has_new_reply, false)) reply_time = now;
    account->add_credit(kCreditPerInterval);
    account->grant_unused_credit();
    if (now < period_start.time + kSustainedDuration) continue;
    const bool has_rate_risen = compute_read_rate(std::exchange(period_start, {now, read_count_})) >
                                kMaxNormalRateFactor * normal_read_rate_;
    const bool is_excessive = std::exchange(account->new_read_count, 0) >
                              kMaxReadsPerAnswer * std::exchange(account->answer_count, 0);
    growth_period_count = is_excessive ? growth_period_count + 1 : 0;
    account->is_sustained = growth_period_count >= (has_rate_risen ? 1 : kMaxGrowthPeriodCount);
  }
  account->waiters.notify_through(kNoDeadline);
  accounts_.erase(shard_id);
}

}  // namespace pagestore
