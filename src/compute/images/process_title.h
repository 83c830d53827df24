// The kind of a PostgreSQL process. A request to the file system shows only the process ID.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace pagestore::compute {

enum class ProcessKind : uint8_t {
  kOther,
  kCheckpointer,
  kStartup,
  kLauncher,  // Of autovacuum or of logical replication.
  kAutovacuumWorker,
  // Before PostgreSQL 16, no sender's title has a database.
  kWalSenderWithoutDatabase,
  kWalSenderWithDatabase,
  kStreamingWalSender,  // Sends physical WAL.
};

// PostgreSQL sets the title's prefix even with update_process_title = off.
[[nodiscard]] ProcessKind parse_process_title(std::string_view title);
// Returns kOther if the process has exited.
[[nodiscard]] ProcessKind read_process_kind(pid_t process_id);

}  // namespace pagestore::compute
