// cluster status-page.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "node/local_cluster.h"
#include "security/authority.h"

namespace pagestore {
namespace {

constexpr std::chrono::hours kTokenLifetime{24};

class StatusPageCommand final : public Command {
 public:
  void declare_arguments(ArgumentList& /*arguments*/) override {}

  Status check_usage(const GlobalOptions& options) override {
    return options.require_cluster_directory();
  }

  Status run(const GlobalOptions& options) override {
    ASSIGN_OR_RETURN(const LocalClusterStatus status,
                     LocalCluster(options.cluster_directory).get_status());
    const auto controller = std::ranges::find_if(status.nodes, [](const LocalNodeStatus& node) {
      return node.role == "controller" && node.pid != 0;
    });
    if (controller == status.nodes.end()) {
      return make_error(ErrorCode::kUnavailable, "no controller is running; run `cluster up`");
    }
    std::string url = controller->metrics_url.substr(0, controller->metrics_url.rfind('/') + 1);
    if (!status.authority_directory.empty()) {
      const Identity identity{.subject = "status-page", .scopes = {Scope::kMonitor}};
      ASSIGN_OR_RETURN(const std::string token,
                       Authority(status.authority_directory).issue_token(identity, kTokenLifetime));
      url += "#token=" + token;
    }
    options.print_result({{"url", url}}, url);
    return {};
  }
};

const CommandRegistration<StatusPageCommand> kStatusPageRegistration(
    "cluster status-page", "Print a link to the status page, with a token that lasts a day");

}  // namespace
}  // namespace pagestore
