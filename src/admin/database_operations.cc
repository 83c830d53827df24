#include "admin/database_operations.h"

#include <nlohmann/json.hpp>

#include "admin/latency_report.h"
#include "base/parse_number.h"
#include "base/quote.h"
#include "net/cluster_binding.h"
#include "protocol/deletion_messages.h"
#include "protocol/version_messages.h"
#include "protocol/writer_messages.h"
#include "sharding/logical_shard.h"
#include "sharding/piece.h"

namespace pagestore {
namespace {

constexpr Duration kStatusTimeout = 5s;
constexpr Duration kWriterCheckDuration = 1s;

Json list_member_names(const std::vector<LogMember>& members) {
  Json names = Json::array();
  for (const LogMember& member : members) names.push_back(member.location.node_name);
  return names;
}

Json describe_replica(const ShardInfo& partition, const WorkerLocation& replica,
                      const Result<ShardStatus>& status) {
  Json row{{"id", partition.get_logical_id()},
           {"partition_id", partition.id},
           {"server", replica.node_name},
           {"worker", replica.worker_index}};
  for (const char* key : {"replayed_lsn", "published_lsn", "stored_bytes", "read_count", "error"}) {
    row[key] = nullptr;
  }
  if (!status) {
    row["error"] = to_string(status.error());
    return row;
  }
  row["replayed_lsn"] = to_string(status->position.lsn);
  row["published_lsn"] = to_string(status->manifest.position.lsn);
  row["stored_bytes"] = describe_stored_bytes(*status);
  row["read_count"] = status->read_count;
  row["piece_counts"] = Json::object();
  for (size_t index = 0; index < status->piece_counts.size(); ++index) {
    if (status->piece_counts[index] == 0) continue;
    row["piece_counts"][to_string(static_cast<PieceKind>(index))] = status->piece_counts[index];
  }
  return row;
}

// Returns the log's commit LSN unless it has a live writer. A writer that has lost its connection
// has kWriterCheckDuration to append or to announce itself.
Task<Result<std::optional<Lsn>>> find_idle_lsn(AdminSession session, Database& database) {
  CO_ASSIGN_OR_RETURN(const LogStatus first, co_await database.get_log_status());
  const GetWriterStatusRequest request{database.get_route().database_id};
  CO_ASSIGN_OR_RETURN(auto writer, co_await session.client.call_controller(request));
  if (writer.is_connected) co_return std::nullopt;
  co_await sleep_for(session.runtime, kWriterCheckDuration);
  CO_ASSIGN_OR_RETURN(writer, co_await session.client.call_controller(request));
  CO_ASSIGN_OR_RETURN(const LogStatus last, co_await database.get_log_status());
  if (writer.is_connected || last.commit_position.lsn != first.commit_position.lsn)
    co_return std::nullopt;
  co_return last.commit_position.lsn;
}

// Returns the committed split of the requested shard, if it is at the requested cut.
std::optional<SplitShardRequest::Response> find_committed_change(const DatabaseRoute& route,
                                                                 const SplitShardRequest& request) {
  const ShardMap map = route.map.get_logical_map();
  const ShardInfo* left = map.find_left_child(request.shard_id);
  if (left == nullptr || left->state == ShardState::kStaged || map.is_merged(*left)) {
    return std::nullopt;
  }
  const ShardInfo* right = map.find_shard(get_right_child_id(left->id));
  if (right == nullptr || right->parent_id != request.shard_id ||
      request.cut_hash.value_or(right->range.first) != right->range.first) {
    return std::nullopt;
  }
  return {{left->start_lsn, left->id, right->id, route}};
}

// Returns the committed merge of the two requested shards.
std::optional<MergeShardsRequest::Response> find_committed_change(
    const DatabaseRoute& route, const MergeShardsRequest& request) {
  const ShardMap map = route.map.get_logical_map();
  for (const ShardInfo& shard : map.shards) {
    const bool is_committed =
        shard.state == ShardState::kActive || shard.state == ShardState::kSealed;
    if (!is_committed || !map.is_merged(shard)) continue;
    const ShardInfo* right = map.find_right_parent(shard);
    if (right != nullptr && std::minmax(shard.parent_id, right->id) ==
                                std::minmax(request.shard_id, request.adjacent_id)) {
      return {{shard, route}};
    }
  }
  return std::nullopt;
}

// A recovery of the metadata loses the token by which the controller recognizes a repeated request.
// So after a conflict the map decides whether the split or merge has happened during this call.
template <typename Request>
Task<Result<typename Request::Response>> request_map_change(Client& client, Request request,
                                                            auto send_request) {
  GetRouteRequest route_request{request.name, request.database_id};
  CO_ASSIGN_OR_RETURN(const auto first_route, co_await client.call_controller(route_request));
  request.database_id = route_request.database_id = first_route.database_id;
  const bool was_active = !first_route.map.list_partitions(request.shard_id).empty();
  auto response = co_await send_request(request);
  if (response || response.error().code != ErrorCode::kConflict || !was_active) co_return response;
  CO_ASSIGN_OR_RETURN(const auto route, co_await client.call_controller(route_request));
  if (auto change = find_committed_change(route, request)) co_return std::move(*change);
  co_return response;
}

}  // namespace

Json describe_database_summary(const DatabaseSummary& summary) {
  return {{"name", summary.name},
          {"id", summary.database_id},
          {"shard_count", summary.active_shard_count},
          {"stripe_size", summary.stripe_size_pages},
          {"retention_seconds", summary.retention_seconds},
          {"validation_state", to_string(summary.validation_state)}};
}

Json describe_shard(const DatabaseRoute& route, const ShardInfo& shard) {
  std::vector<std::string> servers;
  Json hot_stripe;
  Json partitions = Json::array();
  for (const ShardInfo* partition : list_last_partitions(route.map, shard)) {
    const ShardPlacement* placement = route.find_placement(partition->id);
    if (placement == nullptr) continue;
    partitions.push_back({{"id", partition->id},
                          {"hash_range", to_string(partition->range)},
                          {"server", placement->replicas.front().node_name},
                          {"worker", placement->replicas.front().worker_index}});
    if (placement->hot_stripe_hash) hot_stripe = fmt::format("{:08x}", *placement->hot_stripe_hash);
    for (const WorkerLocation& replica : placement->replicas) {
      if (std::ranges::count(servers, replica.node_name) == 0) servers.push_back(replica.node_name);
    }
  }
  const bool has_started = shard.state != ShardState::kStaged;
  return {{"id", shard.id},
          {"state", to_string(shard.state)},
          {"hash_range", to_string(shard.range)},
          {"start_lsn", has_started ? Json(to_string(shard.start_lsn)) : Json()},
          {"end_lsn", shard.end_lsn != kMaxLsn ? Json(to_string(shard.end_lsn)) : Json()},
          {"server", servers.empty() ? Json() : Json(servers.front())},
          {"replicas", servers},
          {"partitions", partitions},
          {"hot_stripe", hot_stripe},
          {"parent_id", shard.parent_id != ShardId::kNone ? Json(shard.parent_id) : Json()}};
}

bool is_listed_shard(const DatabaseRoute& route, const ShardInfo& shard) {
  return shard.state != ShardState::kAborted && shard.end_lsn >= route.retention_lsn;
}

Json describe_stored_bytes(const ShardStatus& status) {
  const bool is_known = status.stored_bytes != 0 || status.manifest.object_name.empty();
  return is_known ? Json(status.stored_bytes) : Json();
}

Result<StripeHash> parse_stripe_hash(std::string_view text) {
  if (const auto hash = parse_number<StripeHash>(text, 16)) return *hash;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is not a hexadecimal number from 0 to ffffffff", quote_text(text));
}

Json describe_validation(const Validation& validation, std::string_view database_name) {
  const Status status = check_readable(validation, database_name);
  return {{"state", to_string(validation.state)},
          {"first_readable_lsn", status ? Json(to_string(validation.first_readable_lsn)) : Json()},
          {"error", status ? Json() : Json(status.error().message)}};
}

Json describe_branch(const DatabaseRoute& route) {
  if (route.parent_id == DatabaseId::kNone) return nullptr;
  return {{"parent_id", route.parent_id}, {"lsn", to_string(route.branch_lsn)}};
}

// The commit LSN and the map come from the log, which can be ahead of the controller.
Task<Result<Json>> describe_database(Database& database) {
  CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database.get_log_status());
  // A division since the route was fetched would leave its shard without a server.
  if (!log.map.logical_shards->empty()) {
    co_await database.get_route_cache().confirm_route(kNoDeadline);
  }
  DatabaseRoute route = database.get_route();
  route.map = log.map;
  const Lsn consistent_lsn = log.cursor.consistent_lsn;
  Json shards = Json::array();
  const ShardMap logical_map = log.map.get_logical_map();
  for (const ShardInfo& shard : logical_map.shards) {
    if (is_listed_shard(route, shard)) shards.push_back(describe_shard(route, shard));
  }
  Json document{
      {"name", route.name},
      {"id", route.database_id},
      {"branch", describe_branch(route)},
      {"commit_lsn", to_string(log.commit_position.lsn)},
      {"retention_lsn", to_string(route.retention_lsn)},
      {"consistent_lsn", consistent_lsn == kMaxLsn ? Json() : Json(to_string(consistent_lsn))},
      {"postgres_version", log.cursor.major_version == 0 ? Json() : Json(log.cursor.major_version)},
      {"is_importing", log.import_lsn != Lsn{}},
      {"validation", describe_validation(route.validation, route.name)},
      {"stripe_size", log.map.stripe_size_pages},
      {"map_version", log.map.version},
      {"log",
       {{"leader", route.log.leader_name},
        {"epoch", route.log.epoch},
        {"members", list_member_names(log.voters)},
        {"leaving_members", list_member_names(route.log.leaving_members)}}},
      {"shards", shards}};
  document.update(describe_idle_latencies());
  co_return document;
}

