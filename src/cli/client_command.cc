#include "cli/client_command.h"

#include "base/environment.h"
#include "net/host_and_port.h"
#include "net/system_runtime.h"
#include "node/local_cluster.h"
#include "security/local_registry.h"

namespace pagestore {
namespace {

// Returns none if the options name a local cluster.
Result<std::vector<Address>> find_controller_addresses(const GlobalOptions& options) {
  std::vector<Address> addresses = options.controller_addresses;
  const std::string variable = get_environment_variable("PAGESTORE_CONTROLLER");
  if (addresses.empty() && options.cluster_directory.empty() && !variable.empty()) {
    if (const Status status = parse_argument(variable, addresses); !status)
      return wrap_error(status.error(), "PAGESTORE_CONTROLLER: {}", status.error().message);
  }
  for (const Address& address : addresses) RETURN_IF_ERROR(parse_address(address));
  return addresses;
}

}  // namespace

Result<ClientOptions> make_client_options(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto addresses, find_controller_addresses(options));
  if (!addresses.empty()) return ClientOptions{addresses};
  if (options.cluster_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--cluster DIR, PAGESTORE_CLUSTER or --controller HOST:PORT is required, or "
                      "PAGESTORE_CONTROLLER");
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

ClientCredentialSources find_credential_sources(const GlobalOptions& options) {
  ClientCredentialSources sources{options.ca_file, options.token_file};
  sources.add_defaults(ClientCredentialSources::locate_files(options.credentials_directory));
  sources = find_client_credentials(
      find_controller_addresses(options).value_or(std::vector<Address>()), std::move(sources));
  if (!options.controller_addresses.empty() || options.cluster_directory.empty()) return sources;
  if (const auto status = LocalCluster(options.cluster_directory).get_status()) {
    sources.add_defaults(ClientCredentialSources::locate_files(status->authority_directory));
  }
  return sources;
}

Result<CredentialsPtr> load_node_credentials(const GlobalOptions& options,
                                             const std::vector<std::string>& etcd_endpoints) {
  if (!options.credentials_directory.empty()) {
    return Credentials::load_node(options.credentials_directory);
  }
  const std::string authority_directory = find_local_authority(etcd_endpoints);
  if (authority_directory.empty()) return nullptr;
  return Credentials::load_node(authority_directory + "/" + kLocalNodeDirectoryName);
}

Status ClientCommand::check_usage(const GlobalOptions& options) {
  if (options.controller_addresses.empty() && !options.cluster_directory.empty()) return {};
  RETURN_IF_ERROR(make_client_options(options));
  return {};
}

Status ClientCommand::run(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(ClientOptions client_options, make_client_options(options));
  ASSIGN_OR_RETURN(CredentialsPtr credentials,
                   Credentials::load_client(find_credential_sources(options)));
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(std::move(credentials)));
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(*runtime);
  Client client(*runtime, *endpoint, std::move(client_options));
  ClientContext context{{*runtime, *endpoint, client}, options, *runtime};
  return runtime->run_task(run_with_client(context));
}

}  // namespace pagestore
