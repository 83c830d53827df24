// metadata recover.
#include <csignal>
#include <filesystem>
#include <future>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/print_text.h"
#include "cli/text_table.h"
#include "metadata/etcd_store.h"
#include "metadata/records.h"
#include "net/system_runtime.h"
#include "node/detached_process.h"
#include "node/local_credentials.h"
#include "recovery/metadata_recovery.h"

namespace pagestore {
namespace {

// As long as LocalCluster::start waits for the nodes.
constexpr Duration kLocalTimeout = 90s;

void print_report(const GlobalOptions& options, const recovery::RecoveryReport& report) {
  Json databases = Json::array();
  for (const recovery::RecoveredDatabase& database : report.databases) {
    databases.push_back({{"name", database.name},
                         {"id", static_cast<uint64_t>(database.database_id)},
                         {"shard_count", database.shard_count},
                         {"log_copy_count", database.log_copy_count},
                         {"warning", database.warning}});
  }
  options.print_result(
      {{"generation", report.generation}, {"databases", databases}},
      fmt::format(
          "recovered database_count={} in generation={}\n{}", databases.size(), report.generation,
          format_table(databases, {"name", "id", "shard_count", "log_copy_count", "warning"})));
}

// Without the data of a majority, the remaining members can never answer. Their directories are
// renamed, so that all members start empty.
Status retire_etcd_without_quorum(const std::string& directory) {
  ASSIGN_OR_RETURN(const auto layout, ClusterLayout::load(std::filesystem::absolute(directory)));
  std::vector<std::string> paths;
  std::error_code error;
  for (const LocalNode& node : layout.nodes) {
    const std::string path = layout.get_data_directory(node);
    if (node.role != kEtcdRole) continue;
    if (std::filesystem::exists(path + "/member/wal", error) || error) paths.push_back(path);
  }
  if (paths.empty() || 2 * paths.size() > layout.list_addresses(kEtcdRole).size()) return {};
  RETURN_IF_ERROR(LocalCluster(directory).stop());
  for (const std::string& path : paths) {
    const std::string new_path = fmt::format("{}.retired-{}", path, std::time(nullptr));
    std::filesystem::rename(path, new_path, error);
    if (error)
      return make_error(ErrorCode::kIoError, "cannot rename {} to {}: {}", path, new_path,
                        error.message());
  }
  return {};
}

void kill_controllers(const std::string& directory) {
  const auto layout = ClusterLayout::load(std::filesystem::absolute(directory));
  if (!layout) return;
  for (const LocalNode& node : layout->nodes) {
    const auto process = DetachedProcess::find_running(layout->get_pid_path(node));
    if (process && node.role == to_string(NodeRole::kController)) process->send_signal(SIGKILL);
  }
}

class RecoverCommand final : public Command {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_option("--etcd", "HOST:PORT,...", etcd_endpoints_,
                         "The etcd to fill; with --cluster, that of the local cluster");
    arguments.add_option("--object-store", "LOCATION", object_store_location_,
                         "As given to the nodes");
    arguments.add_option("--lost", "NAME,...", options_.lost_node_names,
                         "Log servers whose disks are gone for good");
    arguments.add_option("--abandon", "ID,...", abandoned_ids_,
                         "Databases that cannot be recovered; their logs are dropped");
    arguments.add_flag("--force", options_.replaces_current_etcd,
                       "Replace an etcd that is not behind the backup");
    arguments.add_duration("--timeout", options_.timeout, "How long to wait for the log servers");
  }

  Status check_usage(const GlobalOptions& options) override {
    for (const std::string& id : abandoned_ids_) {
      RETURN_IF_ERROR(parse_argument(id, options_.abandoned_database_ids.emplace_back()));
    }
    if (etcd_endpoints_.empty() == object_store_location_.empty() &&
        (!etcd_endpoints_.empty() || !options.cluster_directory.empty())) {
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "give both --etcd and --object-store, or neither and --cluster DIR");
  }

  Status run(const GlobalOptions& options) override {
    ASSIGN_OR_RETURN(credentials_, load_node_credentials(options, etcd_endpoints_));
    ASSIGN_OR_RETURN(const auto report, etcd_endpoints_.empty()
                                            ? recover_local_cluster(options.cluster_directory)
                                            : recover_remote_cluster());
    print_report(options, report);
    return {};
  }

 private:
  // Runs begin_recovery or finish_recovery.
  template <typename T>
  T run_step(Task<T> (*step)(Runtime&, MetadataStore&, ObjectStore&,
                             recovery::RecoveryOptions)) const {
    ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(credentials_));
    ASSIGN_OR_RETURN(const auto store, open_etcd_store(*runtime, etcd_endpoints_));
    ASSIGN_OR_RETURN(const auto object_store, open_object_store(*runtime, object_store_location_));
    return runtime->run_task(step(*runtime, *store, *object_store, options_));
  }

  [[nodiscard]] Result<recovery::RecoveryReport> recover_remote_cluster() const {
    RETURN_IF_ERROR(run_step(recovery::begin_recovery));
    print_text(stderr, "etcd is ready; start every node that is not running\n");
    return run_step(recovery::finish_recovery);
  }

  Status start_local_etcd(const std::string& directory) {
    ASSIGN_OR_RETURN(ClusterLayout layout,
                     ClusterLayout::load(std::filesystem::absolute(directory)));
    for (const LocalNode& node : layout.nodes) {
      if (node.role == kEtcdRole) RETURN_IF_ERROR(LocalCluster(directory).start_node(node.name));
    }
    // A start can change the ports.
    ASSIGN_OR_RETURN(layout, ClusterLayout::load(layout.directory));
    ASSIGN_OR_RETURN(credentials_, load_local_credentials(layout));
    etcd_endpoints_ = layout.list_addresses(kEtcdRole);
    object_store_location_ = layout.get_object_store_location();
    return {};
  }

  Result<recovery::RecoveryReport> recover_local_cluster(const std::string& directory) {
    const LocalCluster cluster(directory);
    options_.timeout = std::min(options_.timeout, kLocalTimeout);
    RETURN_IF_ERROR(retire_etcd_without_quorum(directory));
    RETURN_IF_ERROR(start_local_etcd(directory));
    RETURN_IF_ERROR(run_step(recovery::begin_recovery));
    RETURN_IF_ERROR(cluster.stop());
    RETURN_IF_ERROR(start_local_etcd(directory));
    // The nodes become ready only after the recovery has finished.
    std::future<Status> start = std::async(std::launch::async, [&] { return cluster.start(); });
    Result<recovery::RecoveryReport> report = run_step(recovery::finish_recovery);
    if (!report && report.error().code != ErrorCode::kTimeout) {
      // The start fails as soon as one of its nodes exits, and then kills the others.
      while (start.wait_for(100ms) != std::future_status::ready) kill_controllers(directory);
      return report;
    }
    RETURN_IF_ERROR(start.get());
    return report;
  }

  std::vector<std::string> etcd_endpoints_;
  std::string object_store_location_;
  CredentialsPtr credentials_;  // Of a node.
  std::vector<std::string> abandoned_ids_;
  recovery::RecoveryOptions options_;
};

const CommandRegistration<RecoverCommand> kRecoverRegistration(
    "metadata recover", "Rebuild a lost or outdated etcd from the object store and the journals");

}  // namespace
}  // namespace pagestore
