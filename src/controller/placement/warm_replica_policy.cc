#include "controller/placement/warm_replica_policy.h"

#include "controller/resharding/partitions.h"

namespace pagestore {
namespace {

constexpr Duration kPolicyInterval = 500ms;
// A longer gap between two reports above the threshold ends a run. Spans two samples.
constexpr Duration kMaxReportGap = 2500ms;
// A report stands until shortly before the next sample.
constexpr Duration kSampleLifetime = 900ms;
// A compute stalls if any of its shards does, so the threshold is lower by this factor for the
// siblings of a busy shard.
constexpr uint64_t kSiblingFactor = 32;

double measure_shard_load(const TermContext& context, const DatabaseRecord& database,
                          ShardId partition_id) {
  double load = 0;
  for (const ShardId id : list_sibling_ids(database.map, partition_id)) {
    load += measure_partition_load(context, database.id, *database.find_shard(id)).get_total();
  }
  return load;
}

}  // namespace

WarmReplicaPolicy::WarmReplicaPolicy(const TermContext& context, const MoveAdmission& admission)
    : context_(context), admission_(admission) {
  tasks_.spawn(run_policy());
}

void WarmReplicaPolicy::record_activity(const DatabaseRecord& database,
                                        const ShardActivity& activity) {
  const uint32_t threshold = context_.options.warm_replica_reads_per_second;
  if (threshold == 0) return;
  const TimePoint now = context_.runtime.get_time();
  if (activity.reads_per_second >= threshold) busy_times_[database.id] = now;
  const uint64_t weighted_rate =
      activity.reads_per_second * (busy_times_.contains(database.id) ? kSiblingFactor : 1);
  if (4 * weighted_rate < threshold) return;
  for (const ShardId id : list_sibling_ids(database.map, activity.shard_id)) {
    const ShardKey key{database.id, id};
    if (weighted_rate >= threshold) {
      BusyShard& shard = shards_.try_emplace(key, BusyShard{now, now, now}).first->second;
      if (now - shard.last_busy_time > kMaxReportGap) shard.busy_start_time = now;
      shard.last_busy_time = now;
    }
    if (const auto entry = shards_.find(key); entry != shards_.end()) {
      entry->second.last_used_time = now;
    }
  }
}

void WarmReplicaPolicy::adopt_database(const DatabaseRecord& database) {
  const TimePoint now = context_.runtime.get_time();
  for (const ShardRecord& shard : database.shards) {
    if (shard.needs_warm_replica) shards_.insert({{database.id, shard.shard_id}, {now, now, now}});
  }
}

Task<> WarmReplicaPolicy::run_policy() {
  const ControllerOptions& options = context_.options;
  while (true) {
    co_await sleep_for(context_.runtime, kPolicyInterval);
    const TimePoint now = context_.runtime.get_time();
    std::erase_if(busy_times_,
                  [&](const auto& entry) { return now - entry.second > kMaxReportGap; });
    const bool has_targets = admission_.admits_role(NodeRole::kShardServer);
    std::vector<Future<Status>> edits;
    for (auto entry = shards_.begin(); entry != shards_.end();) {
      const auto& [key, state] = *entry;
      const DatabaseRecord* database = context_.catalog.find_database(key.first);
      const ShardRecord* shard = database != nullptr ? database->find_shard(key.second) : nullptr;
      const bool is_idle = now - state.last_used_time >= options.warm_replica_idle_timeout;
      if (shard == nullptr || (is_idle && !shard->needs_warm_replica)) {
        entry = shards_.erase(entry);
        continue;
      }
      const bool is_busy =
          now - state.last_busy_time <= kMaxReportGap &&
          std::min(now, state.last_busy_time + kSampleLifetime) - state.busy_start_time >=
              options.warm_replica_delay;
      const bool is_splitting = database->split && database->split->stage.parent_id == key.second;
      if (shard->needs_warm_replica
              ? is_idle
              : is_busy && !is_splitting && has_targets &&
                    admission_.admits_replica_source(
                        shard->replicas.front().node_name,
                        measure_shard_load(context_, *database, key.second))) {
        edits.push_back(set_warm_replica(key, !shard->needs_warm_replica));
      }
      ++entry;
    }
    // A failed edit is repeated in the next round.
    for (Future<Status>& edit : edits) static_cast<void>(co_await edit);
  }
}

Future<Status> WarmReplicaPolicy::set_warm_replica(ShardKey key, bool is_needed) const {
  return context_.writer.update_database(key.first, [key, is_needed](auto& edit) -> Status {
    if (ShardRecord* shard = edit.record.find_shard(key.second)) {
      shard->needs_warm_replica = is_needed;
    }
    return {};
  });
}

}  // namespace pagestore
