#include "controller/server_registry.h"

#include <algorithm>
#include <set>

#include "base/quote.h"
#include "controller/placement/placement_repair.h"
#include "metadata/replaced_name.h"

namespace pagestore {
namespace {

constexpr Duration kConditionPollInterval = 20ms;
constexpr Duration kPingTimeout = 1s;
// The placements of a restarted server have normally been repaired by then.
constexpr Duration kReadyUptime = 3s;
// Their sum is below the 25 s after which a node exits in any case.
constexpr Duration kMaxPeerRecoveryWait = 18s;
constexpr Duration kMaxHandOverDuration = 5s;
// A shard server may have flushed for 18 s before its request.
constexpr Duration kMaxSuccessorWait = 6s;
constexpr size_t kMaxListedDatabaseCount = 10;

// A removed server that had this name gets its registration back, so that a later server has a
// higher incarnation than that server's record.
Task<Result<EmptyResponse>> remove_controller(const TermContext& context, Stored<NodeRecord> node) {
  const std::string& name = node.record.name;
  for (const Address& address : node.record.worker_addresses) {
    const auto status =
        co_await context.endpoint.call(address, GetControllerStatusRequest{}, kPingTimeout);
    if (status && status->node_name == name) {
      co_return make_error(ErrorCode::kConflict, "{} is up; stop it first", name);
    }
  }
  Transaction::Write write{make_node_key(name)};
  if (const CatalogServer* server = context.catalog.find_server(name)) {
    write.value = encode_record(server->record.node);
  }
  CO_RETURN_IF_ERROR(co_await context.metadata_store.commit(
      {{{write.key, node.revision}}, {write, {kRegistrationKey, name}}}));
  co_return EmptyResponse{};
}

// Returns true if log has a disk of node_name that counts, and has yet to replace a lost disk of
// another server. Until then, the new member may be no voter.
bool needs_disk_of_server(const Catalog& catalog, const LogRecord& log,
                          const std::string& node_name) {
  bool has_disk = false;
  bool has_other_lost_disk = false;
  for (const auto* members : {&log.members, &log.leaving_members}) {
    for (const LogMemberRecord& member : *members) {
      // member.is_disk_lost follows the server's record with a delay.
      const bool is_lost = is_disk_lost(catalog, member);
      if (member.worker.node_name == node_name) {
        has_disk |= !is_lost;
      } else {
        has_other_lost_disk |= is_lost;
      }
    }
  }
  return has_disk && has_other_lost_disk;
}

// A log with two lost disks elects no leader, even if both return.
Status check_logs_survive_loss(const Catalog& catalog, const std::string& node_name) {
  const CatalogServer& server = *catalog.find_server(node_name);
  if (server.record.node.role != NodeRole::kLogServer) return {};
  std::vector<std::string> names;
  size_t database_count = 0;
  for (const DatabaseId id : server.database_ids) {
    const DatabaseRecord& database = *catalog.find_database(id);
    if (!is_replaced_name(database.name, id) &&
        needs_disk_of_server(catalog, database.log, node_name) &&
        ++database_count <= kMaxListedDatabaseCount) {
      names.push_back(quote_text(database.name));
    }
  }
  if (database_count == 0) return {};
  return make_error(
      ErrorCode::kConflict,
      "the loss of {} would stop database_count={} logs for good, because they have not replaced "
      "another lost disk yet: {}{}; start {} with its disk, or wait for that replacement; if both "
      "disks are gone, run `node mark-lost --force`, and recover those databases from the archive",
      node_name, database_count, fmt::join(names, ", "),
      database_count > names.size() ? ", ..." : "", node_name);
}

}  // namespace

bool is_listed_server(const CatalogServer& server, const ServerMonitor& monitor) {
  return !is_removed(server.record) || server.get_total_usage().replica_count != 0 ||
         monitor.is_up(server.record.node.name);
}

Task<Status> ServerRegistry::adopt_registrations() {
  MetadataStore& store = context_.metadata_store;
  CO_ASSIGN_OR_RETURN(const auto marker, co_await store.get(kRegistrationKey));
  if (!marker || marker->revision == registration_revision_) co_return {};
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await load_records<NodeRecord>(store, kNodePrefix));
  std::vector<Future<Status>> edits;
  for (const auto& [node, revision] : nodes) {
    const CatalogServer* server = context_.catalog.find_server(node.name);
    if (node.role == NodeRole::kController ||
        (server != nullptr && server->record.node.incarnation >= node.incarnation)) {
      continue;
    }
    // A draining server that was only marked as lost can have replicas; a removed one has none.
    const bool has_replicas = server != nullptr && server->get_total_usage().replica_count != 0;
    edits.push_back(
        context_.writer.update_server(node.name, [node, has_replicas](auto& record) -> Status {
          const bool was_removed = is_removed(record) && !has_replicas;
          // Logs were elected without a disk that was declared lost, so that disk never returns.
          record.is_lost &=
              node.role == NodeRole::kLogServer && node.disk_uuid == record.node.disk_uuid;
          if (was_removed) record.is_draining = record.is_lost;
          record.node = node;
          return {};
        }));
  }
  for (Future<Status>& edit : edits) CO_RETURN_IF_ERROR(co_await edit);
  registration_revision_ = marker->revision;
  co_return {};
}

