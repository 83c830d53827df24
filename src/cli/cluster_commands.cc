// cluster up, down, status and start-node.
#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/absolute_path.h"
#include "cli/command.h"
#include "cli/text_table.h"
#include "node/local_cluster.h"
#include "object_store/store_location.h"

namespace pagestore {
namespace {

// Acts on the cluster, and prints its status afterwards.
class LocalClusterCommand : public Command {
 public:
  void declare_arguments(ArgumentList& /*arguments*/) override {}

  Status check_usage(const GlobalOptions& options) override {
    return options.require_cluster_directory();
  }

  Status run(const GlobalOptions& options) final {
    const LocalCluster cluster(options.cluster_directory);
    RETURN_IF_ERROR(change_cluster(cluster));
    ASSIGN_OR_RETURN(const LocalClusterStatus status, cluster.get_status());
    Json nodes = Json::array();
    for (const LocalNodeStatus& node : status.nodes) {
      nodes.push_back({{"name", node.name},
                       {"role", node.role},
                       {"pid", node.pid != 0 ? Json(node.pid) : Json()},
                       {"address", node.address},
                       {"data_directory", node.data_directory},
                       {"metrics_url", node.metrics_url},
                       {"log_file", node.log_file}});
    }
    options.print_result({{"nodes", nodes}, {"object_store", status.object_store_location}},
                         format_table(nodes, {"name", "role", "pid", "address", "metrics_url"}));
    return {};
  }

 protected:
  virtual Status change_cluster(const LocalCluster& /*cluster*/) { return {}; }
};

class UpCommand final : public LocalClusterCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_option("--log-servers", "N", options_.log_server_count, "At least 3 (default 3)");
    arguments.add_option("--shard-servers", "N", options_.shard_server_count,
                         "Default 4, or 2 below 8 cores");
    arguments.add_option("--controllers", "N", options_.controller_count,
                         "Default 2, or 1 below 16 cores");
    arguments.add_option("--etcd-members", "N", options_.etcd_member_count, "1 or 3 (default 1)");
    arguments.add_option("--workers", "N", options_.worker_count,
                         "Threads of each shard server (default 2 to 8, or 1 below 16 cores)");
    arguments.add_option("--log-workers", "N", options_.log_worker_count,
                         "Threads of each log server (default 1)");
    arguments.add_option("--memory-mib", "N", options_.shard_server_memory_mib,
                         "Memory budget of each shard server");
    arguments.add_option("--object-store", "LOCATION", options_.object_store_location,
                         "/PATH, ./PATH or an S3 URL (default DIR/objects)");
    arguments.add_flag("--plaintext", is_plaintext_, "Use neither TLS nor tokens, from now on");
    arguments.add_flag("--tls", uses_tls_, "Undo --plaintext of an earlier start");
    for (auto& [role, settings] : settings_by_role_) {
      arguments.add_option("--" + role + "-config", "FILE", settings.config_path,
                           "Configuration file of `pagestore " + role + "`");
      arguments.add_option("--" + role + "-options", "KEY=VALUE,...", settings.overrides,
                           "Single keys of that file, which override it");
    }
  }

  // The cluster stores these settings, and no node could start with an invalid one.
  Status check_usage(const GlobalOptions& options) override {
    if (is_plaintext_ && uses_tls_) {
      return make_error(ErrorCode::kInvalidArgument, "--plaintext and --tls exclude each other");
    }
    if (const auto& location = options_.object_store_location) {
      RETURN_IF_ERROR(check_store_location(*location));
    }
    for (const auto& [role, settings] : settings_by_role_) {
      Status status = validate_settings(role, settings.config_path, settings.overrides);
      if (status) continue;
      status.error().message.insert(0, role + ": ");
      return status;
    }
    return LocalClusterCommand::check_usage(options);
  }

 private:
  struct RoleSettings {
    std::string config_path;
    std::vector<std::string> overrides;
  };

  Status change_cluster(const LocalCluster& cluster) override {
    for (const auto& [role, settings] : settings_by_role_) {
      if (!settings.config_path.empty()) {
        options_.arguments_by_role[role].push_back(
            "--config=" + make_absolute_path(settings.config_path).string());
      }
      for (const std::string& setting : settings.overrides) {
        options_.arguments_by_role[role].push_back("--" + setting);
      }
    }
    if (is_plaintext_ || uses_tls_) options_.uses_tls = uses_tls_;
    return cluster.start(options_);
  }

  LocalClusterOptions options_;
  bool is_plaintext_ = false;
  bool uses_tls_ = false;
  std::map<std::string, RoleSettings> settings_by_role_{
      {"controller", {}}, {"log-server", {}}, {"shard-server", {}}};
};

class DownCommand final : public LocalClusterCommand {
  Status change_cluster(const LocalCluster& cluster) override { return cluster.stop(); }
};

class StartNodeCommand final : public LocalClusterCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", name_, "A node of `cluster status`");
  }

 private:
  Status change_cluster(const LocalCluster& cluster) override { return cluster.start_node(name_); }

  std::string name_;
};

const CommandRegistration<UpCommand> kUpRegistration(
    "cluster up", "Start the nodes that are not running, creating the cluster if it is new");
const CommandRegistration<DownCommand> kDownRegistration("cluster down",
                                                         "Stop all nodes and keep the data");
const CommandRegistration<LocalClusterCommand> kStatusRegistration("cluster status",
                                                                   "List the nodes and their PIDs");
const CommandRegistration<StartNodeCommand> kStartNodeRegistration(
    "cluster start-node", "Start one stopped or killed node");

}  // namespace
}  // namespace pagestore
