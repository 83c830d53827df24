// A whole cluster on this machine: etcd, controllers, log servers and shard servers as detached
// processes on loopback ports, with all their state under one directory. Calls block the calling
// thread. Nodes run the calling program (/proc/self/exe) and inherit its environment.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace pagestore {

// An absent value keeps the setting of an existing cluster, or is scaled to the machine. Node
// counts can grow at a later start, except that of etcd.
struct LocalClusterOptions {
  std::optional<uint32_t> etcd_member_count;  // 1 or 3.
  std::optional<uint32_t> controller_count;
  std::optional<uint32_t> log_server_count;
  std::optional<uint32_t> shard_server_count;
  std::optional<uint32_t> worker_count;              // Of each shard server.
  std::optional<uint32_t> log_worker_count;          // Of each log server.
  std::optional<uint64_t> shard_server_memory_mib;   // The budget of each shard server.
  std::optional<std::string> object_store_location;  // Default: DIRECTORY/objects.
  // Default for a new cluster: true. It can change while all nodes are stopped.
  std::optional<bool> uses_tls;
  // Further command-line arguments of the nodes of a role, such as "shard-server".
  std::map<std::string, std::vector<std::string>> arguments_by_role;
};

struct LocalNodeStatus {
  std::string name;     // "etcd-1", "controller-1", "log-1", "shard-1", ...
  std::string role;     // "etcd", "controller", "log-server" or "shard-server".
  pid_t pid = 0;        // 0 if the node is not running.
  std::string address;  // Of worker 0.
  std::string data_directory;
  std::string metrics_url;
  std::string log_file;
};

struct LocalClusterStatus {
  std::vector<LocalNodeStatus> nodes;
  std::string object_store_location;
  std::string authority_directory;  // Empty for a plaintext cluster.

  // Returns ClientOptions::seed_addresses: the controllers, then the shard servers.
  [[nodiscard]] std::vector<std::string> get_seed_addresses() const;
};

// Holds no state besides the path, so the processes outlive it.
class LocalCluster {
 public:
  explicit LocalCluster(const std::string& directory);

  // Creates the cluster if the directory has none, starts the nodes that are not running, and
  // returns when every node is ready and a controller is active.
  Status start(const LocalClusterOptions& options = {}) const;
  // Returns when every process has exited. Keeps the data.
  Status stop() const;
  // Starts one node unless it is running, and returns when it is ready.
  Status start_node(const std::string& name) const;
  // Returns kNotFound if the directory has no cluster.
  Result<LocalClusterStatus> get_status() const;

 private:
  std::string directory_;
};

}  // namespace pagestore
