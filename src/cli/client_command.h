// Commands that talk to a cluster.
#pragma once

#include "admin/admin_session.h"
#include "cli/command.h"
#include "security/credentials.h"

namespace pagestore {

class SystemRuntime;

struct ClientContext : AdminSession {
  const GlobalOptions& options;
  SystemRuntime& system_runtime;  // The same object as runtime.
};

// Runs a coroutine on an event loop with a Client for the cluster that the global options name.
class ClientCommand : public Command {
 public:
  // Requires --cluster or --controller.
  Status check_usage(const GlobalOptions& options) override;
  Status run(const GlobalOptions& options) override;

 protected:
  virtual Task<Status> run_with_client(ClientContext& context) = 0;
};

// Returns the seeds for --controller or --cluster; kInvalidArgument if neither is given.
Result<ClientOptions> make_client_options(const GlobalOptions& options);

// Takes each credential from the options, the environment or the local cluster, in this order.
[[nodiscard]] ClientCredentialSources find_credential_sources(const GlobalOptions& options);

// Returns the credentials of --credentials, or those of the local cluster of etcd_endpoints.
Result<CredentialsPtr> load_node_credentials(const GlobalOptions& options,
                                             const std::vector<std::string>& etcd_endpoints);

}  // namespace pagestore
