#include "controller/placement/shard_migrator.h"

#include <algorithm>

#include "base/log.h"
#include "base/metrics.h"
#include "base/quote.h"
#include "controller/placement/placement_repair.h"
#include "controller/placement/shard_failback.h"
#include "metadata/store_identity.h"

namespace pagestore {
namespace {

Counter& migrations_counter =
    get_counter("controller_migrations_total", "Finished migrations of replicas");

// After a common outage, servers need this long to report that they are healthy again.
constexpr Duration kRecoveryReportDelay = 3s;
constexpr Duration kRecoveryPollInterval = 250ms;

Failure make_missing_shard_error(const DatabaseRecord& database, ShardId shard_id) {
  return make_error(ErrorCode::kInvalidArgument, "database {} has no placed shard_id={}",
                    quote_text(database.name), shard_id);
}

void remove_replica(ShardRecord& shard, const std::string& node_name) {
  std::erase_if(shard.replicas,
                [&](const WorkerId& replica) { return replica.node_name == node_name; });
}

// A source that has left can return as the shard's warm replica, unless it is draining.
bool has_left_source(const Catalog& catalog, const ShardRecord& shard,
                     const std::string& source_name) {
  if (shard.find_replica(source_name) == nullptr) return true;
  return shard.replicas.front().node_name != source_name &&
         shard.leaving_node_name != source_name &&
         !catalog.find_server(source_name)->record.is_draining;
}

// Returns the partitions that migrate together with partition_id: its siblings, and then the other
// partitions of their logical shard, which hold its earlier LSNs.
std::vector<ShardId> list_migrated_ids(const DatabaseRecord& database, ShardId partition_id) {
  const ShardInfo& partition = database.map.get_shard(partition_id);
  if (partition.state != ShardState::kActive) return {partition_id};
  std::vector<ShardId> ids = list_sibling_ids(database.map, partition_id);
  for (const ShardRecord& record : database.shards) {
    const ShardInfo& other = database.map.get_shard(record.shard_id);
    if (other.state != ShardState::kActive &&
        other.get_logical_id() == partition.get_logical_id()) {
      ids.push_back(other.id);
    }
  }
  return ids;
}

// Returns the first active partition of the logical shard, if partition_id has divided or rejoined.
ShardId find_current_partition_id(const ShardMap& map, ShardId partition_id) {
  const ShardInfo* partition = map.find_shard(partition_id);
  if (partition == nullptr || partition->state != ShardState::kSealed) return partition_id;
  const std::vector<const ShardInfo*> partitions = map.list_partitions(partition->get_logical_id());
  return partitions.empty() ? partition_id : partitions.front()->id;
}

// Returns true while a sibling of the partition migrates to its server, as after a merge.
bool has_arriving_sibling(const TermContext& context, const MigrateShardRequest& request) {
  const DatabaseRecord* database = context.catalog.find_database(request.database_id);
  if (database == nullptr) return false;
  const std::string& source_name = request.source_node_name;
  const ShardRecord* partition =
      database->find_shard(find_current_partition_id(database->map, request.shard_id));
  if (partition == nullptr || !partition->leaving_node_name.empty() ||
      partition->replicas.front().node_name != source_name ||
      !context.placer.can_serve_log(source_name, database->log)) {
    return false;
  }
  return std::ranges::any_of(list_sibling_ids(database->map, partition->shard_id), [&](ShardId id) {
    const ShardRecord& sibling = *database->find_shard(id);
    return sibling.replicas.front().node_name != source_name || !sibling.leaving_node_name.empty();
  });
}

// Returns true while the shard has a migration other than request, as a split's right child does.
bool has_other_migration(const TermContext& context, const MigrateShardRequest& request) {
  const DatabaseRecord* database = context.catalog.find_database(request.database_id);
  if (database == nullptr) return false;
  const ShardId partition_id = find_current_partition_id(database->map, request.shard_id);
  if (database->find_shard(partition_id) == nullptr) return false;
  const std::string& target_name = request.target_node_name;
  // record_migration refuses such a request at once.
  if (!target_name.empty() && !context.placer.accepts_replicas(target_name)) return false;
  return std::ranges::any_of(list_migrated_ids(*database, partition_id), [&](ShardId id) {
    const ShardRecord& partition = *database->find_shard(id);
    return !partition.leaving_node_name.empty() &&
           (partition.leaving_node_name != request.source_node_name ||
            (!target_name.empty() && partition.find_replica(target_name) == nullptr));
  });
}

// Otherwise a degraded server is no worse than the others.
Task<bool> are_dependencies_available(const TermContext& context, std::string prober_name) {
  if (!co_await context.object_store.list_unconfirmed(kIdentityPrefix)) co_return false;
  if (!co_await probe_store_upload(context.object_store, std::move(prober_name))) co_return false;
  co_return (co_await context.writer.confirm_term()).has_value();
}

// Returns true if the primary is degraded or cut off from the log, and its healthy successor is
// attached but behind.
Task<bool> is_successor_stalled(const TermContext& context, DatabaseId database_id,
                                ShardId shard_id) {
  const DatabaseRecord* database = context.catalog.find_database(database_id);
  const ShardRecord* shard = database != nullptr ? database->find_shard(shard_id) : nullptr;
  if (shard == nullptr || shard->replicas.size() < 2 ||
      shard->replicas.front().node_name != shard->leaving_node_name) {
    co_return false;
  }
  // A draining successor counts too, because its drain waits for the end of this migration.
  const std::string& successor_name = shard->replicas[1].node_name;
  if (!context.monitor.is_up(successor_name) || context.monitor.is_degraded(successor_name)) {
    co_return false;
  }
  const WorkerId source = shard->replicas.front();
  const bool is_degraded = context.monitor.is_degraded(source.node_name);
  if (!is_degraded && !context.monitor.is_partitioned(source, database->log)) co_return false;
  const GetShardStatusRequest request{database_id, shard_id};
  const Result<ShardStatus> status = co_await context.call_worker(shard->replicas[1], request, 1s);
  if (!status || status->is_caught_up) co_return false;
  if (!is_degraded) {
    // A successor that has ingested nothing may be cut off too, without having noticed.
    co_return status->ingested_bytes > 0;
  }
  co_return co_await are_dependencies_available(context,
                                                fmt::format("shard-{}-{}", database_id, shard_id));
}

// A secondary keeps the log since the last manifest in memory. If a degraded primary publishes no
// newer one, only a promotion lets the secondary flush and catch up.
Task<Status> wait_for_stalled_successor(const TermContext& context, DatabaseId database_id,
                                        ShardId shard_id) {
  for (Duration duration{}; duration <= kRecoveryReportDelay;) {
    co_await sleep_for(context.runtime, 1s);
    const bool is_stalled = co_await is_successor_stalled(context, database_id, shard_id);
    duration = is_stalled ? duration + 1s : Duration();
  }
  co_return {};
}

// A suspicion of the source promotes its successor early. Fails once the source is up again, while
// that successor is degraded and cannot attach the shard or load its manifest, or has only some of
// its layers.
Task<Status> watch_promoted_successor(const TermContext& context, DatabaseId database_id,
                                      ShardId shard_id, std::string source_name) {
  // A source that is being replaced because of its disk is no better than a cold successor.
  const bool requires_warmth = !context.monitor.is_degraded(source_name);
  while (true) {
    co_await sleep_for(context.runtime, kRecoveryPollInterval);
    const DatabaseRecord* database = context.catalog.find_database(database_id);
    const ShardRecord* shard = database != nullptr ? database->find_shard(shard_id) : nullptr;
    if (shard == nullptr || !context.monitor.is_up(source_name)) continue;
    const WorkerId primary = shard->replicas.front();
    if (primary.node_name == source_name || !context.monitor.is_degraded(primary.node_name)) {
      continue;
    }
    const Result<ShardStatus> status = co_await context.call_worker(
        primary, GetShardStatusRequest{database_id, shard_id, /*starts_warm_up=*/requires_warmth},
        2s);
    if (!status || (status->stored_bytes == 0 && !status->manifest.object_name.empty())) {
      co_return make_error(ErrorCode::kUnavailable, "primary={} cannot open shard_id={}",
                           primary.node_name, shard_id);
    }
  }
}

// Fails once the shard's record names a source other than source_name, as after a failover. That
// replica may never become ready, so the migration from source_name must not wait for it.
Task<Status> watch_migration_source(const TermContext& context, DatabaseId database_id,
                                    ShardId shard_id, std::string source_name) {
  while (true) {
    co_await sleep_for(context.runtime, kRecoveryPollInterval);
    const DatabaseRecord* database = context.catalog.find_database(database_id);
    const ShardRecord* shard = database != nullptr ? database->find_shard(shard_id) : nullptr;
    if (shard != nullptr && !shard->leaving_node_name.empty() &&
        shard->leaving_node_name != source_name) {
      co_return make_error(ErrorCode::kConflict, "shard_id={} is now migrating from {}", shard_id,
                           shard->leaving_node_name);
    }
  }
}

// RepairQueue then removes the last replica, which must not be the only one that can serve.
void abandon_migration(const ServerMonitor& monitor, ShardRecord& shard,
                       const std::string& source_name) {
  if (shard.leaving_node_name != source_name) return;
  shard.leaving_node_name.clear();
  const auto source = std::ranges::find(shard.replicas, source_name, &WorkerId::node_name);
  if (source != shard.replicas.end() && monitor.is_up(source_name) &&
      monitor.is_degraded(shard.replicas.front().node_name)) {
    std::iter_swap(shard.replicas.begin(), source);
  }
}

}  // namespace

void begin_migration(ShardRecord& shard, std::string source_name, std::optional<WorkerId> target) {
  if (target && *target != shard.replicas.front()) {
    remove_replica(shard, target->node_name);
    shard.replicas.insert(shard.replicas.begin() + 1, *target);
  }
  shard.leaving_node_name = std::move(source_name);
}

ShardMigrator::ShardMigrator(const TermContext& context) : context_(context) {
  tasks_.spawn(drain_degraded_servers());
  tasks_.spawn(run_shard_failbacks(context_));
}

Result<const ShardRecord*> ShardMigrator::find_shard(DatabaseId database_id,
                                                     ShardId shard_id) const {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr) return make_missing_database_error(database_id);
  if (const ShardRecord* shard = database->find_shard(shard_id)) return shard;
  return make_missing_shard_error(*database, shard_id);
}

