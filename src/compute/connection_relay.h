// The listening socket of a compute that stops while it is idle. The kernel queues its connections
// while no server runs, so none is refused.
#pragma once

#include <atomic>
#include <list>
#include <thread>

#include "compute/compute.h"
#include "node/descriptor.h"

namespace pagestore::compute {

// The server listens on this address. Relayed connections come from another one, so that the rules
// of pg_hba.conf for local clients do not admit them.
constexpr const char* kServerHost = "127.0.0.1";
constexpr const char* kRelayHost = "127.0.0.2";

class ConnectionRelay {
 public:
  // Returns null unless options have listen_address or listen_descriptor.
  static Result<std::unique_ptr<ConnectionRelay>> open(SystemRuntime& runtime,
                                                       const ComputeOptions& options);
  ConnectionRelay(SystemRuntime& runtime, Descriptor listener)
      : runtime_(runtime), listener_(std::move(listener)) {}

  // Accepts connections for the server on server_port, until it is cancelled. They continue then.
  Task<> accept_connections(uint16_t server_port);
  // Returns true if a connection has been open since the previous call.
  [[nodiscard]] bool take_activity();
  // Returns true as soon as a connection is queued, and false after timeout.
  Task<bool> wait_for_connection(Duration timeout);
  void close_queued_connections();
  [[nodiscard]] const Descriptor& get_listener() const { return listener_; }

 private:
  // Has a thread for each direction, so that the loop which serves the server's files does no work
  // for a query.
  class Connection {
   public:
    Connection(Descriptor client, Descriptor server, uint16_t server_port);
    ~Connection();

    [[nodiscard]] bool has_ended() const { return has_ended_; }

   private:
    void relay_bytes(uint16_t server_port);

    const Descriptor client_;
    const Descriptor server_;
    std::atomic<bool> has_ended_ = false;
    std::thread thread_;
  };

  [[nodiscard]] Descriptor accept_connection() const;

  SystemRuntime& runtime_;
  const Descriptor listener_;
  std::list<Connection> connections_;
  bool has_activity_ = false;
};

}  // namespace pagestore::compute
