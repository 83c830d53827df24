#include "wal_server/socket_address.h"

#include <netdb.h>
#include <sys/un.h>

#include <cstring>
#include <system_error>

namespace pagestore::wal_server {

Result<std::vector<SocketAddress>> SocketAddress::resolve_host(const std::string& host,
                                                               uint16_t port) {
  const addrinfo hints{.ai_flags = AI_PASSIVE, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int code = ::getaddrinfo(host == "*" ? nullptr : host.c_str(),
                                     std::to_string(port).c_str(), &hints, &entries)) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve host={}: {}", host,
                      ::gai_strerror(code));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& address = addresses.emplace_back();
    std::memcpy(&address.storage_, entry->ai_addr, entry->ai_addrlen);
    address.size_ = entry->ai_addrlen;
    address.text_ = fmt::format("host={} port={}", host, port);
  }
  ::freeaddrinfo(entries);
  return addresses;
}

SocketAddress SocketAddress::make_abstract(std::string_view name, uint16_t port) {
  SocketAddress address;
  address.text_ = fmt::format("@{}/.s.PGSQL.{}", name, port);
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  CHECK(address.text_.size() <= sizeof(unix_address.sun_path));
  address.text_.copy(&unix_address.sun_path[1], std::string::npos, 1);
  std::memcpy(&address.storage_, &unix_address, sizeof(unix_address));
  address.size_ = offsetof(sockaddr_un, sun_path) + address.text_.size();
  return address;
}

bool SocketAddress::is_loopback() const {
  if (storage_.ss_family == AF_INET6)
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6&>(storage_).sin6_addr);
  const in_addr_t number = ntohl(reinterpret_cast<const sockaddr_in&>(storage_).sin_addr.s_addr);
  return storage_.ss_family == AF_INET && number >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

Result<Descriptor> SocketAddress::open_listener() const {
  Descriptor socket(::socket(storage_.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int number = socket.get_number();
  constexpr int kEnabled = 1;
  if (socket.is_open() &&
      ::setsockopt(number, SOL_SOCKET, SO_REUSEADDR, &kEnabled, sizeof(kEnabled)) == 0 &&
      (storage_.ss_family != AF_INET6 ||
       ::setsockopt(number, IPPROTO_IPV6, IPV6_V6ONLY, &kEnabled, sizeof(kEnabled)) == 0) &&
      ::bind(number, reinterpret_cast<const sockaddr*>(&storage_), size_) == 0 &&
      ::listen(number, SOMAXCONN) == 0) {
    return socket;
  }
  return make_error(errno == EADDRINUSE ? ErrorCode::kAlreadyExists : ErrorCode::kIoError,
                    "cannot listen on {}: {}", text_, std::system_category().message(errno));
}

uint16_t get_local_port(const Descriptor& tcp_socket) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  sockaddr_in6 address{};
  socklen_t size = sizeof(address);
  CHECK(::getsockname(tcp_socket.get_number(), reinterpret_cast<sockaddr*>(&address), &size) == 0);
  return ntohs(address.sin6_port);
}

}  // namespace pagestore::wal_server
