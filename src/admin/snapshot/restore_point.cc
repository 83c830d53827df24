#include "admin/snapshot/restore_point.h"

#include "admin/snapshot/log_end.h"
#include "admin/snapshot/restore_time.h"
#include "admin/snapshot/retention_retry.h"

namespace pagestore {
namespace {

// For a LogEnd without a status, which proves nothing about the rest of the log.
Failure make_unknown_end_error(const LogEnd& end, std::string_view missing_record) {
  return make_error(ErrorCode::kUnavailable,
                    "the log has no leader, and the shards have replayed it only up to lsn={}, "
                    "without {}; repeat the command when the log servers are back",
                    end.lsn, missing_record);
}

// Returns the control state at end.lsn, or kInvalidArgument if no LSN of the log is restorable.
Task<Result<postgres::ControlState>> read_consistent_state(AdminSession& session,
                                                           Database& database, LogEnd end) {
  const Lsn end_lsn = end.lsn;
  if (end_lsn == Lsn{}) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the database is empty: it was not created from a base backup, or the "
                         "import has not finished");
  }
  SnapshotReader reader(session, database, end_lsn);
  CO_ASSIGN_OR_RETURN(const auto state, co_await read_control_state(reader));
  if (end_lsn < state.consistent_lsn) {
    if (!end.status) co_return make_unknown_end_error(end, "the end of the base backup");
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the log ends at {}, before the end of the base backup; append its WAL "
                         "with wal append or wal follow",
                         end_lsn);
  }
  co_return state;
}

// Returns the lowest time at or above min_time that is known to follow the commits before the base
// backup, which are in no status page.
Task<Result<postgres::Timestamp>> find_time_after_backup(AdminSession& session, Database& database,
                                                         const postgres::ControlState& state,
                                                         postgres::Timestamp min_time,
                                                         Lsn first_lsn, Lsn end_lsn) {
  CO_ASSIGN_OR_RETURN(const auto backup, parse_backup_control_file(state));
  const postgres::Timestamp lower_bound = postgres::make_timestamp(backup.checkpoint.unix_time);
  // The checkpoint's time is read before its redo LSN is chosen, and that of the file after.
  const int64_t update_time = std::max(backup.checkpoint.unix_time, backup.unix_time);
  const postgres::Timestamp upper_bound{postgres::make_timestamp(update_time).microseconds +
                                        postgres::kMaxCheckpointTimeError.count()};
  min_time = std::max(min_time, lower_bound);
  if (min_time >= upper_bound) co_return min_time;
  // Any commit in the log follows the backup's start. The search refuses a time before this one.
  CO_ASSIGN_OR_RETURN(const auto included_time,
                      co_await find_latest_time(session, database, first_lsn));
  if (included_time != postgres::Timestamp{}) co_return min_time;
  CO_ASSIGN_OR_RETURN(const auto first_time,
                      co_await find_first_time(session, database, first_lsn, end_lsn));
  co_return std::clamp(first_time.value_or(upper_bound), min_time, upper_bound);
}

Task<Result<Lsn>> resolve_lsn(AdminSession& session, Database& database, const LogEnd& end,
                              const postgres::ControlState& state, HistoryTarget target) {
  if (!target.lsn && !target.time) {
    if (end.status) co_return end.lsn;
    co_return make_unknown_end_error(end, "a proof that this is the newest LSN");
  }
  if (target.lsn) {
    if (*target.lsn >= state.consistent_lsn) co_return end.resolve_read_lsn(*target.lsn);
    co_return make_error(ErrorCode::kLsnTooOld,
                         "lsn={} is below the base backup's consistent point, {}", *target.lsn,
                         state.consistent_lsn);
  }
  const postgres::Timestamp time = *target.time;
  co_return co_await run_from_retention_lsn(
      // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): the callee owns it.
      session, database, [&](Lsn retention_lsn, auto lease) -> Task<Result<Lsn>> {
        const Lsn first_lsn = std::max(state.consistent_lsn, retention_lsn);
        // One lease covers every LSN of the search.
        const SnapshotReader lease_holder(session, database, first_lsn, lease);
        if (!end.status) {
          CO_ASSIGN_OR_RETURN(const auto latest_time,
                              co_await find_latest_time(session, database, end.lsn));
          if (latest_time <= time) {
            co_return make_unknown_end_error(end, fmt::format("a commit after time='{}'", time));
          }
        }
        CO_ASSIGN_OR_RETURN(
            const auto backup_time,
            co_await find_time_after_backup(session, database, state, time, first_lsn, end.lsn));
        if (time < backup_time) {
          co_return make_error(ErrorCode::kLsnTooOld,
                               "time='{}' precedes the base backup, which can have started as late "
                               "as '{}'. Use --lsn {} to restore the backup itself",
                               time, backup_time, state.consistent_lsn);
        }
        co_return co_await find_lsn_of_time(session, database, time, first_lsn, end.lsn);
      });
}

}  // namespace

