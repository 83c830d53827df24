#include "log/replica_table.h"

#include "base/log.h"
#include "log/entry_reader.h"
#include "log/journal/journal_replay.h"
#include "log/stored_log.h"
#include "metadata/history_guard.h"
#include "metadata/replaced_name.h"
#include "metadata/worker_catalog.h"
#include "runtime/retry.h"

namespace pagestore {
namespace {

constexpr size_t kLogsPerYield = 32;
constexpr size_t kMaxConcurrentJoins = 16;
constexpr size_t kMaxHandshakeItemCount = 256;
// Marks a joining route whose database has been deleted.
constexpr uint64_t kDeletedRevision = std::numeric_limits<uint64_t>::max();

// The replica of a new log is not recovering, but the leader may have tried it before it existed.
bool needs_handshake(const Replica& replica) {
  return replica.is_recovering() || replica.get_last_index() == 0;
}

bool has_leader(const Replica& replica) {
  return replica.get_committed_state().tail.position.epoch >= replica.find_route()->log.epoch;
}

LogActivity make_refusal(const DatabaseRoute& route) {
  return {.database_id = route.database_id, .epoch = route.log.epoch, .needs_new_leader = true};
}

}  // namespace

ReplicaTable::ReplicaTable(LogEnvironment& environment)
    : environment_(environment),
      links_(environment),
      join_permits_(environment.runtime, kMaxConcurrentJoins),
      recovery_signal_(environment.runtime) {
  environment.on_new_instance = [this](DatabaseId database_id) { watch_recovery(database_id); };
}

Task<> ReplicaTable::load() {
  const JournalEndRecord known_end = co_await load_journal_end(environment_.context);
  co_await recover_journal(known_end);
  co_await report_logs_during_recovery(environment_.context, [this] {
    has_started_in_recovery_ = true;
    return make_inventory();
  });
  co_await load_routes();
  deleted_ids_.clear();
  environment_.tasks.spawn(publish_journal_ends(environment_.context, environment_.journal,
                                                known_end, has_journal_damage_,
                                                [this] { return list_incomplete_ids(); }));
  environment_.tasks.spawn(request_handshakes());
  environment_.tasks.spawn(repair_suspect_entries());
  environment_.tasks.spawn(poll_removed_worker_logs());
}

Task<> ReplicaTable::recover_journal(JournalEndRecord known_end) {
  JournalReplay replay;
  co_await retry_until_success(
      environment_.runtime, 100ms, 5s,
      [&] { return environment_.journal.open(replay, known_end.get_min_end()); },
      [&](const Error& error) {
        log_error("journal_recovery_failed", {{"error", error}});
        replay = {};
      });
  const SegmentEnd end = environment_.journal.get_durable_end();
  const bool is_rolled_back = end < known_end.end;
  if (is_rolled_back) {
    log_error("journal_rolled_back", {{"segment_sequence", end.sequence},
                                      {"expected_segment_sequence", known_end.end.sequence}});
  }
  has_journal_damage_ = replay.has_damage() || is_rolled_back;
  deleted_ids_ = replay.take_deleted_ids();
  while (auto recovered = replay.take_log()) {
    auto& [database_id, log] = *recovered;
    deleted_ids_.erase(database_id);
    log.is_incomplete |= end < known_end.get_end(database_id);
    for (const LogPosition& position : log.suspect_positions) {
      suspect_entries_.emplace_back(database_id, position);
    }
    const auto replica = std::make_shared<Replica>(environment_, database_id, std::move(log));
    // The flag must outlast the damaged segment.
    if (replica->is_incomplete() && has_journal_damage_) replica->write_checkpoint();
    logs_[database_id].replica = replica;
    if (logs_.size() % kLogsPerYield == 0) co_await yield_to_io(environment_.runtime);
  }
}

std::vector<DatabaseId> ReplicaTable::list_incomplete_ids() const {
  std::vector<DatabaseId> ids;
  for (const auto& [id, log] : logs_) {
    if (log.replica->find_route() != nullptr && log.replica->is_incomplete()) ids.push_back(id);
  }
  return ids;
}

WorkerInventory ReplicaTable::make_inventory() const {
  WorkerInventory inventory{.is_journal_intact = !has_journal_damage_,
                            .empty_incomplete_ids = {deleted_ids_.begin(), deleted_ids_.end()}};
  for (const auto& [database_id, log] : logs_) {
    if (log.replica->get_last_state().voters) {
      inventory.logs.push_back(make_stored_log(*log.replica));
    } else if (log.replica->is_incomplete()) {
      inventory.empty_incomplete_ids.push_back(database_id);
    }
  }
  std::ranges::sort(inventory.empty_incomplete_ids);
  return inventory;
}

Task<> ReplicaTable::load_routes() {
  std::vector<DatabaseRoute> routes = co_await retry_until_success(
      environment_.runtime, 20ms, 500ms, [&] { return load_worker_routes(environment_.context); },
      [](const Error& error) { log_warning("routes_load_failed", {{"error", error}}); });
  size_t route_count = 0;
  for (DatabaseRoute& route : routes) {
    apply_route(std::move(route), RouteOrigin::kStart);
    if (++route_count % kLogsPerYield == 0) co_await yield_to_io(environment_.runtime);
  }
  for (const auto& [database_id, log] : logs_) {
    Replica& replica = *log.replica;
    const bool has_left = replica.get_last_index() == 0 && replica.is_incomplete();
    if (replica.find_route() == nullptr && !has_left) replica.leave_log();
  }
}

// Reading an entry repairs it.
Task<> ReplicaTable::repair_suspect_entries() {
  Backoff backoff(environment_.runtime, 100ms, 10s);
  while (!suspect_entries_.empty()) {
    for (const auto& [database_id, position] : std::exchange(suspect_entries_, {})) {
      const ReplicaPtr replica = find_member_replica(database_id);
      if (!replica || !replica->has_entry(position)) continue;
      if (!co_await read_journal_entries(replica, position.index, position.index)) {
        suspect_entries_.emplace_back(database_id, position);
      }
    }
    co_await backoff.sleep();
  }
}

// The save continues after the request has timed out, so that a retry succeeds even on a slow disk.
Task<Status> ReplicaTable::prepare_votes(std::vector<FenceRequest::Item> items) {
  std::erase_if(items, [this](const FenceRequest::Item& item) {
    const auto log = logs_.find(item.database_id);
    return log == logs_.end() || log->second.prepared_election_id == item.election_id;
  });
  if (items.empty() || environment_.context.history_guard == nullptr) co_return {};
  co_return co_await start_task(environment_.runtime, environment_.tasks,
                                save_etcd_position(std::move(items)));
}

Task<Status> ReplicaTable::save_etcd_position(std::vector<FenceRequest::Item> items) {
  CO_RETURN_IF_ERROR(co_await environment_.context.history_guard->save_position());
  for (const FenceRequest::Item& item : items) {
    const auto log = logs_.find(item.database_id);
    if (log != logs_.end()) log->second.prepared_election_id = item.election_id;
  }
  co_return {};
}

bool ReplicaTable::is_member(const DatabaseRoute& route) const {
  return is_listed(route.log, environment_.self);
}

bool ReplicaTable::is_appointed(const DatabaseRoute& route) const {
  return route.log.is_leader(environment_.self.location) &&
         route.log.leader_incarnation == environment_.context.node.incarnation;
}

bool ReplicaTable::has_timed_out(TimePoint start_time) const {
  return environment_.runtime.get_time() >= start_time + environment_.options.election_timeout;
}

void ReplicaTable::update_route(DatabaseRoute route) {
  const DatabaseId database_id = route.database_id;
  if (const auto joining = joining_routes_.find(database_id); joining != joining_routes_.end()) {
    if (route.revision > joining->second.route.revision) joining->second.route = std::move(route);
  } else if (find_member_replica(database_id) || !is_member(route)) {
    apply_route(std::move(route), RouteOrigin::kLater);
  } else {
    joining_routes_.emplace(database_id,
                            JoiningLog{std::move(route), environment_.runtime.get_time()});
    environment_.tasks.spawn(join_log(database_id));
  }
}

// The route may have been delayed, and an earlier replica may have promised a higher epoch. So a
// new replica, like a restarted one, takes its epoch from etcd.
Task<> ReplicaTable::join_log(DatabaseId database_id) {
  const Semaphore::Permit permit = co_await join_permits_.acquire();
  Backoff backoff(environment_.runtime, 20ms, 500ms);
  while (true) {
    Result<DatabaseRoute> current = co_await confirm_route(environment_.context.metadata_store,
                                                           joining_routes_.at(database_id).route);
    // An etcd from before this join would make the worker drop the replica at its next start.
    HistoryGuard* guard = environment_.context.history_guard;
    const bool needs_save = current && guard != nullptr;
    if ((!current && current.error().code != ErrorCode::kNotFound) ||
        (needs_save && !co_await guard->save_position())) {
      co_await backoff.sleep();
      continue;
    }
    DatabaseRoute received = std::move(joining_routes_.extract(database_id).mapped().route);
    if (!current || received.revision == kDeletedRevision) co_return;
    apply_route(received.revision > current->revision ? std::move(received) : std::move(*current),
                RouteOrigin::kLater);
    co_return;
  }
}

void ReplicaTable::apply_route(DatabaseRoute route, RouteOrigin origin) {
  const DatabaseId database_id = route.database_id;
  const auto known = logs_.find(database_id);
  if (known != logs_.end() && route.revision <= known->second.revision) return;
  refused_appointments_.erase(database_id);
  track_former_disk(route, origin);
  if (!is_member(route)) return apply_foreign_route(route);
  Log& log = logs_[database_id];
  if (!log.replica) log.replica = create_replica(route, origin);
  log.revision = route.revision;
  if (log.replica->find_route() == nullptr || has_leader(*log.replica)) {
    log.leader_loss_time = environment_.runtime.get_time();
  }
  log.replica->set_route(std::move(route));
  update_leader(log);
  if (needs_handshake(*log.replica)) watch_recovery(database_id);
}

// A former disk never becomes a member, so only the routes at the start add entries.
void ReplicaTable::track_former_disk(const DatabaseRoute& route, RouteOrigin origin) {
  const auto known = former_disk_revisions_.find(route.database_id);
  if (known == former_disk_revisions_.end() ? origin != RouteOrigin::kStart
                                            : route.revision <= known->second) {
    return;
  }
  const WorkerContext& context = environment_.context;
  bool has_former_disk = false;
  // A leaving member is a voter until its successor, which can be on another server, has the log.
  for (const auto* members : {&route.log.members, &route.log.leaving_members}) {
    for (const LogMember& member : *members) {
      const bool is_removed_worker = member.location.node_name == context.node.name &&
                                     member.location.worker_index >= context.node.worker_count;
      if (is_removed_worker) removed_worker_log_ids_.insert(route.database_id);
      has_former_disk |= is_removed_worker || (context.is_at(member.location) &&
                                               member.disk_uuid != context.node.disk_uuid);
    }
  }
  if (has_former_disk && !is_replaced_name(route.name, route.database_id)) {
    former_disk_revisions_[route.database_id] = route.revision;
  } else {
    former_disk_revisions_.erase(route.database_id);
  }
}

// The controller sends a changed route only to the workers that it names or has named.
Task<> ReplicaTable::poll_removed_worker_logs() {
  while (!removed_worker_log_ids_.empty()) {
    const DatabaseId database_id = *removed_worker_log_ids_.begin();
    if (former_disk_revisions_.contains(database_id)) co_await refresh_route(database_id);
    if (former_disk_revisions_.contains(database_id)) {
      co_await sleep_for(environment_.runtime, 1s);
    } else {
      removed_worker_log_ids_.erase(database_id);
    }
  }
}

void ReplicaTable::apply_foreign_route(const DatabaseRoute& route) {
  if (is_appointed(route)) refuse_appointment(route);
  const auto known = logs_.find(route.database_id);
  if (known == logs_.end()) return;
  Log& log = known->second;
  log.revision = route.revision;
  stop_leader(log);
  if (log.replica->find_route() != nullptr) log.replica->leave_log();
}

void ReplicaTable::refuse_appointment(const DatabaseRoute& route) {
  refused_appointments_[route.database_id] = make_refusal(route);
}

ReplicaPtr ReplicaTable::create_replica(const DatabaseRoute& route, RouteOrigin origin) {
  const bool may_have_had_records = origin == RouteOrigin::kStart;
  // No log of a recovery's generation stores an entry before that recovery has ended.
  const bool is_newer_than_journal =
      has_started_in_recovery_ &&
      static_cast<uint64_t>(route.database_id) > get_generation_base(route.log.epoch);
  const bool may_have_lost_records =
      has_journal_damage_ || deleted_ids_.contains(route.database_id);
  const auto replica = std::make_shared<Replica>(
      environment_, route.database_id,
      RecoveredLog{.is_incomplete =
                       may_have_had_records && may_have_lost_records && !is_newer_than_journal});
  if (replica->is_incomplete()) replica->write_checkpoint();
  // A log that was created after this start cannot have entries that this replica has forgotten.
  if (!may_have_had_records && may_be_empty(route.log)) replica->finish_recovery();
  return replica;
}

void ReplicaTable::update_leader(Log& log) {
  const DatabaseRoute& route = *log.replica->find_route();
  if (log.leader && log.leader->get_epoch() == route.log.epoch) {
    return log.leader->handle_route_change();
  }
  stop_leader(log);
  if (!is_appointed(route)) return;
  if (route.log.epoch <= log.led_epoch) return refuse_appointment(route);
  log.led_epoch = route.log.epoch;
  log.leader = std::make_shared<Leader>(log.replica, links_,
                                        [this, id = route.database_id] { active_ids_.insert(id); });
  log.leader->start();
}

void ReplicaTable::stop_leader(Log& log) {
  if (const auto leader = std::exchange(log.leader, nullptr)) leader->stop();
}

void ReplicaTable::delete_database(DatabaseId database_id) {
  refused_appointments_.erase(database_id);
  former_disk_revisions_.erase(database_id);
  if (const auto joining = joining_routes_.find(database_id); joining != joining_routes_.end()) {
    joining->second.route.revision = kDeletedRevision;
  }
  auto node = logs_.extract(database_id);
  if (!node) return;

  stop_leader(node.mapped());
  node.mapped().replica->delete_log();
}

void ReplicaTable::apply_inventory(const RouteInventory& inventory) {
  const auto check_log = [&](DatabaseId database_id, uint64_t revision) {
    if (revision <= inventory.revision &&
        !std::ranges::binary_search(inventory.database_ids, database_id)) {
      environment_.tasks.spawn(refresh_route(database_id));
    }
  };
  for (const auto& [database_id, log] : logs_) {
    if (log.replica->find_route() != nullptr) check_log(database_id, log.revision);
  }
  for (const auto& [database_id, revision] : former_disk_revisions_)
    check_log(database_id, revision);
}

// A journal is dropped on the word of etcd, whose history this worker checks.
Task<> ReplicaTable::refresh_route(DatabaseId database_id) {
  const Semaphore::Permit permit = co_await join_permits_.acquire();
  const auto is_retryable = [](ErrorCode code) { return code != ErrorCode::kNotFound; };
  Result<DatabaseRoute> route =
      co_await retry(environment_.runtime, {100ms, 5s, kNoDeadline, is_retryable},
                     [&] { return load_route(environment_.context.metadata_store, database_id); });
  if (!route) co_return delete_database(database_id);
  update_route(std::move(*route));
}

ReplicaPtr ReplicaTable::find_stored_replica(DatabaseId database_id) const {
  const auto log = logs_.find(database_id);
  return log != logs_.end() ? log->second.replica : nullptr;
}

ReplicaPtr ReplicaTable::find_member_replica(DatabaseId database_id) const {
  ReplicaPtr replica = find_stored_replica(database_id);
  return replica && replica->find_route() != nullptr ? replica : nullptr;
}

std::shared_ptr<Leader> ReplicaTable::find_leader(DatabaseId database_id) const {
  const auto log = logs_.find(database_id);
  return log != logs_.end() ? log->second.leader : nullptr;
}

std::vector<LogActivity> ReplicaTable::collect_activities() {
  std::vector<LogActivity> activities;
  for (auto id = active_ids_.begin(); id != active_ids_.end();) {
    const std::shared_ptr<Leader> leader = find_leader(*id);
    if (const auto activity = leader ? leader->poll_activity() : std::nullopt) {
      activities.push_back(*activity);
      ++id;
    } else {
      id = active_ids_.erase(id);
    }
  }
  for (const auto& [database_id, activity] : refused_appointments_) activities.push_back(activity);
  for (const auto& [database_id, joining] : joining_routes_) {
    if (has_timed_out(joining.start_time) && is_appointed(joining.route)) {
      activities.push_back(make_refusal(joining.route));
    }
  }
  return activities;
}

size_t ReplicaTable::count_recovering_replicas() const {
  size_t replica_count = former_disk_revisions_.size();
  for (const auto& [database_id, log] : logs_) {
    const Replica& replica = *log.replica;
    const DatabaseRoute* const route = replica.find_route();
    // A replaced database takes no commits, and its log is normally stopped for good.
    if (route == nullptr || is_replaced_name(route->name, database_id)) continue;
    replica_count += replica.is_recovering() || replica.is_incomplete_on_disk() ||
                     (!has_leader(replica) && has_timed_out(log.leader_loss_time));
  }
  for (const auto& [database_id, joining] : joining_routes_) {
    if (is_replaced_name(joining.route.name, database_id)) continue;
    replica_count +=
        has_timed_out(joining.start_time) && !former_disk_revisions_.contains(database_id);
  }
  return replica_count;
}

void ReplicaTable::watch_recovery(DatabaseId database_id) {
  if (!recovering_ids_.insert(database_id).second) return;
  has_new_recovering_replica_ = true;
  recovery_signal_.notify_all();
}

Task<> ReplicaTable::request_handshakes() {
  Backoff backoff(environment_.runtime, 100ms, 1s);
  while (true) {
    while (recovering_ids_.empty()) co_await recovery_signal_.wait();
    if (std::exchange(has_new_recovering_replica_, false)) backoff.reset();
    const TimePoint start_time = environment_.runtime.get_time();
    co_await send_handshake_requests();
    // Spends at most a tenth of the time here, even while replicas keep joining.
    const Duration duration = environment_.runtime.get_time() - start_time;
    co_await sleep_for(environment_.runtime, std::min<Duration>(9 * duration, 1s));
    if (!has_new_recovering_replica_) {
      co_await recovery_signal_.wait_until(environment_.runtime.get_time() + backoff.take_delay());
    }
  }
}

Task<> ReplicaTable::send_handshake_requests() {
  std::map<Address, RequestHandshakeRequest> requests;
  const auto send = [this](const Address& address, RequestHandshakeRequest& request) {
    request.sender = environment_.self;
    std::ignore = environment_.context.endpoint.call(address, std::exchange(request, {}),
                                                     environment_.options.request_timeout);
  };
  size_t visited_count = 0;
  for (const DatabaseId id : std::vector(recovering_ids_.begin(), recovering_ids_.end())) {
    if (++visited_count % kMaxHandshakeItemCount == 0) co_await yield_to_io(environment_.runtime);
    const ReplicaPtr replica = find_member_replica(id);
    if (!replica || !needs_handshake(*replica)) {
      recovering_ids_.erase(id);
      continue;
    }
    const DatabaseRoute& route = *replica->find_route();
    const LogMember* leader = route.find_log_leader();
    if (leader == nullptr || environment_.context.is_at(leader->location)) continue;
    RequestHandshakeRequest& request = requests[leader->location.address];
    request.items.push_back({id, replica->get_instance_id()});
    if (request.items.size() == kMaxHandshakeItemCount) send(leader->location.address, request);
  }
  for (auto& [address, request] : requests) {
    if (!request.items.empty()) send(address, request);
  }
}

}  // namespace pagestore
