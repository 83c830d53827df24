#include "postgres/recovery_checks.h"

#include "base/test_hook.h"
#include "postgres/control_file.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

// Both a checkpoint and an END_OF_RECOVERY record have these at offset 8.
struct LoggedTimelines {
  uint64_t other_field;
  uint32_t current;
  uint32_t previous;
};

Status check_timelines(const WalRecord& record, uint32_t timeline, const WalCursor& cursor) {
  const auto logged = load<LoggedTimelines>(record.main_data.data());
  const bool can_switch = record.info != kXlogOnlineCheckpoint;
  if (logged.current == cursor.timeline &&
      (logged.current == timeline || (can_switch && logged.previous == timeline))) {
    return {};
  }
  return make_error(ErrorCode::kInvalidWal,
                    "lsn={}: unexpected timeline in a checkpoint or end-of-recovery record: "
                    "timeline={} previous_timeline={}, but the log is on timeline {}",
                    record.start_lsn, logged.current, logged.previous, timeline);
}

}  // namespace

bool sets_minimal_wal_level(const WalRecord& record) {
  return record.resource_manager == kXlogId && record.info == kXlogParameterChange &&
         record.main_data.size() >= sizeof(ServerParameters) &&
         load<ServerParameters>(record.main_data.data()).wal_level == kMinimalWalLevel;
}

Status check_xlog_record(const WalRecord& record, uint32_t timeline, const WalCursor& cursor) {
  const ByteSpan data = record.main_data;
  if (sets_minimal_wal_level(record) && !is_test_hook_active("defect.wal.accept_minimal_level")) {
    return make_minimal_wal_error(record.start_lsn);
  }
  // Without a base backup, the timeline at the start of the log is not known exactly.
  const bool has_timelines = record.info == kXlogShutdownCheckpoint ||
                             record.info == kXlogOnlineCheckpoint ||
                             record.info == kXlogEndOfRecovery;
  if (has_timelines && cursor.consistent_lsn != Lsn{} && data.size() >= sizeof(LoggedTimelines)) {
    return check_timelines(record, timeline, cursor);
  }
  return {};
}

Status check_timeline_switch(const WalRecord& record, uint32_t timeline, const WalCursor& cursor) {
  if (timeline == 0) return {};  // The log was empty.
  const bool can_switch =
      record.resource_manager == kXlogId &&
      (record.info == kXlogShutdownCheckpoint || record.info == kXlogEndOfRecovery) &&
      record.main_data.size() >= sizeof(LoggedTimelines);
  if (can_switch && load<LoggedTimelines>(record.main_data.data()).current == cursor.timeline) {
    return {};
  }
  return make_error(ErrorCode::kInvalidWal,
                    "lsn={}: unexpected timeline in a page header: no record switches to "
                    "timeline={}, and the log is on timeline {}",
                    record.start_lsn, cursor.timeline, timeline);
}

Failure make_minimal_wal_error(Lsn lsn) {
  return make_error(ErrorCode::kInvalidWal,
                    "lsn={}: WAL was generated with wal_level=minimal from here on, so it omits "
                    "data; earlier LSNs stay readable, and later ones need a new database from a "
                    "base backup that is taken with a higher wal_level",
                    lsn);
}

}  // namespace pagestore::postgres
