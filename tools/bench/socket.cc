#include "tools/bench/socket.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <system_error>

#include "base/quote.h"
#include "net/tcp_connection.h"

namespace pagestore::bench {
namespace {

Result<sockaddr> resolve_address(const std::string& address) {
  const size_t colon_index = address.rfind(':');
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (colon_index == std::string::npos ||
      getaddrinfo(address.substr(0, colon_index).c_str(), address.substr(colon_index + 1).c_str(),
                  &hints, &entries) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve {} as HOST:PORT",
                      quote_text(address));
  }
  const sockaddr resolved = *entries->ai_addr;
  freeaddrinfo(entries);
  return resolved;
}

}  // namespace

Failure make_system_error(std::string_view operation) {
  return make_error(ErrorCode::kIoError, "{}: {}", operation,
                    std::system_category().message(errno));
}

Socket::~Socket() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<std::pair<Socket, Socket>> Socket::create_unix_pair() {
  std::array<int, 2> descriptors{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    return make_system_error("socketpair");
  }
  return std::pair(Socket(descriptors[0]), Socket(descriptors[1]));
}

// Accepted connections inherit these options from their listener.
Result<Socket> Socket::create_tcp_socket() {
  Socket result(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  for (const auto [level, option] :
       {std::pair<int, int>(IPPROTO_TCP, TCP_NODELAY), {SOL_SOCKET, SO_REUSEADDR}}) {
    if (setsockopt(result.descriptor_, level, option, &is_enabled, sizeof(is_enabled)) != 0) {
      return make_system_error("creation of a TCP socket");
    }
  }
  disable_pacing(result.descriptor_);
  return result;
}

Result<Socket> Socket::listen_tcp(const std::string& address) {
  ASSIGN_OR_RETURN(const sockaddr resolved, resolve_address(address));
  ASSIGN_OR_RETURN(Socket listener, create_tcp_socket());
  if (bind(listener.descriptor_, &resolved, sizeof(resolved)) != 0 ||
      listen(listener.descriptor_, SOMAXCONN) != 0) {
    return make_system_error("listen on " + address);
  }
  return listener;
}

Result<Socket> Socket::connect_tcp(const std::string& address) {
  ASSIGN_OR_RETURN(const sockaddr resolved, resolve_address(address));
  ASSIGN_OR_RETURN(Socket client, create_tcp_socket());
  if (connect(client.descriptor_, &resolved, sizeof(resolved)) == 0) return client;
  return make_system_error("connect to " + address);
}

Result<Socket> Socket::accept_connection() const {
  Socket connection(accept4(descriptor_, nullptr, nullptr, SOCK_CLOEXEC));
  if (connection.descriptor_ < 0) return make_system_error("accept");
  return connection;
}

std::string Socket::get_local_address() const {
  sockaddr_in address{};
  socklen_t address_size = sizeof(address);
  getsockname(descriptor_, reinterpret_cast<sockaddr*>(&address), &address_size);
  std::array<char, INET_ADDRSTRLEN> host{};
  inet_ntop(AF_INET, &address.sin_addr, host.data(), host.size());
  return fmt::format("{}:{}", host.data(), ntohs(address.sin_port));
}

Status Socket::send_all(ByteSpan bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EINTR) return make_system_error("send");
    if (count > 0) bytes = bytes.subspan(count);
  }
  return {};
}

Status Socket::receive_all(MutableByteSpan bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = recv(descriptor_, bytes.data(), bytes.size(), MSG_WAITALL);
    if (count == 0) return make_error(ErrorCode::kUnavailable, "the peer closed the connection");
    if (count < 0 && errno != EINTR) return make_system_error("recv");
    if (count > 0) bytes = bytes.subspan(count);
  }
  return {};
}

}  // namespace pagestore::bench