Task<Result<EmptyResponse>> ServerRegistry::change_server(ChangeServerRequest request) {
  if (request.action == ServerAction::kRemove) {
    CO_ASSIGN_OR_RETURN(auto node, co_await load_record<NodeRecord>(
                                       context_.metadata_store, make_node_key(request.node_name)));
    if (node.revision != 0 && node.record.role == NodeRole::kController) {
      CO_RETURN_IF_ERROR(co_await remove_controller(context_, std::move(node)));
      removed_controller_names_.insert(request.node_name);
      backups_.record_controller_removal();
      co_return EmptyResponse{};
    }
    // The client repeats the request until the backup has the removal.
    if (node.revision == 0 && removed_controller_names_.contains(request.node_name)) {
      co_return EmptyResponse{};
    }
  }
  if (request.action != ServerAction::kAwaitReady &&
      context_.catalog.find_server(request.node_name) == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "no log or shard server is named {}",
                         quote_text(request.node_name));
  }
  if (request.action == ServerAction::kHandOver || request.action == ServerAction::kAwaitReady) {
    CO_RETURN_IF_ERROR(co_await wait_for_condition(request));
    co_return EmptyResponse{};
  }
  // The edits of one transaction do not see each other, and the checks read other servers' flags.
  const Semaphore::Permit permit = co_await change_mutex_.acquire();
  CO_RETURN_IF_ERROR(co_await context_.writer.update_server(
      request.node_name,
      [this, request](ServerRecord& server) { return apply_action(server, request.action); }));
  co_return EmptyResponse{};
}

Task<Status> ServerRegistry::wait_for_condition(ChangeServerRequest request) {
  const TimePoint deadline = context_.runtime.get_time() + kMaxHandlerWait;
  // Each check can visit every database of the server.
  for (Backoff backoff(context_.runtime, kConditionPollInterval, kMaxHandlerWait / 4);;
       co_await backoff.sleep()) {
    Status status;
    if (request.action == ServerAction::kHandOver) {
      status = co_await advance_hand_over(request.node_name);
    } else {
      status = check_ready(request.node_name);
      if (status) status = co_await check_logs_recovered(request.node_name);
    }
    if (status || status.error().code != ErrorCode::kTimeout ||
        context_.runtime.get_time() >= deadline) {
      co_return status;
    }
  }
}

// A recovering replica counts in no majority, so the stop of a second one would stall its log.
Task<Status> ServerRegistry::check_log_peers_recovered(std::string node_name) const {
  const CatalogServer& server = *context_.catalog.find_server(node_name);
  if (server.record.node.role != NodeRole::kLogServer) co_return {};
  std::set<std::string> peer_names;
  for (const DatabaseId id : server.database_ids) {
    for (const LogMemberRecord& member : context_.catalog.find_database(id)->log.members) {
      if (!member.is_disk_lost) peer_names.insert(member.worker.node_name);
    }
  }
  peer_names.erase(node_name);
  const auto check_peers_up = [&]() -> Status {
    for (const std::string& name : peer_names) {
      if (!monitor_.is_up(name)) {
        return make_error(ErrorCode::kTimeout, "{} shares logs with {}, which is down", node_name,
                          name);
      }
    }
    return {};
  };
  CO_RETURN_IF_ERROR(check_peers_up());
  for (const std::string& name : peer_names) {
    CO_RETURN_IF_ERROR(co_await check_logs_recovered(name));
  }
  co_return check_peers_up();  // A peer's own hand-over may have started meanwhile.
}

