#pragma once

#include <absl/container/flat_hash_map.h>

#include "runtime/scheduler.h"
#include "sharding/shard_map.h"

namespace pagestore {

// Refuses reads of an overloaded shard in the client, because a refusal costs the server a fifth
// of an answer. After a server's refusal each read needs a credit, and each answer earns slightly
// more than one. So the reads in flight grow until the server refuses a few. See
// journal/overload.md.
class OverloadThrottle {
 public:
  // Returns false if the read must not be sent. A retry gets only credit that new reads have left,
  // because a read at an older LSN costs more and is less likely to be of use.
  [[nodiscard]] bool take_credit(ShardId shard_id, bool is_retry, Scheduler& scheduler) {
    if (accounts_.empty()) [[likely]]
      return true;
    const auto entry = accounts_.find(shard_id);
    if (entry == accounts_.end()) return true;
    Account& account = entry->second;
    const TimePoint now = scheduler.get_time();
    if (now >= account.end_time) {
      accounts_.erase(entry);
      return true;
    }
    account.add_credit((now - std::exchange(account.refill_time, now)) / kRefillInterval);
    if (account.credit < (is_retry ? kMinRetryCredit : 1)) return false;
    --account.credit;
    return true;
  }

  void record_answer(ShardId shard_id) {
    if (accounts_.empty()) [[likely]]
      return;
    if (const auto entry = accounts_.find(shard_id); entry != accounts_.end()) {
      entry->second.add_credit(kCreditPerAnswer);
    }
  }

  void record_refusal(ShardId shard_id, TimePoint now) {
    accounts_.try_emplace(shard_id, Account{.refill_time = now}).first->second.end_time =
        now + kThrottleDuration;
  }

 private:
  static constexpr double kCreditPerAnswer = 1.0625;
  static constexpr double kMinRetryCredit = 64;
  static constexpr double kMaxCredit = 1024;
  // For one credit, so that a client without answers still tries.
  static constexpr std::chrono::duration<double> kRefillInterval = 5ms;
  static constexpr Duration kThrottleDuration = 500ms;  // After the last refusal.

  struct Account {
    double credit = 0;
    TimePoint refill_time;
    TimePoint end_time;

    void add_credit(double amount) { credit = std::min(credit + amount, kMaxCredit); }
  };

  absl::flat_hash_map<ShardId, Account> accounts_;
};

}  // namespace pagestore