Task<Result<DatabaseRoute>> ShardMigrator::migrate_shard(MigrateShardRequest request) {
  const TimePoint deadline = context_.runtime.get_time() + kMaxHandlerWait;
  while (has_arriving_sibling(context_, request) || has_other_migration(context_, request)) {
    if (co_await context_.writer.wait_for_change(deadline)) continue;
    co_return make_error(ErrorCode::kTimeout, "an earlier migration of the shard is still running");
  }
  co_return co_await migrate_until(std::move(request), deadline, /*is_manual=*/true);
}

Task<Status> ShardMigrator::run_migration(MigrateShardRequest request) {
  CO_RETURN_IF_ERROR(co_await migrate_until(std::move(request),
                                            context_.runtime.get_time() + kMaxShardOperationTime,
                                            /*is_manual=*/false));
  co_return {};
}

Task<Result<DatabaseRoute>> ShardMigrator::migrate_until(MigrateShardRequest request,
                                                         TimePoint deadline, bool is_manual) {
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(
      request.database_id, [this, request, is_manual](auto& edit) -> Status {
        MigrateShardRequest current = request;
        if (is_manual) {
          current.shard_id = find_current_partition_id(edit.record.map, request.shard_id);
        }
        RETURN_IF_ERROR(record_migration(edit.record, current));
        for (const ShardId id : list_migrated_ids(edit.record, current.shard_id)) {
          if (is_manual) edit.record.find_shard(id)->former_primary_name->clear();
        }
        return {};
      }));
  ShardId logical_id = ShardId::kNone;
  do {
    CO_RETURN_IF_ERROR(find_shard(request.database_id, request.shard_id));
    const DatabaseRecord& database = *context_.catalog.find_database(request.database_id);
    if (is_manual) request.shard_id = find_current_partition_id(database.map, request.shard_id);
    const ShardRecord* shard = database.find_shard(request.shard_id);
    logical_id = database.map.get_shard(request.shard_id).get_logical_id();
    if (std::ranges::any_of(list_migrated_ids(database, request.shard_id), [&](ShardId id) {
          const ShardRecord& partition = *database.find_shard(id);
          return partition.leaving_node_name == request.source_node_name &&
                 partition.find_replica(request.source_node_name) != nullptr;
        })) {
      continue;
    }
    if (has_left_source(context_.catalog, *shard, request.source_node_name)) {
      // Another migration, or a failover, may have moved the shard.
      if (!request.target_node_name.empty() &&
          shard->find_replica(request.target_node_name) == nullptr) {
        co_return make_error(ErrorCode::kConflict, "shard_id={} has moved to {} instead of {}",
                             logical_id, shard->replicas.front().node_name,
                             request.target_node_name);
      }
      co_return context_.catalog.get_route(request.database_id);
    }
    if (shard->leaving_node_name != request.source_node_name) {
      co_return make_error(ErrorCode::kConflict,
                           "shard_id={} stays on {}, because no new replica became ready",
                           logical_id, request.source_node_name);
    }
  } while (co_await context_.writer.wait_for_change(deadline));
  // Unlike kTimeout, this does not extend the client's wait.
  CO_ASSIGN_OR_RETURN(const ShardRecord* shard, find_shard(request.database_id, request.shard_id));
  for (const WorkerId& replica : shard->replicas) {
    if (replica.node_name != request.source_node_name &&
        context_.monitor.is_degraded(replica.node_name)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the migration of shard_id={} continues when {} can use etcd, the "
                           "object store and its disk",
                           logical_id, replica.node_name);
    }
  }
  co_return make_error(ErrorCode::kTimeout, "the migration of shard_id={} is still running",
                       logical_id);
}

