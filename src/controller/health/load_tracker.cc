#include "controller/health/load_tracker.h"

namespace pagestore {

void OverloadTimer::add_sample(const Load& load, double threshold, Duration interval,
                               Duration max_duration, Duration bulk_duration) {
  if (load.get_total() < threshold) {
    duration_ = std::max(duration_ - 2 * interval, Duration());
    return;
  }
  const bool is_bulk_load = load.reads < kMaxBulkReadLoad;
  const int64_t divisor = is_bulk_load && max_duration > 0s ? bulk_duration / max_duration : 1;
  duration_ = std::min(duration_ + interval / divisor, std::max(max_duration, interval));
}

void LoadTracker::update_loads(Duration interval) {
  for (auto& [key, shard] : shards_) {
    shard = {.timer = shard.timer, .previous_reads = {shard.load.reads, shard.previous_reads[0]}};
  }
  for (const CatalogServer* server : context_.catalog.get_servers(NodeRole::kShardServer)) {
    const NodeRecord& node = server->record.node;
    for (uint32_t index = 0; index < node.worker_addresses.size(); ++index) {
      sample_worker({node.name, index}, interval);
    }
  }
  for (auto& [key, shard] : shards_) {
    shard.timer.add_sample(shard.load, kHotShardLoad, interval, context_.options.hot_shard_delay,
                           context_.options.get_bulk_load_delay());
  }
  absl::erase_if(shards_, [](const auto& entry) {
    return entry.second.load.get_total() == 0 && entry.second.timer.get_duration() == 0s;
  });
}

void LoadTracker::sample_worker(const WorkerId& worker, Duration interval) {
  const ControllerOptions& options = context_.options;
  Load worker_load;
  for (const ShardActivity& activity : context_.monitor.get_activity(worker)) {
    const Load load{options.compute_load(activity.reads_per_second, 0),
                    options.compute_load(0, activity.ingested_bytes_per_second)};
    worker_load.reads += load.reads;
    worker_load.ingest += load.ingest;
    const DatabaseRecord* database = context_.catalog.find_database(activity.database_id);
    const ShardRecord* record = database ? database->find_shard(activity.shard_id) : nullptr;
    if (record == nullptr) continue;
    ShardLoad& shard = shards_[{activity.database_id, activity.shard_id}];
    shard.load.reads += load.reads;
    if (record->replicas.front() != worker) continue;
    shard.load.ingest = load.ingest;
    shard.primary_load = load.get_total();
    shard.stored_bytes = activity.stored_bytes;
  }
  if (worker_load.get_total() < kOverloadedWorkerLoad && !worker_timers_.contains(worker)) return;
  OverloadTimer& timer = worker_timers_[worker];
  timer.add_sample(worker_load, kOverloadedWorkerLoad, interval,
                   options.get_overloaded_worker_delay(), options.get_bulk_load_delay());
  if (timer.get_duration() == 0s) worker_timers_.erase(worker);
}

ShardLoad LoadTracker::get_shard_load(ShardKey key) const {
  const auto entry = shards_.find(key);
  return entry != shards_.end() ? entry->second : ShardLoad{};
}

std::vector<WorkerId> LoadTracker::list_overloaded_workers() const {
  std::vector<WorkerId> workers;
  for (const auto& [worker, timer] : worker_timers_) {
    if (timer.has_lasted(context_.options.get_overloaded_worker_delay())) workers.push_back(worker);
  }
  return workers;
}

}  // namespace pagestore
