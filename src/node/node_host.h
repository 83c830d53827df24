// Runs one controller, log server or shard server as this process.
#pragma once

#include "base/log.h"
#include "node/resource_budget.h"
#include "security/credentials.h"

namespace pagestore {

struct ListenAddress {
  std::string host;
  uint16_t port = 0;
};

// Parses HOST:PORT.
Result<ListenAddress> parse_listen_address(std::string_view text);

struct NodeOptions {
  NodeRole role = NodeRole::kController;
  std::string name;
  std::string zone;
  // Worker i listens on this port plus i, and /metrics and /health on the port after the workers'.
  // Port 0 selects free ports.
  Address listen_address = "127.0.0.1:0";
  std::string advertised_host;  // Default: the host of listen_address.
  std::string data_directory;
  std::vector<std::string> etcd_endpoints;
  std::string object_store_location;
  CredentialsPtr credentials;  // nullptr limits the node to plaintext on loopback.
  // Default: the count in an existing data directory, and otherwise scaled to the machine.
  std::optional<uint32_t> worker_count;
  // Budgets, which are divided among the workers.
  std::optional<uint64_t> memory_mib;  // Default: half of get_memory_bytes.
  std::optional<uint64_t> disk_cache_mib;
  uint32_t busy_poll_us = 2000;
  // Gives each log worker's stream loop a thread of its own, which more than halves the commit
  // latency at 120 MB/s. It is off because reads at the acknowledged LSN then have four times the
  // p99 if shard servers share the machine. Turn it on for a log server on a machine of its own
  // whose commits matter more than such reads. See journal/stream-loop.md.
  bool has_stream_threads = false;
  LogFormat log_format = LogFormat::kJson;
  std::optional<LogLevel> log_level;  // Default: $SPDLOG_LEVEL, or info.
  RoleOptions role_options;
};

// The checks of run_node that depend on neither the machine nor the data directory.
Status check_node_options(const NodeOptions& options);

// Returns only if the node cannot start. termination.h describes how the process ends.
Status run_node(NodeOptions options);

}  // namespace pagestore