Status ShardMigrator::record_migration(DatabaseRecord& database,
                                       const MigrateShardRequest& request) const {
  if (database.find_shard(request.shard_id) == nullptr) {
    return make_missing_shard_error(database, request.shard_id);
  }
  for (const ShardId id : list_migrated_ids(database, request.shard_id)) {
    RETURN_IF_ERROR(record_partition_migration(database, *database.find_shard(id), request));
  }
  return {};
}

Status ShardMigrator::record_partition_migration(DatabaseRecord& database, ShardRecord& shard,
                                                 const MigrateShardRequest& request) const {
  const std::string& source_name = request.source_node_name;
  const std::string& target_name = request.target_node_name;
  if (has_left_source(context_.catalog, shard, source_name) ||
      shard.leaving_node_name == source_name) {
    return {};  // A repeated request.
  }
  if (!shard.leaving_node_name.empty()) {
    return make_error(ErrorCode::kConflict, "shard_id={} is already migrating from {}",
                      database.map.get_shard(shard.shard_id).get_logical_id(),
                      shard.leaving_node_name);
  }
  std::optional<WorkerId> target;
  if (target_name.empty()) {
    if (shard.replicas.size() == 1) {
      target = context_.placer.choose_partition_worker(database, shard, shard.replicas);
      if (!target) return make_error(ErrorCode::kConflict, "no other shard server is available");
    }
  } else {
    const CatalogServer* server = context_.catalog.find_server(target_name);
    if (server == nullptr || server->record.node.role != NodeRole::kShardServer ||
        target_name == source_name) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not a shard server other than {}",
                        quote_text(target_name), source_name);
    }
    if (!context_.placer.accepts_replicas(target_name)) {
      return make_error(
          ErrorCode::kConflict,
          "shard server {} is down or draining, or cannot use etcd, the object store or its disk",
          target_name);
    }
    target = context_.placer.choose_partition_worker_on(database, shard, target_name);
  }
  if (shard.replicas.front().node_name == source_name) {
    record_former_primary(context_, database.log, shard, source_name);
  }
  begin_migration(shard, source_name, std::move(target));
  return {};
}

