#include "node/local_cluster.h"

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "base/absolute_path.h"
#include "base/quote.h"
#include "metadata/records.h"
#include "node/cluster_starter.h"
#include "node/detached_process.h"
#include "node/directory_lock.h"
#include "node/local_credentials.h"

namespace pagestore {
namespace {

constexpr Duration kLockTimeout = 120s;
constexpr Duration kExitTimeout = 10s;

Status stop_nodes(const ClusterLayout& layout) {
  std::vector<DetachedProcess> processes;
  for (const LocalNode& node : layout.nodes) {
    std::optional<DetachedProcess> process =
        DetachedProcess::find_running(layout.get_pid_path(node));
    if (!process) continue;
    // On SIGTERM an etcd leader waits for seconds to hand over to members that are also stopping.
    // So would the other nodes.
    process->send_signal(node.role == kEtcdRole ? SIGKILL : SIGINT);
    process->send_signal(SIGCONT);
    processes.push_back(std::move(*process));
  }
  for (const DetachedProcess& process : processes) {
    if (process.wait_for_exit(kExitTimeout)) continue;
    process.send_signal(SIGKILL);
    if (!process.wait_for_exit(kExitTimeout)) {
      return make_error(ErrorCode::kTimeout, "pid={} has not exited after SIGKILL",
                        process.get_pid());
    }
  }
  unregister_cluster_addresses(layout);
  return {};
}

Failure make_restart_error(std::string_view cause) {
  return make_error(ErrorCode::kConflict, "{}: run `cluster down` and then `cluster up`", cause);
}

// A cluster from before TLS gets it at its next start.
Status choose_transport(ClusterLayout& layout, const LocalClusterOptions& options) {
  const bool uses_tls = options.uses_tls.value_or(layout.uses_tls || layout.is_outdated);
  if (uses_tls == layout.uses_tls && !layout.is_outdated) return {};
  for (LocalNode& node : layout.nodes) {
    if (DetachedProcess::find_running(layout.get_pid_path(node))) {
      return make_restart_error(fmt::format("{} is running with another transport", node.name));
    }
    if (layout.is_outdated && node.role == kEtcdRole) node.first_port = 0;
  }
  layout.uses_tls = uses_tls;
  layout.is_outdated = false;
  return {};
}

}  // namespace

std::vector<std::string> LocalClusterStatus::get_seed_addresses() const {
  std::vector<std::string> addresses;
  for (const NodeRole role : {NodeRole::kController, NodeRole::kShardServer}) {
    for (const LocalNodeStatus& node : nodes) {
      if (node.role == to_string(role)) addresses.push_back(node.address);
    }
  }
  return addresses;
}

LocalCluster::LocalCluster(const std::string& directory)
    : directory_(make_absolute_path(directory)) {
  while (directory_.size() > 1 && directory_.ends_with('/')) directory_.pop_back();
}

Status LocalCluster::start(const LocalClusterOptions& options) const {
  ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::acquire(directory_, kLockTimeout));
  Result<ClusterLayout> layout = ClusterLayout::load(directory_);
  if (!layout && layout.error().code == ErrorCode::kNotFound) layout = ClusterLayout{directory_};
  RETURN_IF_ERROR(layout);
  RETURN_IF_ERROR(choose_transport(*layout, options));
  RETURN_IF_ERROR(layout->apply_options(options));
  RETURN_IF_ERROR(create_local_credentials(*layout));
  std::vector<std::string> node_names;
  for (const LocalNode& node : layout->nodes) node_names.push_back(node.name);
  RETURN_IF_ERROR(start_nodes(*layout, node_names, /*requires_controller=*/true));
  return layout->save();
}

Status LocalCluster::stop() const {
  RETURN_IF_ERROR(ClusterLayout::load(directory_));  // The lock would create the directory.
  ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::acquire(directory_, kLockTimeout));
  ASSIGN_OR_RETURN(const ClusterLayout layout, ClusterLayout::load(directory_));
  return stop_nodes(layout);
}

Status LocalCluster::start_node(const std::string& name) const {
  RETURN_IF_ERROR(ClusterLayout::load(directory_));
  ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::acquire(directory_, kLockTimeout));
  ASSIGN_OR_RETURN(ClusterLayout layout, ClusterLayout::load(directory_));
  if (std::ranges::count(layout.nodes, name, &LocalNode::name) == 0) {
    return make_error(ErrorCode::kNotFound, "the cluster in {} has no node {}", directory_,
                      quote_text(name));
  }
  if (layout.is_outdated) return make_restart_error("an earlier release has started the cluster");
  return start_nodes(layout, {name}, /*requires_controller=*/false);
}

Result<LocalClusterStatus> LocalCluster::get_status() const {
  ASSIGN_OR_RETURN(const ClusterLayout layout, ClusterLayout::load(directory_));
  LocalClusterStatus status{.object_store_location = layout.get_object_store_location()};
  if (layout.uses_tls) status.authority_directory = layout.get_authority_directory();
  for (const LocalNode& node : layout.nodes) {
    const auto process = DetachedProcess::find_running(layout.get_pid_path(node));
    status.nodes.push_back({.name = node.name,
                            .role = node.role,
                            .pid = process ? process->get_pid() : 0,
                            .address = node.get_address(),
                            .data_directory = layout.get_data_directory(node),
                            .metrics_url = fmt::format("http://{}/metrics",
                                                       node.get_address(node.get_port_count() - 1)),
                            .log_file = layout.get_log_path(node)});
  }
  return status;
}

}  // namespace pagestore
