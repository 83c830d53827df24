#include "cli/client_command.h"

#include "net/system_runtime.h"
#include "node/local_cluster.h"

namespace pagestore {

Result<ClientOptions> make_client_options(const GlobalOptions& options) {
  if (!options.controller_addresses.empty()) return ClientOptions{options.controller_addresses};
  if (options.cluster_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--cluster DIR, PAGESTORE_CLUSTER or --controller HOST:PORT is required");
  }
  ASSIGN_OR_RETURN(const LocalClusterStatus status,
                   LocalCluster(options.cluster_directory).get_status());
  if (std::ranges::all_of(status.nodes,
                          [](const LocalNodeStatus& node) { return node.pid == 0; })) {
    return make_error(ErrorCode::kUnavailable, "the cluster in {} is down; run `cluster up`",
                      options.cluster_directory);
  }
  return ClientOptions{status.get_seed_addresses()};
}

Status ClientCommand::check_usage(const GlobalOptions& options) {
  if (!options.controller_addresses.empty() || !options.cluster_directory.empty()) return {};
  return Failure(make_client_options(options).error());
}

Status ClientCommand::run(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(ClientOptions client_options, make_client_options(options));
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create());
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(*runtime);
  Client client(*runtime, *endpoint, std::move(client_options));
  ClientContext context{options, *runtime, *endpoint, client};
  return runtime->run_task(run_with_client(context));
}

}  // namespace pagestore