// The log's status needs a majority, which a slow log may not reach in time.
Task<Result<Json>> describe_active_database(RpcEndpoint& endpoint, Database& database) {
  Result<Json> document = co_await describe_database(database);
  const Json latencies = co_await describe_latencies(endpoint, database.get_route());
  if (document) {
    document->update(latencies);
  } else if (const Json& slowdown = latencies["writer_slowdown"]; !slowdown.is_null()) {
    document.error().message +=
        "; the writer is slowed: " + slowdown["description"].get<std::string>();
  }
  co_return document;
}

Task<Json> describe_replicas(AdminSession session, DatabaseRoute route) {
  std::vector<Future<Result<ShardStatus>>> statuses;
  for (const ShardPlacement& placement : route.shards) {
    for (const WorkerLocation& replica : placement.replicas) {
      statuses.push_back(session.endpoint.call(
          replica.address, GetShardStatusRequest{route.database_id, placement.shard_id},
          kStatusTimeout));
    }
  }
  Json rows = Json::array();
  for (const ShardPlacement& placement : route.shards) {
    for (const WorkerLocation& replica : placement.replicas) {
      const Result<ShardStatus> status = co_await statuses[rows.size()];
      rows.push_back(describe_replica(route.map.get_shard(placement.shard_id), replica, status));
    }
  }
  co_return Json{{"replicas", rows}};
}

