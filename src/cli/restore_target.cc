#include "cli/restore_target.h"

#include "cli/restore_state.h"
#include "cli/restore_time.h"
#include "cli/retention_retry.h"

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
Task<Result<postgres::ControlState>> read_consistent_state(ClientContext& context,
                                                           Database& database, LogEnd end) {
  const Lsn end_lsn = end.lsn;
  if (end_lsn == Lsn{}) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the database is empty: it was not created from a base backup, or the "
                         "import has not finished");
  }
  SnapshotReader reader(context, database, end_lsn);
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
Task<Result<postgres::Timestamp>> find_time_after_backup(ClientContext& context, Database& database,
                                                         const postgres::ControlState& state,
                                                         postgres::Timestamp min_time,
                                                         Lsn first_lsn, Lsn end_lsn) {
  CO_ASSIGN_OR_RETURN(const auto backup, parse_backup_control_file(state));
  const postgres::Timestamp lower_bound = postgres::make_timestamp(backup.checkpoint.unix_time);
  const postgres::Timestamp upper_bound{lower_bound.microseconds +
                                        postgres::kMaxCheckpointTimeError.count()};
  min_time = std::max(min_time, lower_bound);
  if (min_time >= upper_bound) co_return min_time;
  // Any commit in the log follows the backup's start. The search refuses a time before this one.
  CO_ASSIGN_OR_RETURN(const auto included_time,
                      co_await find_latest_time(context, database, first_lsn));
  if (included_time != postgres::Timestamp{}) co_return min_time;
  CO_ASSIGN_OR_RETURN(const auto first_time,
                      co_await find_first_time(context, database, first_lsn, end_lsn));
  co_return std::clamp(first_time.value_or(upper_bound), min_time, upper_bound);
}

}  // namespace

Task<Result<TimeRange>> find_restorable_times(ClientContext& context, Database& database) {
  database.skip_range_check();
  CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database.get_log_status());
  const Lsn end_lsn = status.cursor.end_lsn;
  const LogEnd log_end{end_lsn, status};
  CO_ASSIGN_OR_RETURN(const auto state, co_await read_consistent_state(context, database, log_end));
  co_return co_await run_from_retention_lsn(
      // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): the callee owns it.
      context, database, [&](Lsn retention_lsn, auto lease) -> Task<Result<TimeRange>> {
        const Lsn first_lsn = std::max(state.consistent_lsn, retention_lsn);
        const SnapshotReader lease_holder(context, database, first_lsn, lease);
        CO_ASSIGN_OR_RETURN(auto start, co_await find_latest_time(context, database, first_lsn));
        CO_ASSIGN_OR_RETURN(start, co_await find_time_after_backup(context, database, state, start,
                                                                   first_lsn, end_lsn));
        CO_ASSIGN_OR_RETURN(const auto end, co_await find_latest_time(context, database, end_lsn));
        co_return TimeRange{start, end};
      });
}

void RestoreTarget::declare_options(ArgumentList& arguments) {
  arguments.add_option("--lsn", "LSN", lsn_,
                       "Include the records that end at or below LSN (default: the whole log)");
  arguments.add_option("--time", "TIMESTAMP", time_text_,
                       "Stop before the first commit after TIMESTAMP, as recovery_target_time "
                       "does; for example '2027-01-06 08:19:24.5+01'");
}

Status RestoreTarget::parse_options() {
  if (lsn_ && time_text_) {
    return make_error(ErrorCode::kInvalidArgument, "--lsn and --time exclude each other");
  }
  if (time_text_) {
    ASSIGN_OR_RETURN(time_, postgres::parse_timestamp(*time_text_));
  }
  return {};
}

std::string RestoreTarget::format_option() const {
  if (!lsn_ && !time_text_) return "the newest LSN";
  return lsn_ ? fmt::format("--lsn {}", *lsn_) : fmt::format("--time '{}'", time_);
}

Task<Result<postgres::RestorePoint>> RestoreTarget::resolve_point(ClientContext& context,
                                                                  Database& database) const {
  CO_ASSIGN_OR_RETURN(const LogEnd end,
                      co_await find_log_end(context, database, lsn_.value_or(Lsn{})));
  // The search reads the end of the log, which can be unreadable although the target is not.
  CO_ASSIGN_OR_RETURN(const auto whole_log,
                      co_await context.client.open_database(database.get_route().name,
                                                            database.get_route().database_id));
  whole_log->skip_range_check();
  CO_ASSIGN_OR_RETURN(const auto state, co_await read_consistent_state(context, *whole_log, end));
  CO_ASSIGN_OR_RETURN(const Lsn lsn, co_await resolve_lsn(context, *whole_log, end, state));
  // The log can have continued on a later timeline than the one at lsn.
  const uint32_t last_timeline =
      end.status ? end.status->cursor.timeline : state.checkpoint.timeline;
  co_return postgres::RestorePoint{
      .lsn = lsn, .new_timeline = last_timeline + 1, .unix_time = std::time(nullptr)};
}

Task<Result<Lsn>> RestoreTarget::resolve_lsn(ClientContext& context, Database& database,
                                             const LogEnd& end,
                                             const postgres::ControlState& state) const {
  if (!lsn_ && !time_text_) {
    if (end.status) co_return end.lsn;
    co_return make_unknown_end_error(end, "a proof that this is the newest LSN");
  }
  if (lsn_) {
    if (*lsn_ >= state.consistent_lsn) co_return end.resolve_read_lsn(*lsn_);
    co_return make_error(ErrorCode::kLsnTooOld,
                         "lsn={} is below the base backup's consistent point, {}", *lsn_,
                         state.consistent_lsn);
  }
  co_return co_await run_from_retention_lsn(
      // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): the callee owns it.
      context, database, [&](Lsn retention_lsn, auto lease) -> Task<Result<Lsn>> {
        const Lsn first_lsn = std::max(state.consistent_lsn, retention_lsn);
        // One lease covers every LSN of the search.
        const SnapshotReader lease_holder(context, database, first_lsn, lease);
        if (!end.status) {
          CO_ASSIGN_OR_RETURN(const auto latest_time,
                              co_await find_latest_time(context, database, end.lsn));
          if (latest_time <= time_) {
            co_return make_unknown_end_error(end, fmt::format("a commit after time='{}'", time_));
          }
        }
        CO_ASSIGN_OR_RETURN(
            const auto backup_time,
            co_await find_time_after_backup(context, database, state, time_, first_lsn, end.lsn));
        if (time_ < backup_time) {
          co_return make_error(ErrorCode::kLsnTooOld,
                               "time='{}' precedes the base backup, which can have started as late "
                               "as '{}'. Use --lsn {} to restore the backup itself",
                               time_, backup_time, state.consistent_lsn);
        }
        co_return co_await find_lsn_of_time(context, database, time_, first_lsn, end.lsn);
      });
}

}  // namespace pagestore
