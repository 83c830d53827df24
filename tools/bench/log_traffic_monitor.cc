#include "tools/bench/log_traffic_monitor.h"

#include "tools/bench/blocking_client.h"

namespace pagestore::bench {
namespace {

constexpr Duration kRequestTimeout = 500ms;

Task<Result<LogTrafficByServer>> call_servers(RpcEndpoint& endpoint,
                                              std::vector<LogMember> servers) {
  std::map<std::string, Future<Result<GetLogTrafficRequest::Response>>> responses;
  for (const LogMember& server : servers) {
    responses.emplace(
        server.location.node_name,
        endpoint.call(server.location.address, GetLogTrafficRequest{}, kRequestTimeout));
  }
  LogTrafficByServer traffic;
  for (auto& [name, future] : responses) {
    if (const auto response = co_await future) traffic[name] = *response;
  }
  co_return traffic;
}

Result<LogTrafficByServer> fetch_traffic(const ClusterAccess& cluster,
                                         const std::vector<LogMember>& servers) {
  ASSIGN_OR_RETURN(CredentialsPtr credentials,
                   Credentials::load_client(cluster.credential_sources));
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(std::move(credentials)));
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(*runtime);
  return runtime->run_task(call_servers(*endpoint, servers));
}

}  // namespace

void LogTrafficMonitor::add_sample(const ClusterAccess& cluster) {
  samples_.push_back(fetch_traffic(cluster, servers_).value_or(LogTrafficByServer()));
}

LogTrafficByServer LogTrafficMonitor::get_increases() const {
  LogTrafficByServer increases;
  if (samples_.empty()) return increases;
  for (const auto& [name, first] : samples_.front()) {
    const auto entry = samples_.back().find(name);
    if (entry == samples_.back().end() || entry->second.incarnation != first.incarnation) continue;
    const GetLogTrafficRequest::Response& last = entry->second;
    increases[name] = {last.incarnation, last.replicated_bytes - first.replicated_bytes,
                       last.streamed_bytes - first.streamed_bytes,
                       last.archived_bytes - first.archived_bytes};
  }
  return increases;
}

}  // namespace pagestore::bench