Task<Result<Json>> delete_database(AdminSession session, Database& database, bool is_forced) {
  const DatabaseRoute route = database.get_route();
  Result<std::optional<Lsn>> idle_lsn;
  if (!is_forced) {
    idle_lsn = co_await find_idle_lsn(session, database);
    if (!idle_lsn) {
      co_return wrap_error(
          idle_lsn.error(),
          "cannot check database {} for a live writer, so only a forced deletion is possible: {}",
          quote_text(route.name), idle_lsn.error().message);
    }
    if (!*idle_lsn) {
      co_return make_error(ErrorCode::kConflict,
                           "database {} has a live writer; stop it, or force the deletion",
                           quote_text(route.name));
    }
  }
  Client& client = session.client;
  if (is_forced) {
    CO_RETURN_IF_ERROR(co_await client.call_controller(DeleteDatabaseRequest{route.database_id}));
  } else {
    CO_RETURN_IF_ERROR(
        co_await client.call_controller(DeleteIdleDatabaseRequest{route.database_id, **idle_lsn}));
  }
  co_return Json{{"name", route.name}, {"id", route.database_id}};
}

Task<Result<Json>> create_branch(AdminSession session, Database& parent, HistoryTarget target,
                                 CreateBranchRequest request) {
  request.parent_id = parent.get_route().database_id;
  request.lsn = target.lsn;
  if (target.time) {
    CO_ASSIGN_OR_RETURN(const auto point, co_await resolve_restore_point(session, parent, target));
    request.lsn = point.lsn;
  }
  CO_ASSIGN_OR_RETURN(const auto branch, co_await session.client.create_branch(request));
  co_return co_await describe_database(*branch);
}

