#include "validation/database_validation.h"

#include <fmt/ranges.h>

#include "postgres/state/restored_directory.h"
#include "validation/backup_checks.h"
#include "validation/minimal_wal_search.h"

namespace pagestore {
namespace {

using enum ValidationState;

// For an import of release 0.1.0. validation is valid so far.
Task<Status> check_legacy_wal(Scheduler& scheduler, Database& database, postgres::WalCursor cursor,
                              postgres::ControlState state, Validation& validation) {
  CO_ASSIGN_OR_RETURN(validation.minimal_wal_lsn,
                      co_await find_minimal_wal_in_pages(database, cursor.end_lsn));
  CO_ASSIGN_OR_RETURN(const std::optional<Lsn> logged_lsn,
                      co_await find_minimal_wal_in_log(scheduler, database, state.consistent_lsn));
  std::vector<std::string> causes;
  if (!logged_lsn) {
    causes.push_back(fmt::format(
        "release 0.1.0 has accepted WAL of wal_level=minimal, which omits rows, and the "
        "log below retention_lsn={} is released, so only the source shows whether it "
        "has had that level",
        database.get_route().retention_lsn));
  } else if (*logged_lsn != Lsn{}) {
    validation.minimal_wal_lsn = *logged_lsn;
  }
  CO_ASSIGN_OR_RETURN(const auto backup, parse_backup_control_file(state));
  if (cursor.hint_logging == postgres::HintLogging::kOn && !backup.has_data_checksums &&
      !backup.has_wal_log_hints) {
    causes.emplace_back(
        "release 0.1.0 has replayed a change to wal_log_hints=on, so pd_lsn of all-visible heap "
        "pages is that of the source, not that of a recovery of the base backup");
  }
  if (!causes.empty()) {
    validation.state = kUndecidable;
    validation.cause = fmt::to_string(fmt::join(causes, "; "));
  }
  co_return {};
}

// Updates validation after each check, so that it has the results that precede a failure.
Task<Status> run_checks(Scheduler& scheduler, Database& database, WalPosition position,
                        Validation& validation) {
  const postgres::WalCursor& cursor = position.cursor;
  const Lsn retention_lsn = database.get_route().retention_lsn;
  // If release 0.2.0 or earlier has appended the end of a backup without a manifest, only the
  // control page has that LSN.
  const Lsn stated_lsn = cursor.consistent_lsn == kMaxLsn ? Lsn{} : cursor.consistent_lsn;
  const Lsn known_lsn = std::max(stated_lsn, position.backup_end_lsn);
  validation.first_readable_lsn = known_lsn != Lsn{} ? known_lsn : cursor.end_lsn;
  CO_ASSIGN_OR_RETURN(
      PageData control_page,
      co_await database.get_page(postgres::kControlKey,
                                 std::max(validation.first_readable_lsn, retention_lsn)));
  const postgres::ControlState state = postgres::decode_control_state(control_page.bytes);
  if (state.format_version == 0) {  // A writer other than `database create` imports no such page.
    validation = {kValid, known_lsn};
    co_return {};
  }
  if (state.consistent_lsn > cursor.end_lsn) {
    validation = {};
    co_return {};
  }
  validation = {kValid, state.consistent_lsn};
  if (state.has_checked_wal == 0) {
    CO_RETURN_IF_ERROR(co_await check_legacy_wal(scheduler, database, cursor, state, validation));
  }
  const Lsn lsn = std::max({state.consistent_lsn, known_lsn, retention_lsn});
  CO_ASSIGN_OR_RETURN(control_page, co_await database.get_page(postgres::kControlKey, lsn));
  CO_ASSIGN_OR_RETURN(const BackupDefect defect,
                      co_await find_backup_defect(database, lsn, control_page.bytes));
  if (defect) {
    validation.state = kRefused;
    validation.cause = *defect;
  }
  co_return {};
}

}  // namespace

Task<Result<Validation>> validate_database(Scheduler& scheduler, Database& database) {
  database.skip_range_check();
  CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database.get_wal_position());
  if (position.is_before_consistency_point()) co_return Validation{};
  if (position.cursor.consistent_lsn == Lsn{}) co_return Validation{kValid};
  Validation validation;
  if (const Status status = co_await run_checks(scheduler, database, position, validation);
      !status) {
    if (status.error().code != ErrorCode::kCorruption) co_return Failure(status.error());
    validation.state = kBlocked;
    validation.cause = to_string(status.error());
  }
  co_return validation;
}

}  // namespace pagestore
