#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "tools/bench/socket.h"

namespace pagestore::bench {

// Forwards all traffic to the log servers of a local cluster, so that the timeline can cut links
// without privileges. Thread-safe.
class LogRelay {
 public:
  // While it exists, nothing passes between a process and a log server, and neither is told so.
  using Cut = std::shared_ptr<void>;

  // Restarts the running cluster with log servers that advertise the relay's addresses.
  static Result<std::unique_ptr<LogRelay>> start(const std::string& cluster_directory);
  ~LogRelay();

  // Destroy the result before the relay.
  [[nodiscard]] Cut cut_link(pid_t process_id, const std::string& log_node_name);

 private:
  struct Link {
    pid_t process_id = 0;
    std::string log_node_name;
  };
  struct Connection {
    Socket client;
    Socket server;
    std::string log_node_name;
    std::map<pid_t, bool> is_owned_by_process;  // A cache, guarded by mutex_.
  };

  LogRelay() = default;

  Status add_listener(const std::string& log_node_name, const std::string& server_address);
  void accept_connections(const Socket& listener, const std::string& log_node_name,
                          const std::string& server_address);
  void forward_bytes(Connection& connection, const Socket& source, const Socket& destination);
  void wait_while_cut(Connection& connection);

  std::list<Socket> listeners_;
  std::mutex mutex_;
  std::condition_variable link_restored_;
  std::list<Link> cut_links_;
  std::list<Connection> connections_;
  std::list<std::jthread> forwarding_threads_;
  std::list<std::jthread> accepting_threads_;
};

}  // namespace pagestore::bench
