#include "cli/validation_report.h"

#include "base/log.h"

namespace pagestore {
namespace {

constexpr Duration kValidationTimeout = 20s;

// Returns check_readable.
Task<Status> poll_route(Runtime& runtime, Database& database, TimePoint deadline) {
  Backoff backoff(runtime, 1ms, 1s);
  const auto is_pending = [&] {
    return database.get_route().validation.state == ValidationState::kPending;
  };
  while (is_pending() && runtime.get_time() < deadline) {
    co_await backoff.sleep();
    co_await database.get_route_cache().confirm_route(deadline);
  }
  co_return check_readable(database.get_route().validation, database.get_route().name);
}

}  // namespace

Task<Status> wait_for_validation(Runtime& runtime, Database& database) {
  if (database.get_route().validation.is_readable()) co_return {};
  if (const Result<WalPosition> position = co_await database.get_wal_position();
      position && position->is_before_consistency_point()) {
    log_warning("database_not_readable",
                {{"error", "the log has not reached the base backup's consistency point"}});
    co_return {};
  }
  const Status status =
      co_await poll_route(runtime, database, runtime.get_time() + kValidationTimeout);
  if (status || database.get_route().validation.state == ValidationState::kRefused) {
    co_return status;
  }
  log_warning("database_not_readable", {{"error", status.error().message}});
  co_return {};
}

Task<> log_failed_validation(Runtime& runtime, Database& database) {
  if (const Status status = co_await poll_route(runtime, database, kNoDeadline); !status) {
    log_error("database_not_readable",
              {{"database", database.get_route().name}, {"error", status.error()}});
  }
}

}  // namespace pagestore
