// cluster status-page.
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "node/local_cluster.h"
#include "protocol/admin_messages.h"
#include "security/authority.h"

namespace pagestore {
namespace {

constexpr std::chrono::hours kTokenLifetime{24};

class StatusPageCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& /*arguments*/) override {}

  Status check_usage(const GlobalOptions& options) override {
    return options.require_cluster_directory();
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    CO_ASSIGN_OR_RETURN(const LocalClusterStatus status,
                        LocalCluster(context.options.cluster_directory).get_status());
    // Any controller that answers is suitable, because a standby redirects.
    CO_ASSIGN_OR_RETURN(const auto controller,
                        co_await context.client.call_controller(GetControllerStatusRequest{}));
    std::string url = fmt::format("http://{}/", controller.http_address);
    if (!status.authority_directory.empty()) {
      const Identity identity{.subject = "status-page", .scopes = {Scope::kMonitor}};
      CO_ASSIGN_OR_RETURN(
          const std::string token,
          Authority(status.authority_directory).issue_token(identity, kTokenLifetime));
      url += "#token=" + token;
    }
    context.options.print_result({{"url", url}}, url);
    co_return {};
  }
};

const CommandRegistration<StatusPageCommand> kStatusPageRegistration(
    "cluster status-page", "Print a link to the status page, with a token that lasts a day");

}  // namespace
}  // namespace pagestore