void ShardMigrator::on_database_change(const DatabaseRecord& current) {
  if (current.is_deleted) return;
  for (const ShardRecord& shard : current.shards) {
    if (!shard.leaving_node_name.empty() &&
        running_migrations_.emplace(current.id, shard.shard_id).second) {
      tasks_.spawn(drive_migration(current.id, shard.shard_id));
    }
  }
}

Task<> ShardMigrator::drive_migration(DatabaseId database_id, ShardId shard_id) {
  // Lets RepairQueue add the replica that replaces a warm one.
  co_await sleep_for(context_.runtime, 10ms);
  for (auto shard = find_shard(database_id, shard_id);
       shard && !(*shard)->leaving_node_name.empty(); shard = find_shard(database_id, shard_id)) {
    const std::string source_name = (*shard)->leaving_node_name;
    const Promise<Status> outcome(context_.runtime);
    TaskGroup tasks;
    tasks.spawn(forward_result(replace_replica(database_id, shard_id, source_name), outcome));
    tasks.spawn(forward_result(watch_migration_source(context_, database_id, shard_id, source_name),
                               outcome));
    const Status status = co_await outcome.get_future();
    tasks.cancel_all();
    if (status) {
      migrations_counter.Increment();
      continue;
    }
    log_warning("migration_abandoned", {{"database_id", database_id},
                                        {"shard_id", shard_id},
                                        {"source", source_name},
                                        {"error", status.error()}});
    static_cast<void>(
        co_await update_shard(database_id, shard_id, [this, source_name](auto& record) {
          abandon_migration(context_.monitor, record, source_name);
        }));
    co_await sleep_for(context_.runtime, 10ms);
  }
  running_migrations_.erase({database_id, shard_id});
}

