// The addresses on which a PostgreSQL server can listen.
#pragma once

#include <sys/socket.h>

#include <vector>

#include "base/result.h"
#include "node/descriptor.h"

namespace pagestore::wal_server {

class SocketAddress {
 public:
  // Returns at least one TCP address. The host "*" stands for all interfaces. Blocks.
  static Result<std::vector<SocketAddress>> resolve_host(const std::string& host, uint16_t port);
  // Returns the Unix socket that libpq uses for host=@name and port, which has no file.
  static SocketAddress make_abstract(std::string_view name, uint16_t port);

  [[nodiscard]] bool is_loopback() const;
  // Returns a non-blocking socket, or kAlreadyExists if the address is in use.
  [[nodiscard]] Result<Descriptor> open_listener() const;

 private:
  sockaddr_storage storage_{};
  socklen_t size_ = 0;
  std::string text_;
};

[[nodiscard]] uint16_t get_local_port(const Descriptor& tcp_socket);

}  // namespace pagestore::wal_server
