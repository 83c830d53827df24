#include "admin/server_operations.h"

#include <nlohmann/json.hpp>

#include "metadata/records.h"
#include "protocol/version_messages.h"

namespace pagestore {

uint64_t count_movable_replicas(const ServerSummary& server,
                                const std::vector<ServerSummary>& all) {
  const size_t target_count = std::ranges::count_if(all, [&](const ServerSummary& other) {
    return other.role == server.role && !other.is_draining && !other.is_lost;
  });
  const bool lacks_target =
      server.role == to_string(NodeRole::kLogServer) && target_count < kLogMemberCount;
  return lacks_target ? server.leader_count : server.replica_count;
}

Json describe_server(const ServerSummary& server, const std::vector<ServerSummary>& all) {
  return {{"name", server.name},
          {"role", server.role},
          {"zone", server.zone},
          {"address", server.address},
          {"worker_count", server.worker_count},
          {"incarnation", server.incarnation},
          {"version", server.version},
          {"is_up", server.is_up},
          {"is_draining", server.is_draining},
          {"is_lost", server.is_lost},
          {"replica_count", server.replica_count},
          {"leader_count", server.leader_count},
          {"pending_move_count", server.is_draining ? count_movable_replicas(server, all) : 0}};
}

Task<Result<Json>> list_servers(AdminSession session) {
  CO_ASSIGN_OR_RETURN(const auto summaries,
                      co_await session.client.call_controller(ListServersRequest{}));
  Json servers = Json::array();
  for (const ServerSummary& server : summaries)
    servers.push_back(describe_server(server, summaries));
  CO_ASSIGN_OR_RETURN(const ClusterVersions versions,
                      co_await session.client.call_controller(GetVersionsRequest{}));
  Json controllers = Json::array();
  for (const auto& [name, version] : versions.controllers) {
    controllers.push_back({{"name", name}, {"version", version}});
  }
  co_return Json{{"nodes", servers},
                 {"controllers", controllers},
                 {"active_version", versions.active_version}};
}

}  // namespace pagestore
