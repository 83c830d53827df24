#include "shard/readable_range.h"

#include "postgres/recovery_checks.h"
#include "postgres/state/restored_directory.h"
#include "postgres/state/state_keys.h"

namespace pagestore {
namespace {

using postgres::ControlState;
using postgres::kControlKey;

// After this time the control page alone decides, so that reads do not depend on the log's leader.
constexpr Duration kLeaderTimeout = 200ms;
// After this time the leader is asked too, so that reads do not depend on the control page's shard.
constexpr Duration kControlPageTimeout = 300ms;
// Two for each image of the control page, which has one for every 256 changes.
constexpr int kMaxSearchStepCount = 1024;

Task<Result<ControlState>> read_control_state(Database& database, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const PageData page, co_await database.get_page(kControlKey, lsn));
  co_return postgres::decode_control_state(page.bytes);
}

// For a log that version 0.1.0 accepted. An image of the control page that it stored lacks
// minimal_wal_lsn, so this also reads the page before each retained image. Returns kMaxLsn if no
// version up to lsn shows the change.
Task<Result<Lsn>> find_minimal_wal_lsn(Database& database, Lsn lsn) {
  Lsn found_lsn = kMaxLsn;
  for (int step_count = 0; step_count < kMaxSearchStepCount; ++step_count) {
    // First, because a read would add a cached image.
    CO_ASSIGN_OR_RETURN(const auto versions, co_await database.explain(kControlKey, lsn));
    CO_ASSIGN_OR_RETURN(const ControlState state, co_await read_control_state(database, lsn));
    if (state.format_version == 0) break;
    if (state.minimal_wal_lsn != Lsn{}) {
      found_lsn = state.minimal_wal_lsn;
    } else if (state.parameters.wal_level == postgres::kMinimalWalLevel) {
      found_lsn = lsn;
    }
    const Lsn retention_lsn = database.get_route().retention_lsn;
    if (versions.empty() || versions.front().kind != PieceKind::kImage || lsn <= retention_lsn) {
      break;
    }
    lsn = std::max(retention_lsn, std::min(versions.front().lsn, lsn - 1));
  }
  co_return found_lsn;
}

Task<> fetch_log_status(Database& database, std::optional<Result<LogStatus>>& status,
                        Signal& completed) {
  status = co_await database.get_log_status();
  completed.notify_all();
}

Task<> store_status(Future<Status> future, std::optional<Status>& status, Signal& completed) {
  status = co_await future;
  completed.notify_all();
}

}  // namespace

ReadableRange::ReadableRange(Scheduler& scheduler, Database& database)
    : scheduler_(scheduler),
      database_(database),
      lookup_signal_(scheduler),
      lookup_(scheduler, [this] { return look_up_range(); }) {}

void ReadableRange::restore_bounds(Bounds bounds) {
  if (bounds.first_lsn == kMaxLsn) return;
  first_lsn_ = bounds.first_lsn;
  minimal_wal_lsn_ = bounds.end_lsn;
  complete_lsn_ = bounds.complete_lsn;
  known_through_lsn_ = kMaxLsn;
}

Task<Status> ReadableRange::check_lsn(Lsn lsn, Lsn replayed_lsn) {
  const auto is_decided = [&] { return known_through_lsn_ != Lsn{} && lsn <= known_through_lsn_; };
  replayed_lsn_ = std::max(replayed_lsn_, replayed_lsn);
  // The message of a refusal names the consistency point if the log has reached it meanwhile.
  if (!is_decided() || first_lsn_ == kMaxLsn) {
    Status status = co_await wait_for_lookup(lsn);
    if (is_known_readable(lsn)) {
      if (!is_known_complete(lsn) && prefetch_task_.get_task_count() == 0) {
        // The log may not have reached lsn.
        prefetch_task_.spawn(
            prefetch_tablespace_check(is_known_readable(replayed_lsn) ? replayed_lsn : lsn));
      }
      co_return {};
    }
    // A lookup that is slow, or whose LSN retention has passed, says nothing about lsn.
    if (!status && (status.error().code == ErrorCode::kLsnTooOld ||
                    status.error().code == ErrorCode::kTimeout)) {
      status.error().code = ErrorCode::kUnavailable;
    }
    CO_RETURN_IF_ERROR(status);
  }
  if (minimal_wal_lsn_ != kMaxLsn && lsn >= minimal_wal_lsn_) {
    co_return postgres::make_minimal_wal_error(minimal_wal_lsn_);
  }
  if (!is_decided() || lsn >= first_lsn_) co_return {};
  if (first_lsn_ == kMaxLsn) {
    co_return make_error(ErrorCode::kLsnTooOld,
                         "lsn={} is below the base backup's consistency point, which the log has "
                         "not reached; append the backup's WAL",
                         lsn);
  }
  co_return make_error(ErrorCode::kLsnTooOld,
                       "lsn={} is below the base backup's consistency point, {}; it is readable "
                       "from there, once the WAL up to it is appended",
                       lsn, first_lsn_);
}

Task<Result<postgres::DeferredTablespaceCheck>> ReadableRange::find_missing_tablespaces(
    Lsn lsn, TimePoint deadline) {
  postgres::DeferredTablespaceCheck result;
  if (is_known_complete(lsn)) co_return result;
  const bool is_import_finished = is_known_readable(lsn);
  const StatePageReader read_page = [&](PageKey key) {
    return database_.get_page(key, lsn, {}, deadline);
  };
  CO_ASSIGN_OR_RETURN(const auto check, co_await read_tablespace_check(read_page));
  const bool has_import_warned = check && !check->missing_tablespaces.empty();
  if (has_import_warned) {
    CO_ASSIGN_OR_RETURN(result, co_await select_missing_tablespaces(read_page, *check));
  }
  if (is_import_finished && result.missing_tablespaces.empty()) {
    complete_lsn_ = std::min(complete_lsn_, has_import_warned ? lsn : Lsn{});
  }
  co_return result;
}

