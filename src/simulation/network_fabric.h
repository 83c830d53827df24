// The simulated network between all hosts.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "runtime/network.h"
#include "simulation/event_loop.h"

namespace pagestore {

// Host names of the services, for block_link and partition.
constexpr const char* kObjectStoreHost = "object_store";
constexpr const char* kMetadataStoreHost = "metadata_store";

// A connection that delivers nothing for this long is closed, as by TCP keepalive.
constexpr Duration kSimulatedTcpTimeout = 10s;

struct NetworkFaults {
  // One-way latency of a batch of frames. Frames of one connection stay in order.
  Duration min_latency = 50us;
  Duration max_latency = 50us;
  double delay_spike_probability = 0;  // That a batch takes up to max_delay_spike longer.
  Duration max_delay_spike = 500ms;
  double reset_probability = 0;  // That a batch resets its connection.
  // That a batch and all later ones of its connection are lost without notice until the timeout.
  double silent_loss_probability = 0;
  size_t socket_buffer_bytes = kMiB;  // Sent but undelivered bytes beyond this stay queued.
  double host_bytes_per_second = 0;   // What one host can send in total; 0 for no limit.
  // With this probability, corrupt_bytes changes the wire encoding of a frame, which then passes
  // through the production parser.
  double corruption_probability = 0;
  std::function<void(Bytes&)> corrupt_bytes;
};

class SimulatedSocket;

class NetworkFabric {
 public:
  explicit NetworkFabric(EventLoop& loop) : loop_(loop) {}

  [[nodiscard]] NetworkFaults& get_faults() { return faults_; }

  // Holds back everything from from_host to to_host, until heal() or the TCP timeout.
  void block_link(const std::string& from_host, const std::string& to_host);
  // Blocks both directions.
  void partition(const std::string& first_host, const std::string& second_host);
  // Blocks the links between host and all other hosts, including the services.
  void isolate(const std::string& host) { isolated_hosts_.insert(host); }
  // Each undoes one call of block_link or isolate.
  void unblock_link(const std::string& from_host, const std::string& to_host);
  void end_isolation(const std::string& host);
  // Unblocks every link.
  void heal();
  [[nodiscard]] bool is_blocked(const std::string& from_host, const std::string& to_host) const;

  // Resets every connection that has an end on host.
  void reset_connections(const std::string& host);
  // Drops the sockets and listeners of host.
  void handle_crash(const std::string& host, bool notifies_peers);

  // host is the name of the caller and events its queue; both outlive the results.
  Result<std::unique_ptr<Listener>> listen(const std::string& host, EventQueue& events,
                                           const Address& address,
                                           Network::AcceptHandler on_accept);
  [[nodiscard]] std::shared_ptr<Connection> connect(const std::string& host, EventQueue& events,
                                                    const Address& address);

  [[nodiscard]] Duration draw_latency();
  // Returns the time until host has sent byte_count further bytes.
  [[nodiscard]] Duration reserve_bandwidth(const std::string& host, size_t byte_count);

 private:
  struct Binding;
  class BoundListener;

  std::shared_ptr<SimulatedSocket> create_socket(const std::string& host, EventQueue& events);
  void attempt_connection(const std::shared_ptr<SimulatedSocket>& client, const Address& address,
                          TimePoint deadline);
  std::vector<std::shared_ptr<SimulatedSocket>> get_sockets(const std::string& host);

  EventLoop& loop_;
  NetworkFaults faults_;
  std::multiset<std::pair<std::string, std::string>> blocked_links_;
  std::multiset<std::string> isolated_hosts_;
  std::map<Address, std::shared_ptr<Binding>> bindings_;
  std::vector<std::weak_ptr<SimulatedSocket>> sockets_;
  std::map<std::string, TimePoint> send_end_times_;  // By host.
  uint32_t last_port_ = 30000;
};

}  // namespace pagestore