Task<Result<postgres::ControlState>> read_control_state(SnapshotReader& reader) {
  CO_ASSIGN_OR_RETURN(const auto pages, co_await reader.get_pages({&postgres::kControlKey, 1}));
  const auto state = postgres::decode_control_state(pages.front().bytes);
  if (state.format_version == postgres::ControlState::kFormatVersion) co_return state;
  if (state.format_version == 0) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the database was not created from a base backup, so it has no catalogs "
                         "or control state to restore; see database create --from-base-backup");
  }
  co_return make_error(ErrorCode::kUnsupportedFormat,
                       "the control page has format_version={}, expected {}", state.format_version,
                       postgres::ControlState::kFormatVersion);
}

Task<Result<TimeRange>> find_restorable_times(AdminSession& session, Database& database) {
  database.skip_range_check();
  CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database.get_log_status());
  const Lsn end_lsn = status.cursor.end_lsn;
  const LogEnd log_end{end_lsn, status};
  CO_ASSIGN_OR_RETURN(const auto state, co_await read_consistent_state(session, database, log_end));
  co_return co_await run_from_retention_lsn(
      // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): the callee owns it.
      session, database, [&](Lsn retention_lsn, auto lease) -> Task<Result<TimeRange>> {
        const Lsn first_lsn = std::max(state.consistent_lsn, retention_lsn);
        const SnapshotReader lease_holder(session, database, first_lsn, lease);
        CO_ASSIGN_OR_RETURN(auto start, co_await find_latest_time(session, database, first_lsn));
        CO_ASSIGN_OR_RETURN(start, co_await find_time_after_backup(session, database, state, start,
                                                                   first_lsn, end_lsn));
        CO_ASSIGN_OR_RETURN(const auto end, co_await find_latest_time(session, database, end_lsn));
        co_return TimeRange{start, end};
      });
}

Task<Result<postgres::RestorePoint>> resolve_restore_point(AdminSession& session,
                                                           Database& database,
                                                           HistoryTarget target) {
  CO_ASSIGN_OR_RETURN(const LogEnd end,
                      co_await find_log_end(session, database, target.lsn.value_or(Lsn{})));
  // The search reads the end of the log, which can be unreadable although the target is not.
  CO_ASSIGN_OR_RETURN(const auto whole_log,
                      co_await session.client.open_database(database.get_route().name,
                                                            database.get_route().database_id));
  whole_log->skip_range_check();
  CO_ASSIGN_OR_RETURN(const auto state, co_await read_consistent_state(session, *whole_log, end));
  CO_ASSIGN_OR_RETURN(const Lsn lsn, co_await resolve_lsn(session, *whole_log, end, state, target));
  // The log can have continued on a later timeline than the one at lsn.
  const uint32_t last_timeline =
      end.status ? end.status->cursor.timeline : state.checkpoint.timeline;
  co_return postgres::RestorePoint{
      .lsn = lsn, .new_timeline = last_timeline + 1, .unix_time = std::time(nullptr)};
}

}  // namespace pagestore
