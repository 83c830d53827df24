// Converts an LSN or a time to a point of a database's history that PostgreSQL can start from.
#pragma once

#include "admin/snapshot/snapshot_reader.h"
#include "postgres/state/restored_directory.h"
#include "postgres/timestamp.h"

namespace pagestore {

// Has at most one value. Without one, it is the end of the log.
struct HistoryTarget {
  std::optional<Lsn> lsn;
  std::optional<postgres::Timestamp> time;  // As recovery_target_time.
};

struct TimeRange {
  postgres::Timestamp start;
  postgres::Timestamp end;  // Exclusive. The range is empty unless it is above start.
};

// Returns kInvalidArgument if the database was not created from a base backup.
Task<Result<postgres::ControlState>> read_control_state(SnapshotReader& reader);

// Returns the values of HistoryTarget::time that resolve. Calls database.skip_range_check().
Task<Result<TimeRange>> find_restorable_times(AdminSession& session, Database& database);

// The point's LSN is at or above the base backup's consistent point.
Task<Result<postgres::RestorePoint>> resolve_restore_point(AdminSession& session,
                                                           Database& database,
                                                           HistoryTarget target);

}  // namespace pagestore
