#include "compute/server_lock.h"

#include <filesystem>
#include <fstream>

#include "wal_server/socket_address.h"

namespace pagestore::compute {
namespace {

// The kernel reuses the number of a namespace only after all its sockets are closed.
std::string read_namespace_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  std::error_code error;
  const std::string name = std::filesystem::read_symlink("/proc/self/ns/net", error);
  return boot_id.empty() || error ? "" : fmt::format("{}/{}", boot_id, name);
}

}  // namespace

ServerRecord make_local_record(uint64_t server_id, Duration lease) {
  return {server_id, lease, read_namespace_id()};
}

Result<Descriptor> acquire_server_lock(const ServerRecord& record) {
  const std::string name = fmt::format("pagestore-server-{}", record.server_id);
  return wal_server::SocketAddress::make_abstract(name, 0).open_listener();
}

bool has_exited_locally(const ServerRecord& record) {
  return !record.namespace_id.empty() && record.namespace_id == read_namespace_id() &&
         acquire_server_lock(record).has_value();
}

}  // namespace pagestore::compute
