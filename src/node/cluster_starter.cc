#include "node/cluster_starter.h"

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>

#include "metadata/etcd_store.h"
#include "net/system_runtime.h"
#include "node/detached_process.h"
#include "node/local_credentials.h"
#include "node/node_probe.h"
#include "node/port_allocator.h"
#include "node/stored_addresses.h"
#include "protocol/admin_messages.h"
#include "runtime/retry.h"

namespace pagestore {
namespace {

constexpr Duration kStartTimeout = 90s;
constexpr Duration kProbeTimeout = 500ms;

std::string read_last_line(const std::string& path) {
  constexpr std::streamoff kMaxTailBytes = 4096;
  std::ifstream file(path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kMaxTailBytes));
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    // A usage error ends with a hint that does not name the cause.
    if (!line.empty() && !line.starts_with("Run with --help")) last_line = line;
  }
  return last_line;
}

NodeRole get_node_role(const LocalNode& node) {
  if (node.role == to_string(NodeRole::kController)) return NodeRole::kController;
  return node.role == to_string(NodeRole::kLogServer) ? NodeRole::kLogServer
                                                      : NodeRole::kShardServer;
}

class ClusterStarter {
 public:
  ClusterStarter(SystemRuntime& runtime, ClusterLayout& layout,
                 const std::vector<std::string>& node_names, bool requires_controller)
      : runtime_(runtime), layout_(layout), requires_controller_(requires_controller) {
    for (LocalNode& node : layout_.nodes) {
      if (std::ranges::count(node_names, node.name) != 0) nodes_.push_back(&node);
    }
    const auto uses_etcd = [](const LocalNode* node) { return node->role != kEtcdRole; };
    needs_address_update_ = std::ranges::any_of(nodes_, uses_etcd) &&
                            std::ranges::none_of(layout_.nodes,
                                                 [&](const LocalNode& node) {
                                                   return uses_etcd(&node) && is_running(node);
                                                 }) &&
                            std::ranges::any_of(layout_.nodes, &LocalNode::first_port);
  }

  Task<Status> run() {
    Retrier retrier(runtime_, {10ms, 40ms, runtime_.get_time() + kStartTimeout});
    while (true) {
      // Repeated, because a node that has just been killed appears to run until it has exited.
      CO_RETURN_IF_ERROR(start_missing_nodes());
      const Status readiness =
          needs_address_update_ ? co_await update_addresses() : co_await check_readiness();
      if (readiness && !std::exchange(needs_address_update_, false)) co_return {};
      if (readiness) continue;
      if (!co_await retrier.wait_for_next_attempt()) {
        co_return make_error(ErrorCode::kTimeout, "not ready after {} s: {}; see {}/logs",
                             kStartTimeout / 1s, readiness.error().message, layout_.directory);
      }
    }
  }

  // An etcd that is killed after creating its log, but before writing its own membership there,
  // can never elect a leader again. It then accepts connections and answers none.
  Task<Status> wait_for_started_etcd() {
    const TimePoint deadline = runtime_.get_time() + kStartTimeout;
    for (const LocalNode* node : nodes_) {
      if (!new_etcd_names_.contains(node->name)) continue;
      for (Retrier retrier(runtime_, {10ms, 40ms, deadline}); is_running(*node);) {
        if (co_await probe_local_node(*node) || !co_await retrier.wait_for_next_attempt()) break;
      }
    }
    co_return {};
  }

  void stop_started_processes() const {
    for (const auto& [name, process] : started_) process.send_signal(SIGKILL);
    for (const auto& [name, process] : started_) static_cast<void>(process.wait_for_exit(10s));
  }

 private:
  [[nodiscard]] bool is_running(const LocalNode& node) const {
    return DetachedProcess::find_running(layout_.get_pid_path(node)).has_value();
  }

  Status start_missing_nodes() {
    std::vector<LocalNode*> missing;
    for (LocalNode* node : nodes_) {
      if (const auto entry = started_.find(node->name); entry == started_.end()) {
        if (!is_running(*node)) missing.push_back(node);
      } else if (entry->second.wait_for_exit(0s)) {
        const std::string log_path = layout_.get_log_path(*node);
        return make_error(ErrorCode::kUnavailable, "{} exited; the last line of {} is: {}",
                          node->name, log_path, read_last_line(log_path));
      }
    }
    if (missing.empty()) return {};
    RETURN_IF_ERROR(assign_ports(missing));
    RETURN_IF_ERROR(layout_.save());
    register_cluster_addresses(layout_);
    for (const char* name : {"/logs", "/pids"}) {
      std::error_code error;  // A failure is reported by the start below.
      std::filesystem::create_directory(layout_.directory + name, error);
    }
    for (const LocalNode* node : missing) {
      if (needs_address_update_ && node->role != kEtcdRole) continue;
      std::error_code error;
      if (node->role == kEtcdRole &&
          !std::filesystem::exists(layout_.get_data_directory(*node), error)) {
        new_etcd_names_.insert(node->name);
      }
      ASSIGN_OR_RETURN(
          DetachedProcess process,
          DetachedProcess::start(layout_.make_command_line(*node), layout_.directory,
                                 layout_.get_log_path(*node), layout_.get_pid_path(*node)));
      started_.emplace(node->name, std::move(process));
    }
    return {};
  }