// The shard of the check's page may be down when a read needs it. That read repeats a failed
// lookup.
Task<> ReadableRange::prefetch_tablespace_check(Lsn lsn) {
  std::ignore = co_await find_missing_tablespaces(lsn, kNoDeadline);
}

// Returns early if lsn becomes known as readable.
Task<Status> ReadableRange::wait_for_lookup(Lsn lsn) {
  std::optional<Status> status;
  TaskGroup task;
  task.spawn(store_status(lookup_.request_execution(), status, lookup_signal_));
  while (!status && !is_known_readable(lsn)) co_await lookup_signal_.wait();
  co_return status.value_or(Status());
}

// Only a release that applies check_recoverable to each record stores backup_end_lsn, and a backup
// cannot span a change to wal_level=minimal. The control page still decides about lower LSNs.
Task<> ReadableRange::fetch_leader_first_lsn() {
  co_await sleep_for(scheduler_, kControlPageTimeout);
  const Result<WalPosition> position = co_await database_.get_wal_position();
  if (!position || position->is_importing || position->pending_backup ||
      position->backup_end_lsn == Lsn{}) {
    co_return;
  }
  const Lsn manifest_lsn = position->cursor.consistent_lsn;
  leader_first_lsn_ =
      std::max(position->backup_end_lsn, manifest_lsn == kMaxLsn ? Lsn{} : manifest_lsn);
  lookup_signal_.notify_all();
}

// Returns nullopt after kLeaderTimeout, unless no shard has replayed anything.
Task<std::optional<Result<LogStatus>>> ReadableRange::ask_leader() {
  if (replayed_lsn_ == Lsn{}) co_return co_await database_.get_log_status();
  std::optional<Result<LogStatus>> status;
  Signal completed(scheduler_);
  TaskGroup task;
  task.spawn(fetch_log_status(database_, status, completed));
  if (!status) co_await completed.wait_until(scheduler_.get_time() + kLeaderTimeout);
  co_return status;
}

Task<Status> ReadableRange::look_up_range() {
  if (known_through_lsn_ == kMaxLsn) co_return {};
  TaskGroup leader_task;
  leader_task.spawn(fetch_leader_first_lsn());
  std::optional<Result<LogStatus>> answer = co_await ask_leader();
  Status page_status;
  if (!answer || !*answer) {
    if (replayed_lsn_ == Lsn{}) co_return Failure(answer->error());
    page_status = co_await read_range(replayed_lsn_);
    if (page_status || page_status.error().code != ErrorCode::kCorruption) co_return page_status;
    answer = co_await database_.get_log_status();
    CO_RETURN_IF_ERROR(*answer);
  }
  const LogStatus& status = **answer;
  if (status.import_lsn != Lsn{}) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the import of the base backup is unfinished; if it has been interrupted, "
                         "delete the database and create it again");
  }
  if (status.cursor.end_lsn == Lsn{}) co_return {};
  if (status.cursor.consistent_lsn == Lsn{}) {
    first_lsn_ = Lsn{};
    known_through_lsn_ = kMaxLsn;
    co_return {};
  }
  // An LSN that this worker has replayed usually decides, and needs no wait for a lagging shard.
  if (page_status && replayed_lsn_ != Lsn{}) page_status = co_await read_range(replayed_lsn_);
  if (page_status && known_through_lsn_ != kMaxLsn)
    page_status = co_await read_range(status.cursor.end_lsn);
  if (!page_status) {
    if (page_status.error().code != ErrorCode::kCorruption) co_return page_status;
    // The loss of the control page must not fail the reads of other pages.
    Lsn consistent_lsn = status.cursor.consistent_lsn;
    if (consistent_lsn == kMaxLsn) {  // The backup had no manifest.
      CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database_.get_wal_position());
      if (position.backup_end_lsn == Lsn{}) co_return page_status;
      consistent_lsn = position.backup_end_lsn;
    }
    first_lsn_ = consistent_lsn;
  }
  // A writer other than `database create` imports no control page.
  if (first_lsn_ == Lsn{} && status.cursor.consistent_lsn != kMaxLsn) {
    first_lsn_ = status.cursor.consistent_lsn;
  }
  // Each later record passes check_recoverable.
  if (first_lsn_ != kMaxLsn) known_through_lsn_ = kMaxLsn;
  co_return {};
}

// lsn is at or above the start of the log.
Task<Status> ReadableRange::read_range(Lsn lsn) {
  lsn = std::max(lsn, database_.get_route().retention_lsn);
  CO_ASSIGN_OR_RETURN(const ControlState state, co_await read_control_state(database_, lsn));
  const bool has_backup = state.format_version != 0;
  const bool is_unchecked = has_backup && state.has_checked_wal == 0;
  if (is_unchecked) {
    CO_ASSIGN_OR_RETURN(const Lsn found_lsn, co_await find_minimal_wal_lsn(database_, lsn));
    minimal_wal_lsn_ = std::min(minimal_wal_lsn_, found_lsn);
  }
  first_lsn_ = std::min(first_lsn_, has_backup ? state.consistent_lsn : Lsn{});
  const bool is_final = !is_unchecked && first_lsn_ != kMaxLsn;
  known_through_lsn_ = std::max(known_through_lsn_, is_final ? kMaxLsn : lsn);
  co_return {};
}

}  // namespace pagestore
