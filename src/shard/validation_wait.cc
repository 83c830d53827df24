#include "shard/validation_wait.h"

#include "runtime/concurrency.h"

namespace pagestore {
namespace {

// position is before the consistency point.
Status check_may_become_readable(const WalPosition& position, Lsn lsn, bool has_timed_out) {
  if (position.is_importing) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the import of the base backup is unfinished; if it has been interrupted, "
                      "delete the database and create it again");
  }
  const postgres::WalCursor& cursor = position.cursor;
  const bool is_stated = cursor.consistent_lsn != kMaxLsn;
  const bool is_too_old = is_stated ? lsn < cursor.consistent_lsn : lsn <= cursor.end_lsn;
  if (!is_too_old && !has_timed_out) return {};
  return make_error(is_too_old ? ErrorCode::kLsnTooOld : ErrorCode::kTimeout,
                    "lsn={} {} the base backup's consistency point, {}which the log has not "
                    "reached; append the backup's WAL",
                    lsn, is_too_old ? "is below" : "is not readable before",
                    is_stated ? to_string(cursor.consistent_lsn) + ", " : "");
}

}  // namespace

Task<Status> wait_until_readable(HostedDatabase& database, Lsn lsn, TimePoint deadline) {
  const auto is_pending = [&] {
    return database.get_route().validation.state == ValidationState::kPending;
  };
  Signal& signal = database.get_route_signal();
  std::optional<Result<WalPosition>> position;
  TaskGroup position_task;
  if (is_pending()) {
    position_task.spawn(store_result(database.get_client().get_wal_position(), position, signal));
  }
  for (bool has_timed_out = false; is_pending();) {
    if (position && *position && (*position)->is_before_consistency_point()) {
      CO_RETURN_IF_ERROR(check_may_become_readable(**position, lsn, has_timed_out));
    }
    if (has_timed_out) break;
    has_timed_out = !co_await signal.wait_until(deadline);
  }
  co_return check_readable_at(database.get_route().validation, database.get_route().name, lsn);
}

}  // namespace pagestore
