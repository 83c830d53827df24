// The nodes of a local cluster, as stored in DIRECTORY/cluster.json, and their command lines.
#pragma once

#include "node/local_cluster.h"

namespace pagestore {

constexpr const char* kEtcdRole = "etcd";
// A second loopback host in the certificate of a local cluster, for a relay in front of its nodes.
constexpr const char* kLocalRelayHost = "127.0.0.2";

struct LocalNode {
  std::string name;
  std::string role;
  uint32_t worker_count = 1;
  uint32_t first_port = 0;  // 0 until ports are allocated.

  // The workers' ports are followed by the metrics port.
  [[nodiscard]] uint32_t get_port_count() const { return worker_count + 1; }
  [[nodiscard]] std::string get_address(uint32_t port_index = 0) const;
  [[nodiscard]] std::vector<std::string> list_worker_addresses() const;
};

struct ClusterLayout {
  std::string directory;  // Absolute. Not stored, so that a stopped cluster can be moved.
  std::vector<LocalNode> nodes;
  std::string object_store_location;  // Relative to directory if it is a relative path.
  uint64_t shard_server_memory_mib = 0;
  std::map<std::string, std::vector<std::string>> arguments_by_role;
  bool uses_tls = true;
  // The file has version 1, from before TLS, in which etcd has no metrics port. Not stored.
  bool is_outdated = false;
  // The file was saved in another directory, whose clients may still use its ports. Not stored.
  bool is_copy = false;

  // Returns kNotFound if directory has no cluster.
  static Result<ClusterLayout> load(const std::string& directory);
  // Replaces the file atomically and durably.
  Status save() const;

  // Adds the nodes and settings that options asks for, and the defaults if the layout is empty.
  Status apply_options(const LocalClusterOptions& options);

  [[nodiscard]] std::vector<std::string> list_addresses(std::string_view role) const;
  [[nodiscard]] std::string get_object_store_location() const;
  [[nodiscard]] std::string get_authority_directory() const { return directory + "/credentials"; }
  // Without file_name, returns the directory.
  [[nodiscard]] std::string get_node_credentials_path(std::string_view file_name = {}) const;
  [[nodiscard]] std::string get_data_directory(const LocalNode& node) const;
  [[nodiscard]] std::string get_log_path(const LocalNode& node) const;
  [[nodiscard]] std::string get_pid_path(const LocalNode& node) const;
  // Relative paths in it are relative to directory.
  [[nodiscard]] std::vector<std::string> make_command_line(const LocalNode& node) const;
};

}  // namespace pagestore
