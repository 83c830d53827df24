// The entry of a log's ComputeFiles that describes the only server that may still answer queries.
// spec/compute_lease.pml is the model.
#pragma once

#include "node/descriptor.h"
#include "protocol/compute_messages.h"

namespace pagestore::compute {

constexpr std::string_view kServerRecordPath = "pg_wal/server_record";

struct ServerRecord {
  // Describes a server that this process will start.
  [[nodiscard]] static ServerRecord make_local(uint64_t server_id, Duration store_timeout);
  // Returns nullopt if files have no record. Fails with kCorruption if its text is invalid.
  static Result<std::optional<ServerRecord>> find_in_files(const ComputeFiles& files);
  [[nodiscard]] std::string format_text() const;

  // Returns how long the server can answer after the first append of a later writer.
  [[nodiscard]] Duration get_max_stale_duration() const;
  // Binds an abstract socket, which every process of the server must keep open.
  [[nodiscard]] Result<Descriptor> acquire_lock() const;
  // Returns true if the lock is in the network namespace of this process, and nobody has it.
  [[nodiscard]] bool has_exited_locally() const;

  uint64_t server_id = 0;  // Random, and not 0.
  Duration store_timeout{};
  std::string namespace_id;  // The boot ID and the network namespace; empty if unknown.
};

}  // namespace pagestore::compute
