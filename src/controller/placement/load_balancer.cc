#include "controller/placement/load_balancer.h"

#include "base/log.h"
#include "base/metrics.h"
#include "controller/resharding/partitions.h"

namespace pagestore {
namespace {

Gauge& overloaded_workers_gauge =
    get_gauge("controller_overloaded_workers", "Shard server workers with a lasting overload");
const CounterFamily kOperations("controller_automatic_operations_total",
                                "Splits and migrations for load or size",
                                {{"kind", {"split", "migration"}}, {"reason", {"load", "size"}}});

constexpr Duration kSampleInterval = 1s;
constexpr Duration kMigrationCooldown = 10min;
constexpr Duration kSplitCooldown = 1min;
// An operation must lower the higher load of its two workers by this much.
constexpr double kMinLoadGain = 0.1;
// Automatic splits stop at this size of a map, which includes sealed shards until they retire.
constexpr size_t kMaxMapShardCount = 1024;
// A shard with a narrower range is oversized by the history of few stripes, which no cut divides.
constexpr StripeHash kMinOversizedRangeWidth = StripeHash{1} << 22;
constexpr size_t kMaxExaminedShardCount = 256;
constexpr Duration kConfirmationDuration = 100ms;

// Both statuses are kConfirmationDuration apart.
double compute_present_load(const ControllerOptions& options, const ShardStatus& first,
                            const ShardStatus& last) {
  const auto compute_rate = [](uint64_t from, uint64_t to) {
    return (to - std::min(from, to)) * (1s / kConfirmationDuration);
  };
  return options.compute_load(compute_rate(first.read_count, last.read_count),
                              compute_rate(first.ingested_bytes, last.ingested_bytes));
}

}  // namespace

LoadBalancer::LoadBalancer(const TermContext& context, const MoveAdmission& admission,
                           LoadTracker& loads, HotStripePolicy& hot_stripes,
                           SplitCoordinator& splits, ShardMigrator& migrator,
                           const PartitionPolicy& partitions)
    : context_(context),
      admission_(admission),
      loads_(loads),
      hot_stripes_(hot_stripes),
      splits_(splits),
      migrator_(migrator),
      partitions_(partitions) {
  tasks_.spawn(run_policy());
}

Task<> LoadBalancer::run_policy() {
  while (true) {
    co_await sleep_for(context_.runtime, kSampleInterval);
    loads_.update_loads(kSampleInterval);
    const TimePoint now = context_.runtime.get_time();
    for (auto* cooldowns : {&migration_cooldowns_, &split_cooldowns_}) {
      absl::erase_if(*cooldowns, [now](const auto& entry) { return entry.second <= now; });
    }
    const std::vector<WorkerId> overloaded_workers = loads_.list_overloaded_workers();
    overloaded_workers_gauge.Set(static_cast<double>(overloaded_workers.size()));
    if (context_.options.max_load_operation_count != 0) examine_shards();
    for (const WorkerId& worker : overloaded_workers) reduce_worker_load(worker);
    co_await hot_stripes_.release_idle_replicas();
  }
}

const ShardRecord* LoadBalancer::find_stable_shard(ShardKey key) const {
  const DatabaseRecord* database = context_.catalog.find_database(key.first);
  const ShardRecord* shard = database != nullptr ? database->find_shard(key.second) : nullptr;
  if (shard == nullptr || !shard->leaving_node_name.empty() || shard->is_changing_workers() ||
      database->map.find_shard(key.second)->state != ShardState::kActive ||
      (database->split && database->split->stage.parent_id == key.second)) {
    return nullptr;
  }
  return shard;
}

void LoadBalancer::examine_shards() {
  for (const auto& [key, shard] : loads_.get_shards()) {
    const DatabaseRecord* database = context_.catalog.find_database(key.first);
    if (database == nullptr) continue;
    const std::vector<ShardId> sibling_ids = list_sibling_ids(database->map, key.second);
    uint64_t stored_bytes = 0;
    for (const ShardId id : sibling_ids) {
      stored_bytes += loads_.get_shard_load({key.first, id}).stored_bytes;
    }
    const bool is_oversized = stored_bytes > context_.options.max_shard_bytes;
    if ((!is_oversized && !loads_.is_hot(shard)) || find_stable_shard(key) == nullptr) continue;
    if (loads_.is_hot(shard) && examined_shards_.size() < kMaxExaminedShardCount &&
        examined_shards_.insert(key).second) {
      tasks_.spawn(examine_hot_shard(key));
    }
    const HashRange range{database->map.get_shard(sibling_ids.front()).range.first,
                          database->map.get_shard(sibling_ids.back()).range.last};
    // Stripes are spread evenly over the hashes, so the middle divides the stored bytes.
    if (is_oversized && range.last - range.first >= kMinOversizedRangeWidth) {
      split_shard(key, get_middle_cut(range), /*is_for_load=*/false);
    }
  }
}

Task<Result<ShardStatus>> LoadBalancer::fetch_status(ShardKey key) const {
  const ShardRecord* shard = find_stable_shard(key);
  if (shard == nullptr) {
    co_return make_error(ErrorCode::kConflict, "shard_id={} is splitting or migrating", key.second);
  }
  co_return co_await context_.call_worker(shard->replicas.front(),
                                          GetShardStatusRequest{key.first, key.second}, 1s);
}

Task<> LoadBalancer::examine_hot_shard(ShardKey key) {
  Result<ShardStatus> status = co_await fetch_status(key);
  const std::optional<StripeHash> stripe_hash = status ? status->hot_stripe_hash : std::nullopt;
  if (stripe_hash) {
    // A sequential scan or insertion is also on one stripe at any moment, but not for long.
    co_await sleep_for(context_.runtime, kReportDelay);
    status = co_await fetch_status(key);
  }
  if (status && loads_.is_hot(loads_.get_shard_load(key))) {
    if (stripe_hash && stripe_hash == status->hot_stripe_hash) {
      // A failed edit is repeated in the next examination.
      std::ignore = co_await hot_stripes_.record_hot_stripe(key, *stripe_hash);
    } else if (!status->hot_stripe_hash && status->median_hash) {
      // A burst of 2 s can span three samples, the last of which arrives after its end.
      co_await sleep_for(context_.runtime, kConfirmationDuration);
      const Result<ShardStatus> later = co_await fetch_status(key);
      if (later && 4 * compute_present_load(context_.options, *status, *later) >=
                       loads_.get_shard_load(key).primary_load) {
        split_shard(key, *status->median_hash, /*is_for_load=*/true);
      } else {
        split_cooldowns_.try_emplace(
            key, context_.runtime.get_time() + context_.options.hot_shard_delay);
      }
    }
  }
  examined_shards_.erase(key);
}

bool LoadBalancer::can_start_operation(const WorkerId& source) const {
  return operations_.get_task_count() < context_.options.max_load_operation_count &&
         !reserved_workers_.contains(source) && context_.placer.accepts_replicas(source.node_name);
}

std::optional<WorkerId> LoadBalancer::choose_target(const WorkerId& source,
                                                    WorkerFilter is_allowed) const {
  std::optional<WorkerId> target;
  std::pair<double, int64_t> best_rank;
  for (const CatalogServer* server : context_.catalog.get_servers(NodeRole::kShardServer)) {
    const NodeRecord& node = server->record.node;
    if (node.name == source.node_name || !context_.placer.accepts_replicas(node.name) ||
        !admission_.admits_server(node.name)) {
      continue;
    }
    for (uint32_t index = 0; index < node.worker_addresses.size(); ++index) {
      WorkerId worker{node.name, index};
      const std::pair rank(context_.placer.get_committed_load(worker),
                           server->usage[index].replica_count);
      if ((target && rank >= best_rank) || reserved_workers_.contains(worker)) continue;
      if (!is_allowed(worker)) continue;
      target = std::move(worker);
      best_rank = rank;
    }
  }
  return target;
}

void LoadBalancer::split_shard(ShardKey key, StripeHash cut_hash, bool is_for_load) {
  const ShardRecord* shard = find_stable_shard(key);
  if (shard == nullptr || split_cooldowns_.contains(key)) return;
  const DatabaseRecord& database = *context_.catalog.find_database(key.first);
  const WorkerId& source = shard->replicas.front();
  if (!can_start_operation(source) || database.split ||
      splitting_database_ids_.contains(database.id) ||
      database.map.shards.size() + 2 > kMaxMapShardCount) {
    return;
  }
  const std::optional<WorkerId> target = choose_target(source, [](const auto&) { return true; });
  if (!target) return;
  const ShardLoad load = loads_.get_shard_load(key);
  // The source's load without the help of read replicas, which the children do not inherit.
  const double source_load =
      context_.monitor.get_load(source) - load.primary_load + load.load.get_total();
  const double target_load = context_.monitor.get_load(*target) + load.load.get_total() / 2;
  if (is_for_load && target_load + kMinLoadGain > source_load) return;
  if (is_for_load) {
    const ShardId logical_id = database.map.get_shard(key.second).get_logical_id();
    if (partitions_.expects_division({database.id, logical_id})) return;
    cut_hash = find_shard_cut(context_, database, logical_id).boundary.value_or(cut_hash);
  }
  operations_.spawn(run_operation({key, source, *target, is_for_load ? "load" : "size", cut_hash}));
}

// Migrates the shard after which the source and the least loaded worker are most even.
void LoadBalancer::reduce_worker_load(const WorkerId& source) {
  if (!can_start_operation(source)) return;
  const std::optional<WorkerId> idlest = choose_target(source, [](const auto&) { return true; });
  if (!idlest) return;
  const double source_load = context_.monitor.get_load(source);
  const auto compute_gain = [&](ShardKey key, const WorkerId& target) {
    const double load = loads_.get_shard_load(key).primary_load;
    return std::min(load, source_load - context_.monitor.get_load(target) - load);
  };
  std::optional<ShardKey> best_key;
  for (const ShardActivity& activity : context_.monitor.get_activity(source)) {
    const ShardKey key{activity.database_id, activity.shard_id};
    const ShardRecord* shard = find_stable_shard(key);
    if (shard == nullptr || shard->replicas.front() != source) continue;
    // A hot shard is split or replicated first.
    if (examined_shards_.contains(key) && !shard->hot_stripe_hash) return;
    // PartitionPolicy moves a partition that has siblings.
    if (shard->hot_stripe_hash || migration_cooldowns_.contains(key) ||
        list_sibling_ids(context_.catalog.find_database(key.first)->map, key.second).size() > 1) {
      continue;
    }
    if (!best_key || compute_gain(key, *idlest) > compute_gain(*best_key, *idlest)) best_key = key;
  }
  if (!best_key) return;
  const ShardRecord& shard = *find_stable_shard(*best_key);
  const std::optional<WorkerId> target = choose_target(source, [&](const WorkerId& worker) {
    const WorkerId* replica = shard.find_replica(worker.node_name);
    return (replica == nullptr || *replica == worker) &&
           context_.placer.keeps_zone_spread(shard.replicas, source.node_name, worker.node_name);
  });
  // Among many small shards no single one gains kMinLoadGain, so the difference decides.
  if (!target || compute_gain(*best_key, *target) <= 0 ||
      context_.monitor.get_load(*target) + loads_.get_shard_load(*best_key).primary_load +
              kMinLoadGain >
          source_load) {
    return;
  }
  operations_.spawn(run_operation({*best_key, source, *target, "load"}));
}

Task<Status> LoadBalancer::run_split(const Operation& operation) {
  const auto [database_id, shard_id] = operation.key;
  const bool is_for_load = std::string_view(operation.reason) == "load";
  const DatabaseRecord& record = *context_.catalog.find_database(database_id);
  const SplitShardRequest request{context_.runtime.get_random(), record.name,
                                  record.map.get_shard(shard_id).get_logical_id(),
                                  operation.cut_hash};
  // A secondary takes the right child sooner than any other worker could.
  const bool has_secondary = find_stable_shard(operation.key)->replicas.size() > 1;
  const auto target = has_secondary ? std::nullopt : std::optional(operation.target);
  for (bool has_merge = true; has_merge;) {
    CO_RETURN_IF_ERROR(co_await splits_.start_split(database_id, request, target, is_for_load));
    const DatabaseRecord* database = context_.catalog.find_database(database_id);
    has_merge = database != nullptr && database->merge;
    if (has_merge) co_await sleep_for(context_.runtime, 100ms);
  }
  for (const DatabaseRecord* database = context_.catalog.find_database(database_id);
       database != nullptr && database->split;
       database = context_.catalog.find_database(database_id)) {
    if (database->split->request_token != request.request_token) break;
    co_await sleep_for(context_.runtime, 100ms);
  }
  co_return {};
}

Task<> LoadBalancer::run_operation(Operation operation) {
  const auto [database_id, shard_id] = operation.key;
  const char* kind = operation.cut_hash ? "split" : "migration";
  log_info("automatic_operation_started", {{"database_id", database_id},
                                           {"shard_id", shard_id},
                                           {"kind", kind},
                                           {"reason", operation.reason},
                                           {"source", operation.source.node_name},
                                           {"load", context_.monitor.get_load(operation.source)},
                                           {"target", operation.target.node_name}});
  kOperations.get_counter({{"kind", kind}, {"reason", operation.reason}}).Increment();
  reserved_workers_.insert({operation.source, operation.target});
  Status status;
  if (operation.cut_hash) {
    splitting_database_ids_.insert(database_id);
    status = co_await run_split(operation);
    splitting_database_ids_.erase(database_id);
    split_cooldowns_[operation.key] = context_.runtime.get_time() + kSplitCooldown;
  } else {
    status = co_await migrator_.run_migration(
        {database_id, shard_id, operation.source.node_name, operation.target.node_name});
    migration_cooldowns_[operation.key] = context_.runtime.get_time() + kMigrationCooldown;
  }
  if (!status) {
    log_warning("automatic_operation_failed", {{"database_id", database_id},
                                               {"shard_id", shard_id},
                                               {"kind", kind},
                                               {"error", status.error()}});
  }
  co_await sleep_for(context_.runtime, kReportDelay);
  for (const WorkerId& worker : {operation.source, operation.target}) {
    loads_.reset_worker(worker);
    reserved_workers_.erase(worker);
  }
}

}  // namespace pagestore
