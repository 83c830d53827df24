#include "compute/startup/listener_check.h"

#include <absl/strings/str_split.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "wal_server/socket_address.h"

namespace pagestore::compute {
namespace {

using wal_server::SocketAddress;

std::vector<std::string> split_list(const std::string& setting) {
  std::vector<std::string> elements = absl::StrSplit(setting, ',', absl::SkipWhitespace());
  for (std::string& element : elements) {
    element.erase(element.find_last_not_of(" \t\"") + 1);
    element.erase(0, element.find_first_not_of(" \t\""));
  }
  return elements;
}

// PostgreSQL starts if it can listen on any of its addresses.
Status check_tcp_addresses(const ListenSettings& settings, bool is_port_of_predecessor) {
  Status status;
  bool has_usable_address = false;
  for (const std::string& host : split_list(settings.listen_addresses)) {
    const auto addresses = SocketAddress::resolve_host(host, settings.port);
    if (!addresses) status = Failure(addresses.error());
    for (const SocketAddress& address : addresses.value_or(std::vector<SocketAddress>())) {
      const Result<Descriptor> listener = address.open_listener();
      const bool is_in_use = !listener && listener.error().code == ErrorCode::kAlreadyExists;
      if (!listener) status = Failure(listener.error());
      if (is_in_use && !is_port_of_predecessor) return status;
      has_usable_address |= listener || is_in_use;
    }
  }
  return has_usable_address ? Status() : status;
}

}  // namespace

Descriptor mark_port(DatabaseId database_id, uint64_t system_identifier, uint16_t port) {
  const std::string name = fmt::format("pagestore-compute-{}-{}", system_identifier, database_id);
  return SocketAddress::make_abstract(name, port).open_listener().value_or(Descriptor(-1));
}

Status check_listeners(const ListenSettings& settings, bool is_port_of_predecessor) {
  for (const std::string& directory : split_list(settings.unix_socket_directories)) {
    if (!directory.starts_with('/')) continue;
    if (std::error_code error; !std::filesystem::is_directory(directory, error)) {
      return make_error(ErrorCode::kNotFound,
                        "unix_socket_directories has the missing directory {}", directory);
    }
    const std::string path = fmt::format("{}/.s.PGSQL.{}", directory, settings.port);
    if (pid_t process_id = 0; !is_port_of_predecessor &&
                              std::ifstream(path + ".lock") >> process_id && process_id > 0 &&
                              (::kill(process_id, 0) == 0 || errno == EPERM)) {
      return make_error(ErrorCode::kAlreadyExists, "the socket {} is in use by pid={}", path,
                        process_id);
    }
  }
  return check_tcp_addresses(settings, is_port_of_predecessor);
}

}  // namespace pagestore::compute
