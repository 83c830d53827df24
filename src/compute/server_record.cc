#include "compute/server_record.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/quote.h"
#include "compute/guarded_process.h"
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

ServerRecord ServerRecord::make_local(uint64_t server_id, Duration store_timeout) {
  return {server_id, store_timeout, read_namespace_id()};
}

Result<std::optional<ServerRecord>> ServerRecord::find_in_files(const ComputeFiles& files) {
  const auto file = std::ranges::find(files.files, kServerRecordPath, &ComputeFiles::File::path);
  if (file == files.files.end()) return std::nullopt;
  ServerRecord record;
  uint32_t timeout_ms = 0;
  std::istringstream text(file->content);
  if (!(text >> record.server_id >> timeout_ms) || record.server_id == 0) {
    return make_error(ErrorCode::kCorruption, "the log's file {} has the invalid content {}",
                      kServerRecordPath, quote_text(file->content));
  }
  record.store_timeout = timeout_ms * 1ms;
  text >> record.namespace_id;
  return record;
}

std::string ServerRecord::format_text() const {
  return fmt::format("{} {} {}\n", server_id,
                     std::chrono::ceil<std::chrono::milliseconds>(store_timeout).count(),
                     namespace_id);
}

// As for read leases, the factor allows for clocks whose rates differ.
Duration ServerRecord::get_max_stale_duration() const {
  return (store_timeout + GuardedProcess::kTerminationTimeout) * 9 / 8;
}

Result<Descriptor> ServerRecord::acquire_lock() const {
  const std::string name = fmt::format("pagestore-server-{}", server_id);
  return wal_server::SocketAddress::make_abstract(name, 0).open_listener();
}

bool ServerRecord::has_exited_locally() const {
  return !namespace_id.empty() && namespace_id == read_namespace_id() && acquire_lock().has_value();
}

}  // namespace pagestore::compute
