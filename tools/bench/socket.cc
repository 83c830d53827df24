#include "tools/bench/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <system_error>

#include "net/tcp_connection.h"

namespace pagestore::bench {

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

Result<std::pair<Socket, Socket>> Socket::create_loopback_tcp_pair() {
  const Socket listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  Socket client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  disable_pacing(listener.descriptor_);
  disable_pacing(client.descriptor_);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof(address);
  if (bind(listener.descriptor_, generic_address, address_size) != 0 ||
      listen(listener.descriptor_, 1) != 0 ||
      getsockname(listener.descriptor_, generic_address, &address_size) != 0 ||
      connect(client.descriptor_, generic_address, address_size) != 0) {
    return make_system_error("connect on the loopback interface");
  }
  Socket server(accept4(listener.descriptor_, nullptr, nullptr, SOCK_CLOEXEC));
  const int is_enabled = 1;
  for (const int descriptor : {server.descriptor_, client.descriptor_}) {
    if (setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled)) != 0) {
      return make_system_error("accept on the loopback interface");
    }
  }
  return std::pair(std::move(client), std::move(server));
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
