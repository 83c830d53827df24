// cluster status-page.
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "node/local_cluster.h"
#include "protocol/admin_messages.h"
#include "security/authority.h"

namespace pagestore {
namespace {

constexpr std::chrono::hours kTokenLifetime{24};

Result<std::string> add_token(std::string url, const std::string& cluster_directory) {
  ASSIGN_OR_RETURN(const LocalClusterStatus status, LocalCluster(cluster_directory).get_status());
  if (status.authority_directory.empty()) return url;
  const Identity identity{.subject = "status-page", .scopes = {Scope::kMonitor}};
  ASSIGN_OR_RETURN(const std::string token,
                   Authority(status.authority_directory).issue_token(identity, kTokenLifetime));
  return url + "#token=" + token;
}

class StatusPageCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& /*arguments*/) override {}

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    const GlobalOptions& options = context.options;
    // Any controller that answers is suitable, because a standby redirects.
    CO_ASSIGN_OR_RETURN(const auto controller,
                        co_await context.client.call_controller(GetControllerStatusRequest{}));
    const bool is_local =
        options.controller_addresses.empty() && !options.cluster_directory.empty();
    const bool uses_tls = !is_local && !find_credential_sources(options).ca_file.empty();
    std::string url = fmt::format("http{}://{}/", uses_tls ? "s" : "", controller.http_address);
    if (is_local) {
      CO_ASSIGN_OR_RETURN(url, add_token(std::move(url), options.cluster_directory));
    }
    context.options.print_result({{"url", url}}, url);
    co_return {};
  }
};

const CommandRegistration<StatusPageCommand> kStatusPageRegistration(
    "cluster status-page",
    "Print a link to the status page; for a local cluster, with a token that lasts a day");

}  // namespace
}  // namespace pagestore