Task<Status> ShardMigrator::wait_for_successors(DatabaseId database_id, ShardId shard_id,
                                                std::string source_name, size_t max_count) const {
  return context_.wait_until_replicas_ready(
      database_id, [=, this, source_name = std::move(source_name)](const DatabaseRecord& database) {
        std::vector<TermContext::ShardReplica> successors;
        if (const ShardRecord* shard = database.find_shard(shard_id)) {
          for (const WorkerId& replica : shard->replicas) {
            if (replica.node_name == source_name || successors.size() == max_count) continue;
            successors.push_back({shard_id, replica});
          }
          // Neither replica may be able to serve, so another target has to be tried.
          if (!successors.empty() && context_.monitor.is_degraded(source_name) &&
              context_.monitor.is_degraded(successors.front().worker.node_name) &&
              std::ranges::any_of(context_.catalog.get_servers(NodeRole::kShardServer),
                                  [this](const CatalogServer* server) {
                                    return context_.placer.accepts_replicas(
                                        server->record.node.name);
                                  })) {
            successors.clear();
          }
        }
        return successors;
      });
}

// The source stays as a secondary until the replica that replaces a promoted one is ready too.
Task<Status> ShardMigrator::replace_replica(DatabaseId database_id, ShardId shard_id,
                                            std::string source_name) {
  const Promise<Status> readiness(context_.runtime);
  TaskGroup waits;
  waits.spawn(
      forward_result(wait_for_successors(database_id, shard_id, source_name, 1), readiness));
  waits.spawn(
      forward_result(wait_for_stalled_successor(context_, database_id, shard_id), readiness));
  waits.spawn(forward_result(watch_promoted_successor(context_, database_id, shard_id, source_name),
                             readiness));
  CO_RETURN_IF_ERROR(co_await readiness.get_future());
  waits.cancel_all();
  co_await context_.hold_at_hook("hold.migration.ready");
  CO_RETURN_IF_ERROR(co_await update_shard(database_id, shard_id, [source_name](auto& shard) {
    if (shard.leaving_node_name != source_name) return;
    const auto source = std::ranges::find(shard.replicas, source_name, &WorkerId::node_name);
    if (source != shard.replicas.end()) std::rotate(source, source + 1, shard.replicas.end());
  }));
  co_await context_.hold_at_hook("hold.migration.promoted");
  co_await sleep_for(context_.runtime, context_.options.replica_removal_delay);
  CO_RETURN_IF_ERROR(co_await wait_for_successors(database_id, shard_id, source_name, SIZE_MAX));
  co_return co_await update_shard(database_id, shard_id, [source_name](ShardRecord& shard) {
    // If a failover has made the source the primary again, the migration starts over.
    if (shard.leaving_node_name != source_name || shard.replicas.front().node_name == source_name) {
      return;
    }
    remove_replica(shard, source_name);
    shard.leaving_node_name.clear();
  });
}

Future<Status> ShardMigrator::update_shard(DatabaseId database_id, ShardId shard_id,
                                           absl::AnyInvocable<void(ShardRecord&)> editor) const {
  return context_.writer.update_database(
      database_id, [shard_id, editor = std::move(editor)](auto& edit) mutable -> Status {
        if (ShardRecord* shard = edit.record.find_shard(shard_id)) editor(*shard);
        return {};
      });
}

