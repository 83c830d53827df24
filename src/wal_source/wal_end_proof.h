// What the files beside a directory of segments prove about its WAL.
#pragma once

#include "postgres/control_file.h"
#include "wal_source/segment_directory.h"

namespace pagestore::wal_source {

// The data directory whose pg_wal is a given directory.
struct AdjacentServer {
  std::filesystem::path data_directory;
  postgres::ControlFile control_file;
  bool is_base_backup = false;

  // Returns the newest timeline that pg_control names.
  [[nodiscard]] uint32_t get_timeline() const;

  // Unlike a standby, a primary fills the rest of its last WAL page with zeros.
  [[nodiscard]] bool is_primary() const;
};

// Fails with the cause if wal_directory is not the pg_wal of a directory with a valid pg_control.
Result<AdjacentServer> find_adjacent_server(const std::filesystem::path& wal_directory);

// Returns the end of the WAL in directory, or the reason why it is unproven. The end is that of the
// shutdown checkpoint of a cleanly stopped primary, of a base backup, or that of an end marker.
// Later WAL refutes each of them. server is the result of find_adjacent_server before directory was
// opened.
Result<Lsn> find_proven_end(SegmentDirectory& directory, const Result<AdjacentServer>& server);

// Fails if server was cleanly stopped, and has been started since.
Status check_still_stopped(const AdjacentServer& server);

}  // namespace pagestore::wal_source