  Status assign_ports(const std::vector<LocalNode*>& missing) {
    const bool is_any_running =
        std::ranges::any_of(layout_.nodes, [&](const LocalNode& node) { return is_running(node); });
    std::vector<LocalNode*> moving;
    if (!is_any_running) {
      // Another cluster may have taken a block meanwhile. If that is a copy of this one, it also
      // sends requests to the ports of its stopped nodes, so no node keeps its ports.
      const bool has_conflict = std::ranges::any_of(layout_.nodes, [&](const LocalNode& node) {
        return node.first_port != 0 &&
               !ports_.reserve_blocks(node.first_port, node.get_port_count());
      });
      for (LocalNode& node : layout_.nodes) {
        if (node.first_port == 0 || has_conflict || layout_.is_copy) moving.push_back(&node);
      }
      layout_.is_copy = false;
    }
    for (LocalNode* node : is_any_running ? missing : std::vector<LocalNode*>()) {
      if (node->first_port != 0 &&
          PortAllocator::are_ports_free(node->first_port, node->get_port_count())) {
        continue;
      }
      if (node->role == kEtcdRole) {
        return make_error(ErrorCode::kConflict,
                          "{} of {} is in use; run `cluster down` and `cluster up` to change it",
                          node->get_address(), node->name);
      }
      moving.push_back(node);
    }
    uint32_t port_count = 0;
    for (const LocalNode* node : moving) port_count += node->get_port_count();
    if (port_count == 0) return {};
    ASSIGN_OR_RETURN(uint32_t port, ports_.allocate_ports(port_count));
    for (LocalNode* node : moving)
      node->first_port = std::exchange(port, port + node->get_port_count());
    return {};
  }

  Task<Status> update_addresses() {
    CO_ASSIGN_OR_RETURN(const auto store,
                        open_etcd_store(runtime_, layout_.list_addresses(kEtcdRole)));
    co_return co_await update_stored_addresses(*store, layout_);
  }

  Task<Status> check_readiness() {
    std::map<std::string, uint64_t> incarnations;
    for (const LocalNode* node : nodes_) {
      Result<NodeProbe> probe = co_await probe_local_node(*node);
      if (!probe) co_return wrap_error(probe.error(), "{}: {}", node->name, probe.error());
      if (probe->incarnation != 0) incarnations[node->name] = probe->incarnation;
    }
    for (const Address& address : layout_.list_addresses(to_string(NodeRole::kController))) {
      const auto servers = co_await endpoint_->call(address, ListServersRequest{}, kProbeTimeout);
      if (!servers) continue;
      for (const ServerSummary& server : *servers) {
        const auto expected = incarnations.find(server.name);
        if (expected != incarnations.end() && server.is_up &&
            server.incarnation == expected->second) {
          incarnations.erase(expected);
        }
      }
      for (const auto& [name, incarnation] : incarnations) {
        const bool is_listed = std::ranges::count(*servers, name, &ServerSummary::name) != 0;
        if (!is_listed && (co_await is_marked_lost(name, incarnation)).value_or(false)) continue;
        co_return make_error(ErrorCode::kUnavailable, "the controller does not see {} as up", name);
      }
      co_return {};
    }
    if (requires_controller_)
      co_return make_error(ErrorCode::kUnavailable, "no controller is active");
    co_return {};
  }

  // Such a server takes no part in the cluster, and a controller does not ping a removed one.
  Task<Result<bool>> is_marked_lost(std::string name, uint64_t incarnation) {
    CO_ASSIGN_OR_RETURN(const auto store,
                        open_etcd_store(runtime_, layout_.list_addresses(kEtcdRole)));
    CO_ASSIGN_OR_RETURN(const auto server,
                        co_await load_record<ServerRecord>(*store, make_server_key(name)));
    co_return server.record.is_lost&& server.record.node.incarnation == incarnation;
  }

  Task<Result<NodeProbe>> probe_local_node(const LocalNode& node) {
    if (node.role != kEtcdRole) {
      co_return co_await probe_node(*endpoint_, get_node_role(node), node.name,
                                    node.list_worker_addresses(), kProbeTimeout);
    }
    const auto running_count = std::ranges::count_if(layout_.nodes, [&](const LocalNode& member) {
      return member.role == kEtcdRole && is_running(member);
    });
    if (!is_running(node)) co_return make_error(ErrorCode::kUnavailable, "it is not running");
    // Without a quorum a member answers nothing, so running is all that it can do.
    if (started_.contains(node.name) &&
        2 * running_count < std::ssize(layout_.list_addresses(kEtcdRole))) {
      co_return NodeProbe{};
    }
    CO_ASSIGN_OR_RETURN(const auto store, open_etcd_store(runtime_, {node.get_address()}));
    CO_RETURN_IF_ERROR(co_await store->get(kClusterKey));
    co_return NodeProbe{};
  }

  SystemRuntime& runtime_;
  ClusterLayout& layout_;
  bool requires_controller_;
  bool needs_address_update_ = false;  // Only etcd starts while it is set.
  std::vector<LocalNode*> nodes_;
  std::map<std::string, DetachedProcess> started_;
  std::set<std::string> new_etcd_names_;  // Of the members that started without data.
  PortAllocator ports_;
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(runtime_);
};

}  // namespace

Status start_nodes(ClusterLayout& layout, const std::vector<std::string>& node_names,
                   bool requires_controller) {
  ASSIGN_OR_RETURN(CredentialsPtr credentials, load_local_credentials(layout));
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(std::move(credentials)));
  ClusterStarter starter(*runtime, layout, node_names, requires_controller);
  Status status = runtime->run_task(starter.run());
  if (status) return status;
  if (status.error().code != ErrorCode::kTimeout) {
    std::ignore = runtime->run_task(starter.wait_for_started_etcd());
  }
  starter.stop_started_processes();
  return status;
}

}  // namespace pagestore
