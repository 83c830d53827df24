#include "controller/active_controller.h"

#include <algorithm>

#include "base/error_reason.h"
#include "base/log.h"
#include "base/metrics.h"
#include "controller/health/reachability.h"
#include "metadata/name_confirmation.h"
#include "metadata/store_identity.h"

namespace pagestore {
namespace {

Counter& leader_appointments_counter =
    get_counter("controller_leader_appointments_total", "Replaced log leaders");
Counter& primary_changes_counter =
    get_counter("controller_primary_changes_total", "Failovers and promotions of shards");
const CounterFamily kHealthChanges("controller_health_changes_total",
                                   "Changes of the health of servers",
                                   {{"health", {"up", "unknown", "suspected", "failed", "lost"}}});

// A controller that has not written for this long may have been replaced, and refuses requests.
constexpr Duration kMaxTermAge = 3s;
constexpr Duration kRegistrationPollInterval = 100ms;
constexpr size_t kDatabasesPerYield = 256;

void report_failovers(const DatabaseRecord& previous, const DatabaseRecord& current) {
  if (current.log.epoch != previous.log.epoch) {
    leader_appointments_counter.Increment();
    log_debug("leader_appointed", {{"database_id", current.id},
                                   {"epoch", current.log.epoch},
                                   {"leader", current.log.leader_name}});
  }
  for (const ShardRecord& shard : current.shards) {
    const ShardRecord* before = previous.find_shard(shard.shard_id);
    if (before == nullptr || before->replicas.front() == shard.replicas.front()) continue;
    primary_changes_counter.Increment();
    log_debug("primary_changed", {{"database_id", current.id},
                                  {"shard_id", shard.shard_id},
                                  {"primary", shard.replicas.front().node_name}});
  }
}

// Returns true if a recovery from the archive has created database in place of a branch whose log
// has not continued after its branch point, also through repeated recoveries.
bool replaces_unwritten_branch(const DatabaseRecord& database) {
  if (!*database.archive_end || !*database.branch) return false;
  const std::vector<DatabaseId> replaced_ids = (*database.archive_end)->list_replaced_ids();
  const std::vector<BranchRecord::Ancestor>& ancestors = (*database.branch)->ancestors;
  const auto parent = std::find_if(ancestors.rbegin(), ancestors.rend(), [&](const auto& ancestor) {
    return std::ranges::count(replaced_ids, ancestor.database_id) == 0;
  });
  return parent != ancestors.rend() && ancestors.back().lsn <= parent->lsn;
}

// Returns the last ID of the last term that has compared etcd with the cluster's backup, as a
// recovery does too. Later terms can have allocated IDs above those that a rollback has lost.
Task<Result<DatabaseId>> load_last_confirmed_id(MetadataStore& store, uint64_t term) {
  if (term == 1) co_return DatabaseId::kNone;
  CO_ASSIGN_OR_RETURN(const auto backup,
                      co_await load_record<BackupNameRecord>(store, kBackupNameKey));
  const HistoryPosition position = parse_cluster_backup_name(backup.record.object_name)
                                       .value_or(HistoryPosition{get_generation_base(term)});
  CO_ASSIGN_OR_RETURN(const auto ended_term,
                      co_await load_record<TermRecord>(store, make_ended_term_key(position.term)));
  co_return DatabaseId{ended_term.record.last_database_id};
}

}  // namespace

ActiveController::ActiveController(WorkerContext& worker, const ControllerOptions& options,
                                   Term term)
    : worker_(worker),
      term_(std::move(term)),
      writer_(worker.runtime, term_, catalog_, *this),
      monitor_(worker.runtime, worker.endpoint, options, *this),
      placer_(worker.runtime, catalog_, monitor_),
      context_{worker.runtime,
               worker.endpoint,
               worker.metadata_store,
               worker.object_store,
               options,
               catalog_,
               writer_,
               monitor_,
               placer_,
               [this](DatabaseId database_id) { repairs_.request_repair(database_id); }},
      backups_(context_, term_, worker.history_guard) {}

Task<Error> ActiveController::run() {
  tasks_.spawn(load_and_poll());
  tasks_.spawn(
      report_reachability(worker_, monitor_, backups_, term_.get_committed_position().term_id));
  // A controller that reaches no server lets its term lapse, so that a standby can try.
  co_return co_await writer_.run(context_.options.renewal_interval,
                                 [this] { return !monitor_.is_isolated(); });
}

bool ActiveController::is_serving() const {
  return is_ready_ && context_.runtime.get_time() - term_.get_commit_time() < kMaxTermAge;
}

Task<> ActiveController::load_and_poll() {
  for (Backoff backoff(context_.runtime, 50ms, 1s);; co_await backoff.sleep()) {
    const Status status = co_await load_catalog();
    if (status) break;
    log_error("catalog_load_failed", {{"error", status.error()}});
  }
  log_info("controller_active", {{"term", term_.get_number()},
                                 {"database_count", catalog_.get_name_index().size()},
                                 {"server_count", catalog_.get_servers().size()}});
  while (true) {
    const uint64_t revision = registry_.get_registration_revision();
    const Status status = co_await registry_.adopt_registrations();
    // The registration or removal of a controller changes no record of the catalog.
    if (revision != 0 && registry_.get_registration_revision() != revision)
      backups_.schedule_cluster_backup();
    if (!status) log_debug("registrations_read_failed", {{"error", status.error()}});
    is_ready_ = true;
    reporter_.update_gauges();
    co_await sleep_for(context_.runtime, kRegistrationPollInterval);
  }
}

// No earlier controller can write after this term's first transaction, so the listing is final.
Task<Status> ActiveController::load_catalog() {
  CO_ASSIGN_OR_RETURN(const Snapshot snapshot,
                      co_await context_.metadata_store.list(kRoutingPrefix));
  CO_ASSIGN_OR_RETURN(auto servers, decode_records<ServerRecord>(snapshot, kServerPrefix));
  CO_ASSIGN_OR_RETURN(auto databases, decode_records<DatabaseRecord>(snapshot, kDatabasePrefix));
  CO_RETURN_IF_ERROR(co_await term_.get_clock().load_time(context_.metadata_store, databases));
  CO_ASSIGN_OR_RETURN(last_confirmed_id_,
                      co_await load_last_confirmed_id(context_.metadata_store, term_.get_number()));
  for (auto& server : servers) catalog_.put_server(std::move(server));
  for (size_t index = 0; index < databases.size(); ++index) {
    catalog_.add_usage(databases[index].record, 1);
    catalog_.put_database(std::move(databases[index]));
    if (index % kDatabasesPerYield == 0) co_await yield_to_io(context_.runtime);
  }
  // The parts are notified without suspension, so no edit overtakes the notification of its record.
  for (const auto& [name, server] : catalog_.get_servers())
    on_server_change(nullptr, server.record);
  for (const auto& [id, database] : catalog_.get_databases()) {
    on_database_change(nullptr, database.record);
  }
  is_loaded_ = true;
  backups_.schedule_cluster_backup();
  tasks_.spawn(publisher_.publish_all_routes());
  co_return {};
}

void ActiveController::record_use(DatabaseId database_id) {
  if (activity_.record_use(database_id)) repairs_.on_first_use(database_id);
}

void ActiveController::on_database_change(const DatabaseRecord* previous,
                                          const DatabaseRecord& current) {
  // The reservation of a branch's ID is no database until it is completed. A later term purges it.
  if (is_loaded_ && current.is_deleted && (previous == nullptr || previous->is_deleted)) return;
  if (previous != nullptr && previous->is_deleted) previous = nullptr;
  if (previous == nullptr) {
    families_.add_database(current);
    ancestor_checker_.add_database(current);
  }
  if (is_loaded_) {
    publisher_.publish_route(current);
    if (previous != nullptr) publisher_.publish_route(*previous);
  }
  if (is_loaded_) backups_.schedule_cluster_backup();
  if (previous != nullptr) {
    report_failovers(*previous, current);
  } else {
    hot_stripes_.adopt_database(current);
  }
  if (previous == nullptr || previous->map.version != current.map.version) {
    warm_replicas_.adopt_database(current);
  }
  if (!current.is_deleted) repairs_.schedule_database(current.id);
  lifecycle_.on_database_change(previous, current);
  validator_.on_database_change(previous, current);
  splits_.on_database_change(previous, current);
  merges_.on_database_change(previous, current);
  cold_shards_.on_database_change(current);
  map_pruner_.on_database_change(current);
  migrator_.on_database_change(current);
  worker_mover_.on_database_change(current);
  partitions_.on_database_change(current);
  retention_.on_database_change(previous, current);
  reporter_.on_database_change(previous, current);
  usage_.on_database_change(previous, current);
}

void ActiveController::on_server_change(const ServerRecord* previous, const ServerRecord& current) {
  const NodeRecord& node = current.node;
  if (is_loaded_) backups_.schedule_cluster_backup();
  if (previous == nullptr || previous->node.incarnation != node.incarnation) {
    monitor_.watch_server(node);
  }
  if (is_removed(current) &&
      (previous == nullptr || previous->node.incarnation == node.incarnation)) {
    monitor_.stop_pings(node.name);
  }
  if (previous != nullptr && previous->node.worker_addresses != node.worker_addresses) {
    for (const DatabaseId id : catalog_.find_server(node.name)->database_ids) {
      publisher_.publish_route(*catalog_.find_database(id));
    }
  }
  repairs_.schedule_server(node.name);
  migrator_.on_server_change(current);
}

void ActiveController::on_health_change(const std::string& node_name, ServerHealth health) {
  kHealthChanges.get_counter({{"health", to_string(health)}}).Increment();
  repairs_.on_health_change(node_name, health);
  lifecycle_.on_health_change(node_name, health);
}

bool ActiveController::is_known_as_deleted(DatabaseId database_id) const {
  if (backups_.has_saved_cluster()) return term_.has_allocated(database_id);
  const auto entry = catalog_.get_databases().find(database_id);
  if (entry == catalog_.get_databases().end()) return database_id <= last_confirmed_id_;
  // The reservation of a branch's ID has no log, and a rollback can have lost its completion.
  return !entry->second.record.log.members.empty();
}

const DatabaseRecord* ActiveController::find_reported_database(const WorkerId& worker,
                                                               DatabaseId database_id) {
  const DatabaseRecord* database = catalog_.find_database(database_id);
  if (database != nullptr) {
    validator_.record_activity(database_id);
  } else if (is_known_as_deleted(database_id)) {
    publisher_.publish_route_to(worker, database_id);
  }
  return database;
}

void ActiveController::on_ping_response(const WorkerId& worker,
                                        const PingRequest::Response& response) {
  publisher_.resume_worker(worker);
  usage_.record_reads(worker, response);
  ancestor_checker_.record_report(worker);
  for (const LogActivity& activity : response.logs) {
    const DatabaseRecord* database = find_reported_database(worker, activity.database_id);
    if (database == nullptr) continue;
    if (activity.epoch < database->log.epoch) {
      publisher_.publish_route_to(worker, database->id);
    }
    repairs_.handle_log_report(*database, activity);
    if (activity.commit_lsn == Lsn{}) continue;
    if (activity_.record_commit_lsn(database->id, activity.commit_lsn)) record_use(database->id);
    busy_leaders_.record_report(worker, database->id,
                                activity_.get_log_bytes_per_second(database->id));
    retention_.record_activity(*database, activity.commit_lsn);
    log_balancer_.record_commit_lsn(database->id, activity.commit_lsn);
    usage_.record_commit_lsn(*database, activity.commit_lsn);
    ancestor_checker_.record_commit_lsn(database->id, activity.commit_lsn);
  }
  for (const ShardActivity& activity : response.shards) {
    const DatabaseRecord* database = find_reported_database(worker, activity.database_id);
    if (database == nullptr) continue;
    const ShardRecord* shard = database->find_shard(activity.shard_id);
    if (shard == nullptr || std::ranges::count(shard->list_workers(), worker) == 0) {
      publisher_.publish_route_to(worker, database->id);
      continue;
    }
    if (activity.read_count > 0) record_use(database->id);
    warm_replicas_.record_activity(*database, activity);
    if (activity.has_published) retention_.record_activity(*database);
  }
}

Task<Result<DatabaseRoute>> ActiveController::handle_request(GetRouteRequest request) {
  // A superseded controller must not deny a database that its successor has created.
  if (catalog_.find_database(request.name, request.database_id) == nullptr) {
    CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  }
  const DatabaseRecord* database = catalog_.find_database(request.name, request.database_id);
  if (database == nullptr) {
    Error error = make_missing_database_error(request.name).value();
    if (!is_known_as_deleted(request.database_id)) error.reason = ErrorReason::kUnassignedId;
    co_return Failure(std::move(error));
  }
  // A client that waits for a failover asks for the route, which moves its repair to the front.
  record_use(database->id);
  validator_.record_activity(database->id);
  CO_ASSIGN_OR_RETURN(DatabaseRoute route, catalog_.get_route(database->id));
  // Nor may it name a database that its successor has deleted.
  if (request.database_id == DatabaseId::kNone) {
    CO_RETURN_IF_ERROR(co_await confirm_database_name(worker_, route));
  }
  if (route.revision != request.known_revision) co_return route;
  const TimePoint deadline = context_.runtime.get_time() + GetRouteRequest::kMaxWait;
  if (!co_await publisher_.wait_for_publication(route.database_id, deadline)) co_return route;
  co_return catalog_.get_route(route.database_id);
}

Task<Result<std::vector<DatabaseRoute>>> ActiveController::handle_request(
    GetWorkerRoutesRequest request) {
  if (request.after_id == DatabaseId::kNone) CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  std::vector<DatabaseRoute> routes;
  for (const DatabaseId id :
       catalog_.list_database_ids({request.node_name, request.worker_index}, request.after_id,
                                  GetWorkerRoutesRequest::kPageRouteCount)) {
    CO_ASSIGN_OR_RETURN(routes.emplace_back(), catalog_.get_route(id));
  }
  co_return routes;
}

Task<Result<std::vector<DatabaseSummary>>> ActiveController::handle_request(
    ListDatabasesRequest request) {
  CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  co_return reporter_.list_databases(request);
}

Task<Result<ClusterActivity>> ActiveController::handle_request(
    GetClusterActivityRequest /*request*/) {
  co_return reporter_.get_cluster_activity();
}

Task<Result<std::vector<DatabaseActivity>>> ActiveController::handle_request(
    ListDatabaseActivityRequest request) {
  co_return reporter_.list_database_activity(request);
}

Task<Result<std::vector<ServerSummary>>> ActiveController::handle_request(
    ListServersRequest /*request*/) {
  co_return registry_.list_servers();
}

Task<Result<DatabaseRoute>> ActiveController::handle_request(CreateDatabaseRequest request) {
  if (!request.is_lookup) co_return co_await lifecycle_.create_database(std::move(request));
  const DatabaseRecord* database = catalog_.find_database(request.name);
  if (database == nullptr || database->creation_token != request.request_token) {
    co_return make_missing_database_error(request.name);
  }
  co_return catalog_.get_route(database->id);
}

Task<Result<EmptyResponse>> ActiveController::delete_database(DatabaseId database_id,
                                                              std::optional<Lsn> idle_lsn) {
  if (const DatabaseRecord* database = catalog_.find_database(database_id)) {
    sequencer_.invalidate_sequences(make_name_subject(database->name));
  }
  return lifecycle_.delete_database(database_id, idle_lsn);
}

Task<Result<EmptyResponse>> ActiveController::handle_request(RenameDatabaseRequest request) {
  // As after a deletion, a late attempt of the creation must not take the free name.
  if (const DatabaseRecord* database = catalog_.find_database(request.database_id)) {
    sequencer_.invalidate_sequences(make_name_subject(database->name));
  }
  return lifecycle_.rename_database(std::move(request));
}

Task<Result<SplitShardRequest::Response>> ActiveController::handle_request(
    SplitShardRequest request) {
  auto response = co_await splits_.split_shard(std::move(request));
  // A superseded controller must not refuse a split because of its outdated catalog.
  if (!response) CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  co_return response;
}

Task<Result<MergeShardsRequest::Response>> ActiveController::handle_request(
    MergeShardsRequest request) {
  CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  co_return co_await merges_.merge_shards(std::move(request));
}

Task<Result<EmptyResponse>> ActiveController::handle_request(LeaseLsnRequest request) {
  sequencer_.invalidate_sequences(make_change_subject(request));
  CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  co_return co_await retention_.lease_lsn(request);
}

Task<Result<RetentionStatus>> ActiveController::handle_request(GetRetentionRequest request) {
  CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  co_return retention_.get_status(request.database_id);
}

Task<Result<RetentionStatus>> ActiveController::handle_request(SetRetentionRequest request) {
  CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  co_return co_await retention_.set_retention(request);
}

Task<Result<RetentionStatus>> ActiveController::handle_request(ReleaseLeaseRequest request) {
  CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  co_return co_await retention_.release_lease(request);
}

Task<Result<DatabaseUsage>> ActiveController::handle_request(GetUsageRequest request) {
  CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  co_return co_await usage_.get_usage(request);
}

Task<Result<GetOriginRequest::Response>> ActiveController::handle_request(
    GetOriginRequest request) {
  CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  const DatabaseRecord* const database = catalog_.find_database(request.database_id);
  if (database == nullptr) co_return make_missing_database_error(request.database_id);
  co_return GetOriginRequest::Response{.is_recovered = database->archive_end->has_value() &&
                                                       !replaces_unwritten_branch(*database)};
}

Task<Result<LimitStatus>> ActiveController::handle_request(GetLimitsRequest request) {
  CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  co_return usage_.get_limits(request.database_id);
}

Task<Result<LimitStatus>> ActiveController::handle_request(SetLimitsRequest request) {
  CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  co_return co_await usage_.set_limits(request);
}

Task<Result<EmptyResponse>> ActiveController::handle_request(ChangeServerRequest request) {
  CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  CO_RETURN_IF_ERROR(co_await registry_.change_server(request));
  if (request.action == ServerAction::kHandOver || request.action == ServerAction::kAwaitReady) {
    co_return EmptyResponse{};
  }
  // A recovery of etcd takes the draining and lost flags from the backup.
  if (const Status saved = co_await backups_.request_server_backup(); !saved) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the change of {} is in effect, but not in the backup yet: {}",
                         request.node_name, saved.error());
  }
  co_return EmptyResponse{};
}

Task<Result<DatabaseRoute>> ActiveController::handle_request(MigrateShardRequest request) {
  CO_RETURN_IF_ERROR(co_await writer_.confirm_term());
  co_return co_await migrator_.migrate_shard(std::move(request));
}

}  // namespace pagestore