Status ServerRegistry::check_successors_ready(const std::string& node_name) const {
  for (const DatabaseId id : context_.catalog.find_server(node_name)->database_ids) {
    for (const ShardRecord& shard : context_.catalog.find_database(id)->shards) {
      if (shard.replicas.front().node_name == node_name &&
          has_only_starting_successors(context_, id, shard)) {
        return make_error(ErrorCode::kTimeout,
                          "the secondary of database_id={} shard_id={} has not caught up", id,
                          shard.shard_id);
      }
    }
  }
  return {};
}

// A restarted replica counts in no majority until a leader has brought it up to date. So a log
// whose failover is deferred must elect its leader while this server can still vote.
void ServerRegistry::request_missing_leaders(const std::string& node_name) const {
  const CatalogServer& server = *context_.catalog.find_server(node_name);
  if (server.record.node.role != NodeRole::kLogServer) return;
  for (const DatabaseId id : server.database_ids) {
    if (!monitor_.is_up(context_.catalog.find_database(id)->log.leader_name)) {
      context_.request_repair(id);
    }
  }
}

Task<Status> ServerRegistry::advance_hand_over(std::string node_name) {
  Runtime& runtime = context_.runtime;
  const auto get_incarnation = [&] {
    return context_.catalog.find_server(node_name)->record.node.incarnation;
  };
  const uint64_t incarnation = get_incarnation();
  PendingStop& stop = pending_stops_[node_name];
  if (stop.incarnation != incarnation) stop = {incarnation, runtime.get_time()};
  request_missing_leaders(node_name);
  if (!stop.hand_over_start_time) {
    if (runtime.get_time() < stop.request_time + kMaxSuccessorWait) {
      CO_RETURN_IF_ERROR(check_successors_ready(node_name));
    }
    if (runtime.get_time() < stop.request_time + kMaxPeerRecoveryWait) {
      CO_RETURN_IF_ERROR(co_await check_log_peers_recovered(node_name));
      if (get_incarnation() != incarnation) co_return {};
    }
    stop.hand_over_start_time = runtime.get_time();
    monitor_.expect_stop(node_name);
  }
  Status status = check_handed_over(node_name);
  if (!status && runtime.get_time() >= *stop.hand_over_start_time + kMaxHandOverDuration) {
    status.error().code = ErrorCode::kConflict;  // The node repeats only after a transient error.
  }
  co_return status;
}

Status ServerRegistry::check_handed_over(const std::string& node_name) const {
  const auto is_up = [&](const WorkerId& worker) { return monitor_.is_up(worker.node_name); };
  const auto can_lead = [&](const LogMemberRecord& member) {
    return !member.is_disk_lost && is_up(member.worker);
  };
  const auto awaits_promotion = [&](const ShardRecord& shard) {
    return shard.replicas.front().node_name == node_name &&
           std::ranges::any_of(shard.replicas, is_up);
  };
  for (const DatabaseId id : context_.catalog.find_server(node_name)->database_ids) {
    const DatabaseRecord& database = *context_.catalog.find_database(id);
    const LogRecord& log = database.log;
    if ((log.leader_name == node_name && std::ranges::any_of(log.members, can_lead)) ||
        std::ranges::any_of(database.shards, awaits_promotion)) {
      return make_error(ErrorCode::kTimeout, "{} still leads database_id={}", node_name, id);
    }
  }
  return {};
}

Status ServerRegistry::check_ready(const std::string& node_name) const {
  const CatalogServer* server = context_.catalog.find_server(node_name);
  if (server == nullptr) {
    return make_error(ErrorCode::kTimeout, "no log or shard server has registered as {}",
                      quote_text(node_name));
  }
  if (monitor_.get_uptime(node_name) < kReadyUptime) {
    return make_error(ErrorCode::kTimeout, "{} has not been up for {} s", node_name,
                      kReadyUptime / 1s);
  }
  if (server->record.node.role != NodeRole::kLogServer) return {};
  for (const DatabaseId id : server->database_ids) {
    const DatabaseRecord& database = *context_.catalog.find_database(id);
    // A replaced database takes no commits, and its log is normally stopped for good.
    if (is_replaced_name(database.name, id)) continue;
    const LogRecord& log = database.log;
    if (!log.leaving_members.empty() ||
        std::ranges::any_of(log.members, &LogMemberRecord::is_disk_lost)) {
      return make_error(ErrorCode::kTimeout, "the log of database_id={} is replacing a member", id);
    }
  }
  return {};
}

