#include "node/node_probe.h"

#include "protocol/admin_messages.h"
#include "protocol/node_messages.h"

namespace pagestore {

Task<Result<NodeProbe>> probe_node(RpcEndpoint& endpoint, NodeRole role, std::string name,
                                   std::vector<Address> worker_addresses, Duration timeout) {
  NodeProbe probe;
  for (const Address& address : worker_addresses) {
    std::string actual_name;
    if (role == NodeRole::kController) {
      CO_ASSIGN_OR_RETURN(const auto status,
                          co_await endpoint.call(address, GetControllerStatusRequest{}, timeout));
      actual_name = status.node_name;
      probe.is_active_controller = status.is_active;
    } else {
      CO_ASSIGN_OR_RETURN(
          const auto ping,
          co_await endpoint.call(address, PingRequest{.counts_recovering_logs = true}, timeout));
      // A degraded shard server still serves what it has cached.
      if (!ping.is_healthy && role == NodeRole::kLogServer) {
        co_return make_error(ErrorCode::kIoError, "the disk of {} is full or failing", name);
      }
      actual_name = ping.node_name;
      probe.incarnation = ping.incarnation;
      probe.recovering_log_count += ping.recovering_log_count;
    }
    if (actual_name != name) {
      co_return make_error(ErrorCode::kUnavailable, "{} belongs to {}, not {}", address,
                           actual_name, name);
    }
  }
  co_return probe;
}

}  // namespace pagestore
