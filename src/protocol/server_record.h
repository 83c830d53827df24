// The entry of a log's ComputeFiles that describes the only server that may still answer queries.
// spec/compute_lease.pml is the model.
#pragma once

#include "protocol/compute_messages.h"

namespace pagestore::compute {

constexpr std::string_view kServerRecordPath = "pg_wal/server_record";
constexpr Duration kDefaultWriterLease = 2s;
// Within this time of a deadline, a compute's watchdog has suspended or ended its server.
constexpr Duration kMaxWatchdogDelay = 500ms;

struct ServerRecord {
  // Returns nullopt if files have no record. Fails with kCorruption if its text is invalid.
  static Result<std::optional<ServerRecord>> find_in_files(const ComputeFiles& files);
  [[nodiscard]] std::string format_text() const;

  // Returns how long the server can answer after the log has received the last request that
  // confirms it. As for read leases, the factor allows for clocks whose rates differ.
  [[nodiscard]] Duration get_max_stale_duration() const {
    return (lease + kMaxWatchdogDelay) * 9 / 8;
  }

  uint64_t server_id = 0;  // Random, and not 0.
  Duration lease = kDefaultWriterLease;
  std::string namespace_id;  // The boot ID and the network namespace; empty if unknown.
};

}  // namespace pagestore::compute