Task<Status> ServerRegistry::check_logs_recovered(std::string node_name) const {
  const NodeRecord node = context_.catalog.find_server(node_name)->record.node;
  if (node.role != NodeRole::kLogServer) co_return {};
  for (uint32_t worker_index = 0; worker_index < node.worker_addresses.size(); ++worker_index) {
    const auto ping = co_await context_.call_worker(
        {node_name, worker_index}, PingRequest{.counts_recovering_logs = true}, kPingTimeout);
    if (!ping) {
      co_return make_error(ErrorCode::kTimeout, "{} does not answer: {}", node_name, ping.error());
    }
    if (ping->recovering_log_count > 0) {
      co_return make_error(ErrorCode::kTimeout, "{} has recovering_log_count={} on worker_index={}",
                           node_name, ping->recovering_log_count, worker_index);
    }
  }
  co_return {};
}

Status ServerRegistry::check_removable(const ServerRecord& server) const {
  const std::string& name = server.node.name;
  const int64_t replica_count = context_.catalog.find_server(name)->get_total_usage().replica_count;
  if (replica_count == 0) return {};
  return make_error(ErrorCode::kConflict,
                    "{} has replica_count={}; drain it, or mark it as lost and wait until other "
                    "servers have replaced it",
                    name, replica_count);
}

Status ServerRegistry::apply_action(ServerRecord& server, ServerAction action) const {
  const std::string& name = server.node.name;
  const auto is_other_target = [&](const CatalogServer* other) {
    return other->record.node.name != name && !other->record.is_draining && !other->record.is_lost;
  };
  switch (action) {
    case ServerAction::kDrain:
      if (std::ranges::none_of(context_.catalog.get_servers(server.node.role), is_other_target)) {
        return make_error(ErrorCode::kConflict, "{} is the last {} that is not draining or lost",
                          name, server.node.role);
      }
      server.is_draining = true;
      return {};
    case ServerAction::kUndrain:
      server.is_draining = false;
      return {};
    case ServerAction::kRemove:
      RETURN_IF_ERROR(check_removable(server));
      server.is_draining = true;
      [[fallthrough]];
    case ServerAction::kMarkLost:
    case ServerAction::kForceMarkLost:
      if (context_.monitor.get_health(name) == ServerHealth::kUnknown) {
        return make_error(ErrorCode::kUnavailable, "{} has not been pinged yet", name);
      }
      if (!server.is_lost && context_.monitor.is_up(name)) {
        return make_error(ErrorCode::kConflict, "{} is up; drain it, or stop it first", name);
      }
      if (action == ServerAction::kMarkLost) {
        RETURN_IF_ERROR(check_logs_survive_loss(context_.catalog, name));
      }
      server.is_lost = true;
      return {};
    case ServerAction::kHandOver:
    case ServerAction::kAwaitReady:
      break;
  }
  return make_error(ErrorCode::kInvalidArgument, "server_action={} is unknown",
                    static_cast<int>(action));
}

std::vector<ServerSummary> ServerRegistry::list_servers() const {
  std::vector<ServerSummary> summaries;
  for (const auto& [name, server] : context_.catalog.get_servers()) {
    const NodeRecord& node = server.record.node;
    const WorkerUsage usage = server.get_total_usage();
    if (!is_listed_server(server, monitor_)) continue;
    summaries.push_back({.name = name,
                         .role = to_string(node.role),
                         .zone = node.zone,
                         .address = node.worker_addresses.front(),
                         .worker_count = static_cast<uint32_t>(node.worker_addresses.size()),
                         .incarnation = node.incarnation,
                         .is_up = context_.monitor.is_up(name),
                         .is_draining = server.record.is_draining,
                         .is_lost = server.record.is_lost,
                         .replica_count = static_cast<uint64_t>(usage.replica_count),
                         .leader_count = static_cast<uint64_t>(usage.leader_count),
                         .worker_addresses = node.worker_addresses,
                         .version = *node.version});
  }
  return summaries;
}

}  // namespace pagestore
