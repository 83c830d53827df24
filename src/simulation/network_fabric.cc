#include "simulation/network_fabric.h"

#include "simulation/simulated_socket.h"

namespace pagestore {

namespace {

constexpr Duration kConnectRetryInterval = 1s;

}  // namespace

struct NetworkFabric::Binding {
  Address address;
  std::string host;
  EventQueue& events;
  Network::AcceptHandler on_accept;
  bool is_open = true;
};

class NetworkFabric::BoundListener final : public Listener {
 public:
  explicit BoundListener(std::shared_ptr<Binding> binding) : binding_(std::move(binding)) {}
  ~BoundListener() override { binding_->is_open = false; }
  [[nodiscard]] Address get_address() const override { return binding_->address; }

 private:
  std::shared_ptr<Binding> binding_;
};

void NetworkFabric::block_link(const std::string& from_host, const std::string& to_host) {
  blocked_links_.emplace(from_host, to_host);
}

void NetworkFabric::partition(const std::string& first_host, const std::string& second_host) {
  block_link(first_host, second_host);
  block_link(second_host, first_host);
}

void NetworkFabric::unblock_link(const std::string& from_host, const std::string& to_host) {
  blocked_links_.extract({from_host, to_host});
}

void NetworkFabric::end_isolation(const std::string& host) { isolated_hosts_.extract(host); }

void NetworkFabric::heal() {
  blocked_links_.clear();
  isolated_hosts_.clear();
}

bool NetworkFabric::is_blocked(const std::string& from_host, const std::string& to_host) const {
  if ((blocked_links_.empty() && isolated_hosts_.empty()) || from_host == to_host) return false;
  return isolated_hosts_.contains(from_host) || isolated_hosts_.contains(to_host) ||
         blocked_links_.contains({from_host, to_host});
}

void NetworkFabric::reset_connections(const std::string& host) {
  for (const auto& socket : get_sockets(host)) socket->reset();
}

void NetworkFabric::handle_crash(const std::string& host, bool notifies_peers) {
  for (const auto& socket : get_sockets(host)) socket->abort(notifies_peers);
  for (const auto& [address, binding] : bindings_) {
    if (binding->host == host) binding->is_open = false;
  }
}

Result<std::unique_ptr<Listener>> NetworkFabric::listen(const std::string& host, EventQueue& events,
                                                        const Address& address,
                                                        Network::AcceptHandler on_accept) {
  Address bound_address = address;
  if (address.ends_with(":0")) {
    bound_address.replace(address.size() - 1, 1, std::to_string(++last_port_));
  }
  std::shared_ptr<Binding>& binding = bindings_[bound_address];
  if (binding != nullptr && binding->is_open) {
    return make_error(ErrorCode::kUnavailable, "address already in use: address={}", address);
  }
  binding = std::make_shared<Binding>(bound_address, host, events, std::move(on_accept));
  return std::make_unique<BoundListener>(binding);
}

std::shared_ptr<Connection> NetworkFabric::connect(const std::string& host, EventQueue& events,
                                                   const Address& address) {
  const std::shared_ptr<SimulatedSocket> client = create_socket(host, events);
  const TimePoint deadline = loop_.get_time() + kSimulatedTcpTimeout;
  events.start_timer(2 * draw_latency(), [this, client, address, deadline] {
    attempt_connection(client, address, deadline);
  });
  return client->create_handle();
}

void NetworkFabric::attempt_connection(const std::shared_ptr<SimulatedSocket>& client,
                                       const Address& address, TimePoint deadline) {
  if (client->is_closed()) return;
  const auto entry = bindings_.find(address);
  const std::shared_ptr<Binding> binding = entry == bindings_.end() ? nullptr : entry->second;
  if (binding != nullptr && (is_blocked(client->get_host(), binding->host) ||
                             is_blocked(binding->host, client->get_host()))) {
    if (loop_.get_time() >= deadline) return client->fail_after(0s, "connect timed out " + address);
    client->get_events().start_timer(kConnectRetryInterval, [this, client, address, deadline] {
      attempt_connection(client, address, deadline);
    });
    return;
  }
  if (binding == nullptr || !binding->is_open) {
    return client->fail_after(0s, "connection refused by " + address);
  }
  const std::shared_ptr<SimulatedSocket> server = create_socket(binding->host, binding->events);
  server->attach_peer(client);
  client->attach_peer(server);
  binding->events.post([binding, handle = server->create_handle()]() mutable {
    if (binding->is_open) binding->on_accept(std::move(handle));
  });
}

Duration NetworkFabric::draw_latency() {
  RandomSource& random = loop_.get_random_source();
  const Duration latency = random.draw_duration(faults_.min_latency, faults_.max_latency);
  if (!random.draw_boolean(faults_.delay_spike_probability)) return latency;
  return latency + random.draw_duration(0s, faults_.max_delay_spike);
}

Duration NetworkFabric::reserve_bandwidth(const std::string& host, size_t byte_count) {
  if (faults_.host_bytes_per_second == 0) return {};
  const TimePoint now = loop_.get_time();
  TimePoint& end_time = send_end_times_[host];
  end_time = std::max(end_time, now) + std::chrono::duration_cast<Duration>(
                                           1.0s * byte_count / faults_.host_bytes_per_second);
  return end_time - now;
}

std::shared_ptr<SimulatedSocket> NetworkFabric::create_socket(const std::string& host,
                                                              EventQueue& events) {
  if (sockets_.size() == sockets_.capacity()) {
    std::erase_if(sockets_, [](const auto& socket) { return socket.expired(); });
  }
  auto socket = std::make_shared<SimulatedSocket>(*this, host, events);
  sockets_.push_back(socket);
  return socket;
}

std::vector<std::shared_ptr<SimulatedSocket>> NetworkFabric::get_sockets(const std::string& host) {
  std::vector<std::shared_ptr<SimulatedSocket>> sockets;
  for (const auto& weak_socket : sockets_) {
    auto socket = weak_socket.lock();
    if (socket != nullptr && socket->get_host() == host) sockets.push_back(std::move(socket));
  }
  return sockets;
}

}  // namespace pagestore
