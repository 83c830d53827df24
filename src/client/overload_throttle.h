#pragma once

#include <absl/container/flat_hash_map.h>

#include "runtime/synchronization.h"
#include "sharding/shard_map.h"

namespace pagestore {

// Queues the reads of an overloaded shard in the client, because a refusal costs the server a fifth
// of an answer. After a server's refusal each read needs a credit, and each answer earns slightly
// more than one. So the reads in flight grow until the server refuses a few. See
// journal/overload.md.
//
// A finite backlog, such as that of an outage, is drained in the order of its deadlines. Reads fail
// before their deadlines only once the load has been above twice the shard's capacity for
// kSustainedDuration after a rise of the client's read rate, or for three times as long at its
// normal rate. In the latter case the shard has probably lost capacity, which a new replica regains
// as its caches fill.
class OverloadThrottle {
 public:
  static constexpr Duration kSustainedDuration = 10s;
  // Under sustained overload. A longer backlog would keep the server saturated long after it.
  static constexpr Duration kMaxWaitDuration = 2s;

  explicit OverloadThrottle(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Call once for each read. Returns false if it has to wait_for_credit. A new read precedes the
  // queued ones, because a read at an older LSN costs more.
  [[nodiscard]] bool take_credit(ShardId shard_id) {
    if (++read_count_ % kReadsPerSample == 0) [[unlikely]]
      sample_read_count();
    return accounts_.empty() || take_credit_from_account(shard_id);
  }
  // Returns false if the read must fail.
  Task<bool> wait_for_credit(ShardId shard_id, TimePoint deadline);

  void record_answer(ShardId shard_id) {
    if (!accounts_.empty()) [[unlikely]]
      credit_answer(shard_id);
  }
  void record_refusal(ShardId shard_id);

 private:
  static constexpr uint64_t kReadsPerSample = 64;

  struct Account;
  struct CountSample {
    TimePoint time;
    uint64_t read_count = 0;
  };

  void sample_read_count();
  // Returns the reads per second of all shards since sample.
  [[nodiscard]] double compute_read_rate(const CountSample& sample) const;
  [[nodiscard]] bool take_credit_from_account(ShardId shard_id);
  void credit_answer(ShardId shard_id);
  // Refills the shard's account, and removes it when the overload has ended.
  Task<> maintain_account(ShardId shard_id, std::shared_ptr<Account> account);

  Scheduler& scheduler_;
  uint64_t read_count_ = 0;
  CountSample older_sample_{scheduler_.get_time()};
  CountSample newer_sample_ = older_sample_;
  double normal_read_rate_ = 0;  // Before the first of the recent refusals of any shard.
  TimePoint last_refusal_time_ = TimePoint::min();
  // Shared, because a suspended call may be destroyed after its database.
  absl::flat_hash_map<ShardId, std::shared_ptr<Account>> accounts_;
  TaskGroup tasks_;
};

}  // namespace pagestore