Task<Result<Json>> lease_lsn(AdminSession session, LeaseLsnRequest request) {
  CO_RETURN_IF_ERROR(co_await session.client.call_controller(request));
  co_return Json{{"lsn", to_string(request.lsn)}, {"duration_seconds", request.duration_seconds}};
}

Task<Result<Json>> split_shard(AdminSession session, SplitShardRequest request) {
  const auto send_request = [&](const auto& message) {
    return session.client.split_shard(message);
  };
  CO_ASSIGN_OR_RETURN(const auto split,
                      co_await request_map_change(session.client, request, send_request));
  Json children = Json::array();
  for (const ShardId child_id : {split.left_id, split.right_id}) {
    children.push_back(
        describe_shard(split.route, split.route.map.get_logical_map().get_shard(child_id)));
  }
  co_return Json{{"cutover_lsn", to_string(split.cutover_lsn)},
                 {"parent_id", request.shard_id},
                 {"children", children}};
}

Task<Result<Json>> merge_shards(AdminSession session, MergeShardsRequest request) {
  request.request_token = session.runtime.get_random();
  const auto send_request = [&](const auto& message) {
    return session.client.call_controller(message, kMaxShardOperationTime);
  };
  CO_ASSIGN_OR_RETURN(const auto merge,
                      co_await request_map_change(session.client, request, send_request));
  co_return Json{{"cutover_lsn", to_string(merge.shard.start_lsn)},
                 {"parent_ids", {request.shard_id, request.adjacent_id}},
                 {"shard", describe_shard(merge.route, merge.shard)}};
}

namespace {

// Returns the migrations that remain until the shard's primary is on target_name.
Result<std::vector<MigrateShardRequest>> list_migrations(const DatabaseRoute& route,
                                                         ShardId shard_id,
                                                         const std::string& target_name) {
  const ShardInfo shard = route.map.get_logical_map().get_shard(shard_id);
  // An active partition takes the others of its shard along. A sealed one migrates alone.
  std::vector<MigrateShardRequest> requests;
  for (const ShardPlacement& placement : route.shards) {
    const ShardInfo& partition = route.map.get_shard(placement.shard_id);
    if (partition.get_logical_id() == shard_id && partition.state == shard.state &&
        (shard.state != ShardState::kActive || partition.range.first == shard.range.first)) {
      requests.push_back(
          {route.database_id, partition.id, placement.replicas.front().node_name, target_name});
    }
  }
  if (requests.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "database {} has no placed shard_id={}",
                      quote_text(route.name), shard_id);
  }
  std::erase_if(requests,
                [&](const auto& request) { return request.source_node_name == target_name; });
  return requests;
}

// The controller first completes a running migration, which can give the shard another source.
Task<Result<DatabaseRoute>> request_migration(Client& client, std::string name,
                                              MigrateShardRequest request) {
  Result<DatabaseRoute> result = co_await client.call_controller(request, kMaxShardOperationTime);
  if (request.target_node_name.empty() || (!result && result.error().code != ErrorCode::kConflict))
    co_return result;
  CO_ASSIGN_OR_RETURN(const DatabaseRoute route, co_await client.call_controller(GetRouteRequest{
                                                     std::move(name), request.database_id}));
  const ShardPlacement* placement = route.find_placement(request.shard_id);
  if (placement == nullptr) co_return result;
  const std::string& primary_name = placement->replicas.front().node_name;
  if (primary_name == request.source_node_name || primary_name == request.target_node_name)
    co_return result;
  request.source_node_name = primary_name;
  co_return co_await client.call_controller(std::move(request), kMaxShardOperationTime);
}

}  // namespace

Task<Result<Json>> migrate_shard(AdminSession session, DatabaseRoute route, ShardId shard_id,
                                 std::string target_name) {
  CO_ASSIGN_OR_RETURN(const auto requests, list_migrations(route, shard_id, target_name));
  for (const MigrateShardRequest& request : requests) {
    CO_ASSIGN_OR_RETURN(route, co_await request_migration(session.client, route.name, request));
  }
  co_return describe_shard(route, route.map.get_logical_map().get_shard(shard_id));
}

}  // namespace pagestore
