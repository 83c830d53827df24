#include "shard/stop_flush.h"

#include "runtime/concurrency.h"

namespace pagestore {
namespace {

// Replaying less costs no more than a flush and the first reads of its objects.
constexpr uint64_t kMinReplayCostBytes = 4 * kMiB;
// An entry can be one read of the log server's disk.
constexpr uint64_t kEntryCostBytes = 8 * kKiB;
constexpr size_t kMaxConcurrentFlushCount = 8;

// Always succeeds, because a failure would cancel the flushes of the other shards.
Task<Status> flush_store(std::shared_ptr<ShardStore> store) {
  std::ignore = co_await store->flush();
  co_return {};
}

}  // namespace

Task<> flush_before_stop(Scheduler& scheduler, const ShardReplicaTable& replicas,
                         TimePoint deadline) {
  struct Candidate {
    uint64_t cost_bytes = 0;
    ShardReplicaTable::ReplicaPtr replica;
  };
  std::vector<Candidate> candidates;
  for (const auto& [key, replica] : replicas.get_open_replicas()) {
    const ShardPlacement* placement =
        replica->get_database().get_route().find_placement(key.second);
    if (placement == nullptr || placement->replicas.size() > 1) continue;
    const LogPosition start = replica->get_store()->get_pointer().position;
    const LogPosition end = replica->get_store()->get_position();
    const uint64_t log_bytes =
        start.lsn != Lsn{} ? end.lsn - start.lsn : replica->get_ingested_bytes();
    const uint64_t cost_bytes = log_bytes + (end.index - start.index) * kEntryCostBytes;
    if (cost_bytes >= kMinReplayCostBytes) candidates.push_back({cost_bytes, replica});
  }
  std::ranges::sort(candidates, std::greater(), &Candidate::cost_bytes);
  TaskGroup tasks;
  const Future<Status> completion = start_task(
      scheduler, tasks,
      run_concurrently(scheduler, candidates.size(), kMaxConcurrentFlushCount, [&](size_t index) {
        return flush_store(candidates[index].replica->get_store());
      }));
  while (!completion.is_ready() && scheduler.get_time() < deadline) {
    co_await sleep_for(scheduler, 5ms);
  }
}

}  // namespace pagestore
