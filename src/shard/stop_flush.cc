#include "shard/stop_flush.h"

#include <ranges>

#include "base/log.h"
#include "protocol/shard_messages.h"
#include "router/log_watches.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

// Replaying less costs no more than a flush and the first reads of its objects.
constexpr uint64_t kMinReplayCostBytes = 4 * kMiB;
// The log that a spooled shard ingests during the stop is replayed, unless it exceeds this.
constexpr uint64_t kMaxCostBytesAfterSpool = kMiB;
// The flush of a small shard mostly waits for etcd and the object store. The storage engine has a
// lower limit for the building of layers.
constexpr size_t kMaxConcurrentFlushCount = 64;
// If no flush succeeds for this long, etcd, the object store or the disk has probably failed.
constexpr Duration kProgressTimeout = 5s;
constexpr Duration kMaxSecondPassDuration = 3s;
// With the controller's wait of 6 s for secondaries, the stop then still ends within its 25 s.
constexpr Duration kSecondaryDeadlineMargin = 3s;
constexpr Duration kSecondaryPollInterval = 100ms;
constexpr Duration kSecondaryStatusTimeout = 1s;
constexpr TailLimits kShortTailLimits;

struct Tail {
  uint64_t cost_bytes = 0;
  ShardReplicaTable::ReplicaPtr replica;
};

struct FlushProgress {
  size_t flushed_count = 0;
  TimePoint last_flush_time;
};

// Returns the long tails of the open shards without another replica, in descending order of cost.
std::vector<Tail> list_tails(const ShardReplicaTable& replicas, const TailSpool& spool) {
  std::vector<Tail> tails;
  for (const auto& [key, replica] : replicas.get_open_replicas()) {
    const ShardPlacement* placement =
        replica->get_database().get_route().find_placement(key.second);
    if (placement == nullptr || placement->replicas.size() > 1) continue;
    const LogPosition start = replica->get_store()->get_pointer().position;
    const LogPosition end = replica->get_store()->get_position();
    const uint64_t first_bytes = start.lsn == Lsn{} ? replica->get_ingested_bytes() : 0;
    // The next process attaches such a shard closed, and replays its tail only for a request.
    if (end.index - start.index <= kShortTailLimits.max_entry_count &&
        (start.lsn == Lsn{} ? first_bytes : end.lsn - start.lsn) <= kShortTailLimits.max_bytes) {
      continue;
    }
    const uint64_t cost_bytes = compute_replay_cost(start, end) + first_bytes;
    const LogPosition spool_end = spool.get_written_end(key, start);
    const bool is_spooled =
        spool_end != start && (spool_end.index >= end.index ||
                               compute_replay_cost(spool_end, end) <= kMaxCostBytesAfterSpool);
    // A long tail is flushed nevertheless, because another server may have to take over.
    if (!is_spooled || cost_bytes >= kMinReplayCostBytes) tails.push_back({cost_bytes, replica});
  }
  std::ranges::sort(tails, std::greater(), &Tail::cost_bytes);
  return tails;
}

// Removes the longest suffix of tails whose total cost is below kMinReplayCostBytes.
void remove_negligible_tails(std::vector<Tail>& tails) {
  for (uint64_t total_bytes = 0; !tails.empty(); tails.pop_back()) {
    total_bytes += tails.back().cost_bytes;
    if (total_bytes >= kMinReplayCostBytes) return;
  }
}

// Always succeeds, because a failure would cancel the flushes of the other shards.
Task<Status> flush_store(Scheduler& scheduler, std::shared_ptr<ShardStore> store,
                         FlushProgress& progress) {
  if (co_await store->flush()) progress = {progress.flushed_count + 1, scheduler.get_time()};
  co_return {};
}

