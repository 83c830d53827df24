#include "admin/activity_report.h"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <nlohmann/json.hpp>

#include "admin/controller_directory.h"
#include "admin/database_operations.h"
#include "admin/latency_report.h"
#include "sharding/logical_shard.h"

namespace pagestore {
namespace {

constexpr Duration kStatusTimeout = 1s;

struct DatabaseProgress {
  std::optional<LogStatus> log;                   // Absent if the leader has not answered.
  std::map<ShardId, Result<ShardStatus>> shards;  // The result of the request to each primary.
};

// The log is asked first, so the time between the two requests cannot appear as lag.
Task<DatabaseProgress> measure_progress(RpcEndpoint& endpoint, const DatabaseRoute& route) {
  DatabaseProgress progress;
  if (const LogMember* leader = route.find_log_leader()) {
    Result<LogStatus> log = co_await endpoint.call(
        leader->location.address, GetLogStatusRequest{route.database_id}, kStatusTimeout);
    if (log) progress.log = std::move(*log);
  }
  std::vector<std::pair<ShardId, Future<Result<ShardStatus>>>> calls;
  calls.reserve(route.shards.size());
  for (const ShardPlacement& shard : route.shards) {
    calls.emplace_back(
        shard.shard_id,
        endpoint.call(shard.replicas.front().address,
                      GetShardStatusRequest{route.database_id, shard.shard_id}, kStatusTimeout));
  }
  for (auto& [shard_id, call] : calls) progress.shards.emplace(shard_id, co_await call);
  co_return progress;
}

Json describe_lag(const LogStatus& log, ShardId shard_id, const ShardStatus& status) {
  const ShardInfo* shard = log.map.find_shard(shard_id);
  if (shard == nullptr) return nullptr;
  const Lsn end_lsn = std::min(log.commit_position.lsn, shard->end_lsn);
  return end_lsn - std::min(end_lsn, status.position.lsn);
}

Json describe_shard_activity(const DatabaseActivity& database, const DatabaseProgress& progress,
                             const ShardInfo& shard) {
  ShardActivity total;
  Json is_reachable;
  Json lag_bytes = 0;
  Json stored_bytes = 0;
  for (const ShardInfo* partition : list_last_partitions(database.route.map, shard)) {
    for (const ShardActivity& activity : database.shards) {
      if (activity.shard_id != partition->id) continue;
      total.reads_per_second += activity.reads_per_second;
      total.ingested_bytes_per_second += activity.ingested_bytes_per_second;
    }
    const auto measured = progress.shards.find(partition->id);
    const bool is_measured = measured != progress.shards.end();
    const ShardStatus* status = is_measured && measured->second ? &*measured->second : nullptr;
    if (is_measured && is_reachable != Json(false)) is_reachable = status != nullptr;
    const Json lag = status != nullptr && progress.log
                         ? describe_lag(*progress.log, partition->id, *status)
                         : Json();
    lag_bytes = lag.is_null() || lag_bytes.is_null() ? Json() : std::max(lag, lag_bytes);
    const Json size = status != nullptr ? describe_stored_bytes(*status) : Json();
    stored_bytes = size.is_null() || stored_bytes.is_null()
                       ? Json()
                       : Json(size.get<uint64_t>() + stored_bytes.get<uint64_t>());
  }
  Json document = describe_shard(database.route, shard);
  document["reads_per_second"] = total.reads_per_second;
  document["ingested_bytes_per_second"] = total.ingested_bytes_per_second;
  document["is_reachable"] = is_reachable;
  document["lag_bytes"] = lag_bytes;
  document["stored_bytes"] = stored_bytes;
  return document;
}

Json describe_split(const SplitActivity& split) {
  const auto left_id = static_cast<uint32_t>(split.left_id);
  const char* outcome = split.cutover_lsn ? "committed" : "aborted";
  return {{"database", split.database_name},
          {"parent_id", split.parent_id},
          {"child_ids", {left_id, left_id + 1}},
          {"state", split.is_running ? "running" : outcome},
          {"cutover_lsn", split.cutover_lsn ? Json(to_string(*split.cutover_lsn)) : Json()},
          {"unix_time_ms", split.unix_time_ms}};
}

Json describe_controller(const ControllerState& controller) {
  const bool is_up = controller.status && controller.status->node_name == controller.name;
  return {{"name", controller.name},
          {"address", controller.address},
          {"http_address", is_up ? Json(controller.status->http_address) : Json()},
          {"is_up", is_up},
          {"is_active", is_up && controller.status->is_active}};
}

}  // namespace

Task<Result<Json>> describe_cluster(AdminSession session, MetadataStore& store) {
  CO_ASSIGN_OR_RETURN(const ClusterActivity cluster,
                      co_await session.client.call_controller(GetClusterActivityRequest{}));
  CO_ASSIGN_OR_RETURN(const auto controllers, co_await list_controllers(store, session.endpoint));
  const std::optional<uint64_t>& unavailable_count = *cluster.unavailable_database_count;
  Json document{
      {"database_count", cluster.database_count},
      {"unavailable_database_count", unavailable_count ? Json(*unavailable_count) : Json()},
      {"shard_count", cluster.shard_count},
      {"controllers", Json::array()},
      {"shard_servers", Json::array()},
      {"capacity", Json::array()},
      {"splits", Json::array()}};
  for (const RoleCapacity& capacity : *cluster.capacities) {
    document["capacity"].push_back(
        {{"role", capacity.role},
         {"utilization_percent", capacity.utilization_percent},
         {"utilization_after_zone_loss_percent", capacity.utilization_after_zone_loss_percent},
         {"lacks_capacity_for_zone_loss", capacity.lacks_capacity_for_zone_loss}});
  }
  for (const ControllerState& controller : controllers) {
    document["controllers"].push_back(describe_controller(controller));
  }
  for (const ServerActivity& server : cluster.servers) {
    document["shard_servers"].push_back(
        {{"name", server.name},
         {"load_percent", server.load_percent},
         {"reads_per_second", server.reads_per_second},
         {"ingested_bytes_per_second", server.ingested_bytes_per_second}});
  }
  for (const SplitActivity& split : cluster.splits)
    document["splits"].push_back(describe_split(split));
  CO_ASSIGN_OR_RETURN(const Json slowed_writers, co_await describe_slowed_writers(session));
  document.update(slowed_writers);
  co_return document;
}

Task<Result<std::optional<std::string>>> fetch_database_name(Client& client, DatabaseId id) {
  const auto found =
      co_await client.call_controller(ListDatabaseActivityRequest{.database_id = id});
  if (found) co_return found->front().route.name;
  if (found.error().code == ErrorCode::kNotFound) co_return std::nullopt;
  co_return Failure(found.error());
}

Task<Json> describe_activity(AdminSession session, DatabaseActivity activity, bool measures_idle) {
  const DatabaseRoute& route = activity.route;
  DatabaseProgress progress;
  const bool is_measured = measures_idle || activity.lacks_servers || !activity.shards.empty();
  if (is_measured) progress = co_await measure_progress(session.endpoint, route);
  Json shards = Json::array();
  const ShardMap logical_map = route.map.get_logical_map();
  for (const ShardInfo& shard : logical_map.shards) {
    if (is_listed_shard(route, shard))
      shards.push_back(describe_shard_activity(activity, progress, shard));
  }
  Json document{
      {"name", route.name},
      {"has_utf8_name", boost::locale::conv::utf_to_utf<char>(route.name) == route.name},
      {"id", route.database_id},
      {"is_log_reachable", is_measured ? Json(progress.log.has_value()) : Json()},
      {"commit_lsn", progress.log ? Json(to_string(progress.log->commit_position.lsn)) : Json()},
      {"retention_lsn", to_string(route.retention_lsn)},
      {"log_leader", route.log.leader_name},
      {"branch", describe_branch(route)},
      {"shards", shards}};
  // A database whose writer is stalled looks idle to the controller.
  document.update(co_await describe_latencies(session.endpoint, route));
  co_return document;
}

}  // namespace pagestore
