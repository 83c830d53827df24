#include "controller/placement/worker_mover.h"

#include "base/log.h"

namespace pagestore {

void WorkerMover::on_database_change(const DatabaseRecord& current) {
  if (current.is_deleted) return;
  for (const ShardRecord& partition : current.shards) {
    const ShardKey key{current.id, partition.shard_id};
    if (partition.is_changing_workers() && running_keys_.insert(key).second) {
      tasks_.spawn(drive_moves(key));
    }
  }
}

const ShardRecord* WorkerMover::find_moving_partition(ShardKey key) const {
  const DatabaseRecord* database = context_.catalog.find_database(key.first);
  const ShardRecord* partition = database != nullptr ? database->find_shard(key.second) : nullptr;
  return partition != nullptr && partition->is_changing_workers() ? partition : nullptr;
}

Task<> WorkerMover::drive_moves(ShardKey key) {
  co_await yield_to_io(context_.runtime);
  while (const ShardRecord* partition = find_moving_partition(key)) {
    Task<Status> step = partition->joining_workers->empty()
                            ? remove_leaving_workers(key)
                            : replace_replica(key, partition->joining_workers->front());
    if (!co_await std::move(step)) co_await sleep_for(context_.runtime, 100ms);
  }
  running_keys_.erase(key);
}

Task<Status> WorkerMover::replace_replica(ShardKey key, WorkerId worker) {
  const auto select_worker = [this, key, worker](const DatabaseRecord& database) {
    std::vector<TermContext::ShardReplica> replicas;
    const ShardRecord* partition = database.find_shard(key.second);
    const std::string& name = worker.node_name;
    if (partition != nullptr && std::ranges::count(partition->list_workers(), worker) != 0 &&
        context_.monitor.get_health(name) <= ServerHealth::kUnknown &&
        !context_.monitor.is_degraded(name) && !context_.catalog.get_address(worker).empty()) {
      replicas.push_back({key.second, worker});
    }
    return replicas;
  };
  co_await context_.hold_at_hook("hold.move.recorded");
  const Status readiness = co_await context_.wait_until_replicas_ready(key.first, select_worker);
  if (!readiness) {
    log_info("worker_move_abandoned", {{"database_id", key.first},
                                       {"shard_id", key.second},
                                       {"server", worker.node_name},
                                       {"error", readiness.error()}});
  }
  co_await context_.hold_at_hook("hold.move.ready");
  const auto swap_workers = [key, worker, is_ready = readiness.has_value()](auto& edit) -> Status {
    ShardRecord* partition = edit.record.find_shard(key.second);
    if (partition == nullptr || std::erase(*partition->joining_workers, worker) == 0) return {};
    for (WorkerId& replica : partition->replicas) {
      if (!is_ready || replica.node_name != worker.node_name) continue;
      partition->leaving_workers->push_back(std::exchange(replica, worker));
    }
    return {};
  };
  co_return co_await context_.writer.update_database(key.first, swap_workers);
}

Task<Status> WorkerMover::remove_leaving_workers(ShardKey key) {
  co_await context_.hold_at_hook("hold.move.promoted");
  co_await sleep_for(context_.runtime, context_.options.replica_removal_delay);
  co_return co_await context_.writer.update_database(key.first, [key](auto& edit) -> Status {
    ShardRecord* partition = edit.record.find_shard(key.second);
    if (partition != nullptr) partition->leaving_workers->clear();
    return {};
  });
}

}  // namespace pagestore