// Returns false if it has ended because of kProgressTimeout.
Task<bool> flush_tails(Scheduler& scheduler, std::vector<Tail> tails, TimePoint deadline) {
  if (tails.empty()) co_return true;
  FlushProgress progress{.last_flush_time = scheduler.get_time()};
  const auto is_stalled = [&] {
    return scheduler.get_time() >= progress.last_flush_time + kProgressTimeout;
  };
  TaskGroup tasks;
  const Future<Status> completion = start_task(
      scheduler, tasks,
      run_concurrently(scheduler, tails.size(), kMaxConcurrentFlushCount, [&](size_t index) {
        return flush_store(scheduler, tails[index].replica->get_store(), progress);
      }));
  while (!completion.is_ready() && !is_stalled() && scheduler.get_time() < deadline) {
    co_await sleep_for(scheduler, 5ms);
  }
  log_info("stop_flush_ended",
           {{"flushed_count", progress.flushed_count}, {"shard_count", tails.size()}});
  co_return !is_stalled();
}

// Returns nothing unless the replica of key is an open primary.
std::vector<Address> list_secondary_addresses(const ShardReplicaTable& replicas,
                                              ShardReplicaTable::ReplicaKey key) {
  std::vector<Address> addresses;
  const ShardReplica* replica = replicas.find_open_replica(key.first, key.second);
  if (replica == nullptr || !replica->is_primary()) return addresses;
  if (const auto* placement = replica->get_database().get_route().find_placement(key.second)) {
    for (const auto& secondary : placement->replicas | std::views::drop(1)) {
      addresses.push_back(secondary.address);
    }
  }
  return addresses;
}

Task<> wait_for_secondary(Scheduler& scheduler, RpcEndpoint& endpoint,
                          const ShardReplicaTable& replicas, ShardReplicaTable::ReplicaKey key) {
  for (TimePoint reply_time = scheduler.get_time();
       scheduler.get_time() < reply_time + kProgressTimeout;
       co_await sleep_for(scheduler, kSecondaryPollInterval)) {
    const std::vector<Address> addresses = list_secondary_addresses(replicas, key);
    if (addresses.empty()) co_return;
    for (const Address& address : addresses) {
      const auto status = co_await endpoint.call(
          address, GetShardStatusRequest{key.first, key.second}, kSecondaryStatusTimeout);
      if (!status) continue;
      if (status->is_caught_up) co_return;
      reply_time = scheduler.get_time();
    }
  }
}

}  // namespace

Task<> wait_for_secondaries(Scheduler& scheduler, RpcEndpoint& endpoint,
                            const ShardReplicaTable& replicas, TimePoint deadline) {
  TaskGroup tasks;
  for (const auto& key : replicas.get_open_replicas() | std::views::keys) {
    tasks.spawn(wait_for_secondary(scheduler, endpoint, replicas, key));
  }
  while (tasks.get_task_count() > 0 && scheduler.get_time() < deadline - kSecondaryDeadlineMargin) {
    co_await sleep_for(scheduler, 5ms);
  }
}

Task<> flush_before_stop(Scheduler& scheduler, const ShardReplicaTable& replicas, TailSpool& spool,
                         TimePoint deadline) {
  const TimePoint spool_deadline = scheduler.get_time() + kProgressTimeout;
  TaskGroup spool_task;
  spool_task.spawn(spool.write_all_tails());
  while (spool_task.get_task_count() > 0 && scheduler.get_time() < spool_deadline) {
    co_await sleep_for(scheduler, 5ms);
  }
  std::vector<Tail> tails = list_tails(replicas, spool);
  remove_negligible_tails(tails);
  if (!co_await flush_tails(scheduler, std::move(tails), deadline - kMaxSecondPassDuration)) {
    co_return;
  }
  // The busiest shards were flushed first, and have ingested log since.
  std::vector<Tail> long_tails = list_tails(replicas, spool);
  std::erase_if(long_tails, [](const Tail& tail) { return tail.cost_bytes < kMinReplayCostBytes; });
  co_await flush_tails(scheduler, std::move(long_tails),
                       std::min(deadline, scheduler.get_time() + kMaxSecondPassDuration));
}

}  // namespace pagestore
