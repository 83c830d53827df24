#include "controller/resharding/partition_policy.h"

#include "base/log.h"
#include "base/metrics.h"
#include "controller/resharding/partitions.h"

namespace pagestore {
namespace {

const CounterFamily kOperations("controller_partition_operations_total",
                                "Started changes of the partitions of shards",
                                {{"kind", {"division", "move", "rejoin"}}});

constexpr Duration kPolicyInterval = 250ms;
// The p99 of reads rises long before a worker is saturated (journal/partitions.md).
constexpr double kMaxPartitionLoad = 0.2;
// The size of a partition with less load is no reason to use the memory of another worker.
constexpr double kMinLargePartitionLoad = 0.01;
constexpr uint64_t kPartitionsPerLargestShard = 8;
// A saturated worker reports less than its offered load, so a division goes well below the limit.
constexpr double kMaxDividedDemand = 0.625;
constexpr int kHotTimeFactor = 3;  // Shortens the division delay from kHotShardLoad on.
constexpr double kMaxRejoinedDemand = 0.4;
// Sealed partitions stay in the map for the retention window.
constexpr size_t kMaxMapPartitionCount = 768;
constexpr int64_t kChangesPerDelayDoubling = 2;
constexpr int64_t kMaxDelayDoublingCount = 14;

}  // namespace

PartitionPolicy::PartitionPolicy(const TermContext& context, const LoadTracker& loads,
                                 SplitCoordinator& splits, MergeCoordinator& merges)
    : context_(context), loads_(loads), splits_(splits), merges_(merges) {
  tasks_.spawn(run_policy());
}

void PartitionPolicy::on_database_change(const DatabaseRecord& current) {
  if (current.is_deleted || current.map.logical_shards->empty()) return;
  std::set<ShardId> logical_ids;
  for (const ShardInfo& partition : current.map.shards) {
    const ShardId id = partition.get_logical_id();
    if (partition.state == ShardState::kActive && !logical_ids.insert(id).second) {
      // After a split, the workers of the other child are busy until that has left them.
      const Duration delay = context_.options.replica_removal_delay + kReportDelay;
      shards_.try_emplace({current.id, id},
                          ShardHistory{.settle_time = context_.runtime.get_time() + delay});
    }
  }
}

bool PartitionPolicy::expects_division(ShardKey key) const {
  const auto entry = shards_.find(key);
  return entry != shards_.end() && entry->second.is_divisible;
}

Task<> PartitionPolicy::run_policy() {
  while (true) {
    co_await sleep_for(context_.runtime, kPolicyInterval);
    track_busy_shards();
    for (auto entry = shards_.begin(); entry != shards_.end();) {
      entry = examine_shard(entry->first, entry->second) ? std::next(entry) : shards_.erase(entry);
    }
  }
}

// The reports are up to a second newer than the LoadTracker's samples.
void PartitionPolicy::track_busy_shards() {
  for (const CatalogServer* server : context_.catalog.get_servers(NodeRole::kShardServer)) {
    const NodeRecord& node = server->record.node;
    for (uint32_t index = 0; index < node.worker_addresses.size(); ++index) {
      for (const ShardActivity& activity : context_.monitor.get_activity({node.name, index})) {
        // Another replica may serve half of the reads.
        const Load load{context_.options.compute_load(2 * uint64_t{activity.reads_per_second},
                                                      activity.ingested_bytes_per_second)};
        if (compute_demand({activity.shard_id, load, activity.stored_bytes}) < 1) continue;
        const DatabaseRecord* database = context_.catalog.find_database(activity.database_id);
        if (database == nullptr) continue;
        shards_.try_emplace(
            {database->id, database->map.get_shard(activity.shard_id).get_logical_id()});
      }
    }
  }
}

bool PartitionPolicy::examine_shard(ShardKey key, ShardHistory& history) {
  const ControllerOptions& options = context_.options;
  const TimePoint now = context_.runtime.get_time();
  std::vector<Partition> partitions = measure_partitions(key);
  if (partitions.empty()) return false;
  const DatabaseRecord& database = *context_.catalog.find_database(key.first);
  const size_t max_count = get_max_partition_count(database, partitions.front().id);
  if (partitions.size() == 1 && max_count == 1) return false;
  const bool is_below_limits =
      partitions.size() < max_count && database.map.shards.size() < kMaxMapPartitionCount;
  history.is_divisible &= is_below_limits && !database.merge;
  // A rejoin can be aborted after more than its retry delay. Other shards are not postponed,
  // because their delays would grow with each rejoin of the database.
  if (database.merge &&
      std::ranges::count(partitions, database.merge->stage.left_id, &Partition::id) > 0)
    history.postpone_rejoin(now);
  if (database.split || database.merge || changing_ids_.contains(key.first)) return true;
  if (!is_stable(key)) {
    history = {.settle_time = now + kReportDelay};
    return true;
  }
  const bool is_settled = now >= history.settle_time;
  if (DatabaseRecord copy = database; plan_moves(copy, key.second, is_settled)) {
    tasks_.spawn(run_operation(key.first, "move", move_partitions(key, is_settled)));
    return true;
  }
  if (!is_settled) return true;

  const auto get_demand = std::bind_front(&PartitionPolicy::compute_demand, this);
  const Partition busiest = std::ranges::max(partitions, {}, get_demand);
  // A bulk load delays no reader, so only its throughput or size is a reason to divide.
  const bool is_light_bulk_load =
      busiest.load.reads < kMaxBulkReadLoad && busiest.load.get_total() < kHotShardLoad &&
      busiest.stored_bytes * kPartitionsPerLargestShard < options.max_shard_bytes;
  const bool can_divide = is_below_limits && get_demand(busiest) >= 1 && !is_light_bulk_load;
  const int time_factor = busiest.load.get_total() >= kHotShardLoad ? kHotTimeFactor : 1;
  history.division_timer.add_sample(can_divide ? busiest.load : Load{}, kMinLargePartitionLoad,
                                    time_factor * kPolicyInterval, options.division_delay,
                                    options.get_bulk_division_delay());
  if (history.division_timer.has_lasted(options.division_delay)) {
    history = {.settle_time = now + kReportDelay};
    tasks_.spawn(run_operation(key.first, "division", divide_partitions(key, partitions)));
    return true;
  }

  // A rejoin of the partitions that a branch has started with would copy its parent's data.
  const auto is_inherited = [&](const Partition& partition) {
    return database.map.get_shard(partition.id).parent_id == ShardId::kNone;
  };
  if (*database.branch && std::ranges::all_of(partitions, is_inherited)) {
    return history.division_timer.get_duration() > 0s;
  }

  size_t left_index = 0;
  double min_demand = std::numeric_limits<double>::infinity();
  for (size_t index = 0; index + 1 < partitions.size(); ++index) {
    const double demand = get_demand(partitions[index]) + get_demand(partitions[index + 1]);
    // Among idle pairs the oldest comes first, so that a byte is rewritten at most three times.
    const auto get_age_rank = [&](size_t left) {
      return std::max(partitions[left].id, partitions[left + 1].id);
    };
    if (std::pair(demand, get_age_rank(index)) < std::pair(min_demand, get_age_rank(left_index))) {
      min_demand = demand;
      left_index = index;
    }
  }
  const bool can_rejoin = min_demand < kMaxRejoinedDemand || partitions.size() > max_count;
  history.cold_duration = can_rejoin ? history.cold_duration + kPolicyInterval : Duration();
  const ShardId left_id = partitions[left_index].id;
  if (can_rejoin && now >= history.rejoin_time &&
      history.cold_duration >= compute_rejoin_delay(database.map, left_id)) {
    tasks_.spawn(run_operation(key.first, "rejoin",
                               rejoin_partitions(key, left_id, partitions[left_index + 1].id)));
  }
  return partitions.size() > 1 || history.division_timer.get_duration() > 0s;
}

bool PartitionPolicy::is_stable(ShardKey key) const {
  const DatabaseRecord* database = context_.catalog.find_database(key.first);
  if (database == nullptr) return false;
  std::set<std::string> primary_names;
  for (const ShardInfo* info : database->map.list_partitions(key.second)) {
    const ShardRecord& partition = *database->find_shard(info->id);
    if (!partition.leaving_node_name.empty() || partition.is_changing_workers()) return false;
    primary_names.insert(partition.replicas.front().node_name);
  }
  return primary_names.size() == 1 &&
         context_.placer.can_serve_log(*primary_names.begin(), database->log);
}

std::vector<PartitionPolicy::Partition> PartitionPolicy::measure_partitions(ShardKey key) const {
  std::vector<Partition> partitions;
  const DatabaseRecord* database = context_.catalog.find_database(key.first);
  if (database == nullptr) return partitions;
  for (const ShardInfo* info : database->map.list_partitions(key.second)) {
    partitions.push_back(
        {info->id, measure_partition_load(context_, key.first, *database->find_shard(info->id)),
         loads_.get_shard_load({key.first, info->id}).stored_bytes});
  }
  return partitions;
}

size_t PartitionPolicy::get_max_partition_count(const DatabaseRecord& database,
                                                ShardId partition_id) const {
  const std::string& name = database.find_shard(partition_id)->replicas.front().node_name;
  return std::min({context_.options.max_partition_count, kMaxPartitionCount,
                   context_.catalog.find_server(name)->record.node.worker_addresses.size()});
}

double PartitionPolicy::compute_demand(const Partition& partition) const {
  const double load = partition.load.get_total();
  const double size = static_cast<double>(partition.stored_bytes * kPartitionsPerLargestShard) /
                      static_cast<double>(context_.options.max_shard_bytes);
  // Below the minimal load the size counts in proportion, which gives it hysteresis too.
  const double size_demand =
      load >= kMinLargePartitionLoad ? size : std::min(size, load / kMinLargePartitionLoad);
  return std::max(load / kMaxPartitionLoad, size_demand);
}

Duration PartitionPolicy::compute_rejoin_delay(const ShardMap& map, ShardId partition_id) const {
  const StripeHash hash = map.get_shard(partition_id).range.first;
  const int64_t change_count = std::ranges::count_if(map.shards, [&](const ShardInfo& other) {
    return other.id != partition_id && other.range.contains(hash);
  });
  return context_.options.rejoin_delay *
         (1 << std::min(change_count / kChangesPerDelayDoubling, kMaxDelayDoublingCount));
}

std::optional<WorkerId> PartitionPolicy::find_free_worker(const DatabaseRecord& database,
                                                          ShardId partition_id,
                                                          const std::string& node_name) const {
  WorkerId worker = context_.placer.choose_shard_worker_on(
      database, *context_.catalog.find_server(node_name), partition_id);
  for (const ShardId id : list_sibling_ids(database.map, partition_id)) {
    if (std::ranges::count(database.find_shard(id)->list_workers(), worker) != 0) return {};
  }
  return worker;
}

bool PartitionPolicy::plan_moves(DatabaseRecord& database, ShardId logical_id,
                                 bool uses_loads) const {
  const std::vector<const ShardInfo*> partitions = database.map.list_partitions(logical_id);
  if (partitions.size() < 2) return false;
  std::set<WorkerId> used_workers;
  bool has_move = false;
  for (const ShardInfo* info : partitions) {
    ShardRecord& partition = *database.find_shard(info->id);
    const double load = measure_partition_load(context_, database.id, partition).get_total();
    for (const WorkerId& replica : partition.replicas) {
      const bool is_shared = !used_workers.insert(replica).second;
      const double worker_load = context_.monitor.get_load(replica);
      const bool is_overloaded = uses_loads && !has_move && worker_load >= kHotShardLoad &&
                                 replica == partition.replicas.front();
      if ((!is_shared && !is_overloaded) ||
          !context_.placer.can_serve_log(replica.node_name, database.log)) {
        continue;
      }
      const auto target = find_free_worker(database, info->id, replica.node_name);
      if (target && (is_shared ||
                     context_.monitor.get_load(*target) + load + kMaxPartitionLoad < worker_load)) {
        partition.joining_workers->push_back(*target);
        has_move = true;
      }
    }
  }
  return has_move;
}

Task<> PartitionPolicy::run_operation(DatabaseId database_id, const char* kind,
                                      Task<Status> operation) {
  changing_ids_.insert(database_id);
  if (const Status status = co_await std::move(operation); !status) {
    log_debug("partition_operation_skipped",
              {{"database_id", database_id}, {"kind", kind}, {"error", status.error()}});
  }
  changing_ids_.erase(database_id);
}

// All divisions precede the moves, so that each partition moves once.
Task<Status> PartitionPolicy::divide_partitions(ShardKey key, std::vector<Partition> partitions) {
  const auto get_demand = std::bind_front(&PartitionPolicy::compute_demand, this);
  const size_t max_count =
      get_max_partition_count(*context_.catalog.find_database(key.first), partitions.front().id);
  for (size_t count = partitions.size(); count < max_count && !partitions.empty();) {
    const auto busiest = std::ranges::max_element(partitions, {}, get_demand);
    const Partition parent = *busiest;
    partitions.erase(busiest);
    if (get_demand(parent) < kMaxDividedDemand) break;
    const Result<ShardId> left_id = co_await divide_partition(key, parent);
    if (!left_id) {
      shards_[key].is_divisible = false;
      continue;
    }
    ++count;
    for (const ShardId id : {*left_id, get_right_child_id(*left_id)}) {
      partitions.push_back(
          {id, {parent.load.reads / 2, parent.load.ingest / 2}, parent.stored_bytes / 2});
    }
  }
  co_return co_await move_partitions(key, /*uses_loads=*/false);
}

Task<Result<ShardId>> PartitionPolicy::divide_partition(ShardKey key, Partition partition) {
  const auto make_refusal = [&](std::string_view cause) {
    return make_error(ErrorCode::kConflict, "partition_id={} {}", partition.id, cause);
  };
  if (!is_stable(key)) co_return make_refusal("is changing");
  const DatabaseRecord& database = *context_.catalog.find_database(key.first);
  const HashRange range = database.map.get_shard(partition.id).range;
  const WorkerId primary = database.find_shard(partition.id)->replicas.front();
  const bool is_for_load = partition.load.get_total() >= kMaxDividedDemand * kMaxPartitionLoad;
  const std::optional<WorkerId> target =
      find_free_worker(database, partition.id, primary.node_name);
  if (!target || context_.monitor.get_load(*target) + partition.load.get_total() / 2 >
                     std::max(context_.monitor.get_load(primary), kMaxPartitionLoad)) {
    co_return make_refusal("has no worker with less load");
  }
  CO_ASSIGN_OR_RETURN(
      const ShardStatus status,
      co_await context_.call_worker(primary, GetShardStatusRequest{key.first, partition.id}, 1s));
  if (is_for_load && (status.hot_stripe_hash || !status.median_hash)) {
    co_return make_refusal("has its load on one stripe");
  }
  const StripeHash cut_hash = is_for_load ? *status.median_hash : get_middle_cut(range);
  log_info("division_started", {{"database_id", key.first},
                                {"shard_id", partition.id},
                                {"load", partition.load.get_total()},
                                {"cut_hash", fmt::format("{:08x}", cut_hash)}});
  kOperations.get_counter({{"kind", "division"}}).Increment();
  co_return co_await splits_.divide_partition({key.first, partition.id}, cut_hash);
}

Task<Status> PartitionPolicy::move_partitions(ShardKey key, bool uses_loads) {
  co_return co_await context_.writer.update_database(
      key.first, [this, key, uses_loads](auto& edit) -> Status {
        if (is_stable(key) && !edit.record.split &&
            plan_moves(edit.record, key.second, uses_loads)) {
          kOperations.get_counter({{"kind", "move"}}).Increment();
        }
        return {};
      });
}

// A rejoin rewrites the layers of both partitions, so large ones have to be cold for longer.
Task<Status> PartitionPolicy::rejoin_partitions(ShardKey key, ShardId left_id, ShardId right_id) {
  constexpr uint64_t kRewrittenBytesPerColdSecond = 16 * kMiB;
  const Duration cold_duration = shards_[key].cold_duration;
  shards_[key].postpone_rejoin(context_.runtime.get_time());
  uint64_t stored_bytes = 0;
  for (const ShardId id : {left_id, right_id}) {
    if (!is_stable(key)) co_return {};
    const WorkerId primary = context_.catalog.find_database(key.first)->find_shard(id)->replicas[0];
    CO_ASSIGN_OR_RETURN(
        const ShardStatus status,
        co_await context_.call_worker(primary, GetShardStatusRequest{key.first, id}, 1s));
    if (status.stored_bytes == 0 && !status.is_caught_up) co_return {};  // It is opening.
    stored_bytes += status.stored_bytes;
  }
  if (stored_bytes > kRewrittenBytesPerColdSecond * (cold_duration / 1s + 1)) co_return {};
  kOperations.get_counter({{"kind", "rejoin"}}).Increment();
  co_return co_await merges_.start_rejoin(key.first, left_id, right_id);
}

}  // namespace pagestore
