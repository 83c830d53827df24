#include "admin/quarantine_report.h"

#include <nlohmann/json.hpp>
#include <set>

#include "metadata/records.h"
#include "protocol/status_messages.h"

namespace pagestore {
namespace {

constexpr Duration kListTimeout = 2s;

using ServerNamesByAddress = std::map<Address, std::string>;

Task<Result<ServerNamesByAddress>> list_workers(Client& client, const DatabaseRoute* route) {
  ServerNamesByAddress workers;
  if (route != nullptr) {
    for (const ShardPlacement& shard : route->shards) {
      for (const WorkerLocation& replica : shard.replicas)
        workers[replica.address] = replica.node_name;
    }
    co_return workers;
  }
  CO_ASSIGN_OR_RETURN(const auto servers, co_await client.call_controller(ListServersRequest{}));
  for (const ServerSummary& server : servers) {
    if (server.role != to_string(NodeRole::kShardServer) || server.is_lost) continue;
    for (const Address& address : server.worker_addresses) workers[address] = server.name;
  }
  co_return workers;
}

Json describe_entry(const QuarantineEntry& entry, const std::string& server_name) {
  return {{"database", entry.database_name},
          {"shard_id", entry.logical_id},
          {"server", server_name},
          {"keys", entry.keys},
          {"first_lsn", to_string(entry.first_lsn)},
          {"cause", entry.cause}};
}

}  // namespace

Task<Result<Json>> describe_quarantine(AdminSession session, const DatabaseRoute* route) {
  CO_ASSIGN_OR_RETURN(const auto workers, co_await list_workers(session.client, route));
  const ListQuarantineRequest request{route != nullptr ? route->database_id : DatabaseId::kNone};
  std::vector<std::pair<std::string, Future<Result<ListQuarantineRequest::Response>>>> calls;
  calls.reserve(workers.size());
  for (const auto& [address, server_name] : workers) {
    calls.emplace_back(server_name, session.endpoint.call(address, request, kListTimeout));
  }
  Json entries = Json::array();
  uint64_t entry_count = 0;
  std::set<std::string> unreachable_names;
  for (auto& [server_name, call] : calls) {
    const auto response = co_await call;
    if (!response) {
      unreachable_names.insert(server_name);
      continue;
    }
    entry_count += response->entry_count;
    for (const QuarantineEntry& entry : response->entries) {
      if (entries.size() < kMaxListedQuarantineCount)
        entries.push_back(describe_entry(entry, server_name));
    }
  }
  co_return Json{{"entry_count", entry_count},
                 {"entries", entries},
                 {"unreachable_servers", unreachable_names}};
}

}  // namespace pagestore
