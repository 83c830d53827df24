#include "compute/connection_relay.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>

#include "base/log.h"
#include "base/machine.h"
#include "net/host_and_port.h"
#include "net/thread_placement.h"
#include "wal_server/socket_address.h"

namespace pagestore::compute {
namespace {

constexpr Duration kAcceptRetryDelay = 50ms;

Result<Descriptor> adopt_listener(int number) {
  int is_listening = 0;
  socklen_t size = sizeof(is_listening);
  if (::getsockopt(number, SOL_SOCKET, SO_ACCEPTCONN, &is_listening, &size) == 0 &&
      is_listening != 0 && ::fcntl(number, F_SETFD, FD_CLOEXEC) == 0 &&
      ::fcntl(number, F_SETFL, O_NONBLOCK) == 0) {
    return Descriptor(number);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "--listen-descriptor={} is not a listening socket; start the socket unit",
                    number);
}

Result<Descriptor> open_listener(const std::string& text) {
  ASSIGN_OR_RETURN(const HostAndPort address, parse_address(text));
  ASSIGN_OR_RETURN(const auto addresses,
                   wal_server::SocketAddress::resolve_host(address.host, address.port));
  return addresses.front().open_listener();
}

// operation is ::bind or ::connect.
bool use_address(decltype(&::connect) operation, const Descriptor& socket, const char* host,
                 uint16_t port) {
  const sockaddr_in address{AF_INET, htons(port), {::inet_addr(host)}};
  return operation(socket.get_number(), reinterpret_cast<const sockaddr*>(&address),
                   sizeof(address)) == 0;
}

// Returns at the end of source, or after an error.
void copy_bytes(const Descriptor& source, const Descriptor& target) {
  std::array<char, 64 * kKiB> buffer;  // NOLINT(*-member-init): only the used part takes memory.
  for (ssize_t size = 0, offset = 0;;) {
    const bool is_receiving = offset == size;
    const ssize_t count =
        is_receiving ? ::recv(source.get_number(), buffer.data(), buffer.size(), 0)
                     : ::send(target.get_number(), &buffer[offset], size - offset, MSG_NOSIGNAL);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return;
    offset = is_receiving ? 0 : offset + count;
    if (is_receiving) size = count;
  }
}

}  // namespace

ConnectionRelay::Connection::Connection(Descriptor client, Descriptor server, uint16_t server_port)
    : client_(std::move(client)),
      server_(std::move(server)),
      thread_(&Connection::relay_bytes, this, server_port) {}

ConnectionRelay::Connection::~Connection() {
  for (const Descriptor* socket : {&client_, &server_}) ::shutdown(socket->get_number(), SHUT_RDWR);
  thread_.join();
}

void ConnectionRelay::Connection::relay_bytes(uint16_t server_port) {
  reset_thread_role();
  constexpr int kEnabled = 1;
  for (const Descriptor* socket : {&client_, &server_})
    ::setsockopt(socket->get_number(), IPPROTO_TCP, TCP_NODELAY, &kEnabled, sizeof(kEnabled));
  ::setsockopt(client_.get_number(), SOL_SOCKET, SO_KEEPALIVE, &kEnabled, sizeof(kEnabled));
  // connect then selects the port, and so can reuse those of closed connections.
  ::setsockopt(server_.get_number(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &kEnabled,
               sizeof(kEnabled));
  std::jthread request_thread;
  try {
    if (use_address(::bind, server_, kRelayHost, 0) &&
        use_address(::connect, server_, kServerHost, server_port)) {
      request_thread = std::jthread([this] {
        copy_bytes(client_, server_);
        ::shutdown(server_.get_number(), SHUT_WR);
      });
      copy_bytes(server_, client_);
    }
  } catch (const std::system_error& error) {
    log_warning("connection_not_relayed", {{"error", error.what()}});
  }
  ::shutdown(client_.get_number(), SHUT_RDWR);
  has_ended_ = true;
}

Result<std::unique_ptr<ConnectionRelay>> ConnectionRelay::open(SystemRuntime& runtime,
                                                               const ComputeOptions& options) {
  if (!options.has_listener()) return nullptr;
  ASSIGN_OR_RETURN(Descriptor listener, options.listen_address
                                            ? open_listener(*options.listen_address)
                                            : adopt_listener(*options.listen_descriptor));
  raise_descriptor_limit();
  return std::make_unique<ConnectionRelay>(runtime, std::move(listener));
}

Descriptor ConnectionRelay::accept_connection() const {
  return Descriptor(::accept4(listener_.get_number(), nullptr, nullptr, SOCK_CLOEXEC));
}

Task<> ConnectionRelay::accept_connections(uint16_t server_port) {
  // Further ones stay queued, so that clients cannot take the descriptors of the store's
  // connections.
  const size_t max_count = std::min<size_t>(5000, get_max_descriptor_count() / 4);
  while (true) {
    if (!co_await wait_for_connection(1h)) continue;
    has_activity_ = true;
    // The client's socket comes last, so that it stays queued if a resource is lacking.
    Descriptor server(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const bool has_room = server.is_open() && connections_.size() < max_count;
    if (Descriptor client = has_room ? accept_connection() : Descriptor(-1); client.is_open()) {
      try {
        connections_.emplace_back(std::move(client), std::move(server), server_port);
        continue;
      } catch (const std::system_error& error) {
        log_warning("connection_not_relayed", {{"error", error.what()}});
      }
    }
    co_await sleep_for(runtime_, kAcceptRetryDelay);
  }
}

bool ConnectionRelay::take_activity() {
  const bool has_activity = std::exchange(has_activity_, false) || !connections_.empty();
  std::erase_if(connections_, std::mem_fn(&Connection::has_ended));
  return has_activity;
}

Task<bool> ConnectionRelay::wait_for_connection(Duration timeout) {
  Signal readable(runtime_);
  const auto watch =
      runtime_.watch_descriptor(listener_.get_number(), [&readable] { readable.notify_all(); });
  co_return co_await readable.wait_until(runtime_.get_time() + timeout);
}

void ConnectionRelay::close_queued_connections() {
  while (accept_connection().is_open()) {
  }
}

}  // namespace pagestore::compute