void ShardMigrator::on_server_change(const ServerRecord& current) {
  if (current.is_draining && current.node.role == NodeRole::kShardServer &&
      running_drains_.insert(current.node.name).second) {
    tasks_.spawn(drain_server(current.node.name));
  }
}

Task<> ShardMigrator::drain_server(std::string node_name) {
  const CatalogServer& server = *context_.catalog.find_server(node_name);
  // Each pass also finds the replicas whose migration failed, and children of running splits.
  for (co_await yield_to_io(context_.runtime); server.record.is_draining;
       co_await sleep_for(context_.runtime, 1s)) {
    std::vector<MigrateShardRequest> requests;
    for (const DatabaseId database_id : server.database_ids) {
      for (const ShardRecord& shard : context_.catalog.find_database(database_id)->shards) {
        if (shard.find_replica(node_name) == nullptr || !shard.leaving_node_name.empty()) continue;
        requests.push_back({database_id, shard.shard_id, node_name});
      }
    }
    for (MigrateShardRequest& request : requests) {
      Semaphore::Permit permit = co_await drain_permits_.acquire();
      if (server.record.is_draining) {
        tasks_.spawn(drain_replica(std::move(request), std::move(permit)));
      }
    }
  }
  running_drains_.erase(node_name);
}

std::vector<MigrateShardRequest> ShardMigrator::list_degraded_primaries() const {
  std::vector<MigrateShardRequest> requests;
  for (const CatalogServer* server : context_.catalog.get_servers(NodeRole::kShardServer)) {
    const std::string& name = server->record.node.name;
    if (!context_.monitor.is_degraded(name) || !context_.monitor.is_up(name)) continue;
    for (const DatabaseId database_id : server->database_ids) {
      for (const ShardRecord& shard : context_.catalog.find_database(database_id)->shards) {
        if (shard.replicas.front().node_name == name && shard.leaving_node_name.empty()) {
          requests.push_back({database_id, shard.shard_id, name});
        }
      }
    }
  }
  return requests;
}

std::optional<std::string> ShardMigrator::choose_healthy_target(
    const MigrateShardRequest& request) const {
  const Result<const ShardRecord*> shard = find_shard(request.database_id, request.shard_id);
  if (!shard || !context_.monitor.is_degraded(request.source_node_name)) return std::nullopt;
  for (const WorkerId& replica : (*shard)->replicas) {
    if (context_.placer.accepts_replicas(replica.node_name)) return replica.node_name;
  }
  const std::optional<WorkerId> worker = context_.placer.choose_shard_worker(
      *context_.catalog.find_database(request.database_id), (*shard)->replicas);
  if (!worker || !context_.placer.accepts_replicas(worker->node_name)) return std::nullopt;
  return worker->node_name;
}

Task<> ShardMigrator::drain_degraded_servers() {
  while (true) {
    co_await sleep_for(context_.runtime, 1s);
    std::vector<MigrateShardRequest> requests = list_degraded_primaries();
    const TimePoint start_time = context_.runtime.get_time();
    if (requests.empty() || !co_await are_dependencies_available(context_, "controller")) continue;
    // If the store is slow for everybody, a server is degraded only until its own probe ends.
    const TimePoint now = context_.runtime.get_time();
    const TimePoint end_time = now + kRecoveryReportDelay + 2 * (now - start_time);
    while (!requests.empty() && context_.runtime.get_time() < end_time) {
      co_await sleep_for(context_.runtime, kRecoveryPollInterval);
      std::erase_if(requests, [this](const MigrateShardRequest& request) {
        return !context_.monitor.is_degraded(request.source_node_name);
      });
    }
    for (MigrateShardRequest& request : requests) {
      Semaphore::Permit permit = co_await drain_permits_.acquire();
      if (std::optional<std::string> target_name = choose_healthy_target(request)) {
        request.target_node_name = std::move(*target_name);
        tasks_.spawn(drain_replica(std::move(request), std::move(permit)));
      }
      co_await yield_to_io(context_.runtime);
    }
  }
}

Task<> ShardMigrator::drain_replica(MigrateShardRequest request, Semaphore::Permit /*permit*/) {
  const Status status = co_await run_migration(request);
  if (!status)
    log_debug("drain_move_failed",
              {{"server", request.source_node_name}, {"error", status.error()}});
}

}  // namespace pagestore
