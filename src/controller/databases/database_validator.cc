#include "controller/databases/database_validator.h"

#include "base/log.h"
#include "base/metrics.h"
#include "validation/database_validation.h"
#include "validation/import_check.h"

namespace pagestore {
namespace {

Gauge& unreadable_databases_gauge =
    get_gauge("controller_unreadable_databases",
              "Databases whose validation is refused, undecidable or blocked");

// Spreads the first attempts after an upgrade: 100 databases a second.
constexpr Duration kStartSpacing = 10ms;
// Between the attempts for a database without activity, which can have been missed.
constexpr Duration kMinIdleInterval = 1s;
constexpr Duration kMaxIdleInterval = 10min;
// The reads of an attempt are activity themselves.
constexpr Duration kBlockedInterval = 10s;
constexpr Duration kCallTimeout = 10s;

constexpr Duration kActivationPollInterval = 1s;

// A database that predates version 9 and has a base backup.
bool has_unchecked_import(const DatabaseRecord& database) {
  return database.import_state->files == StoredFileState::kUnchecked &&
         database.validation->first_readable_lsn != Lsn{};
}

bool needs_operator(const DatabaseRecord& database) {
  const Validation& validation = *database.validation;
  return !database.is_deleted && !validation.is_readable() &&
         validation.state != ValidationState::kPending;
}

}  // namespace

DatabaseValidator::~DatabaseValidator() { unreadable_databases_gauge.Set(0); }

void DatabaseValidator::on_database_change(const DatabaseRecord* previous,
                                           const DatabaseRecord& current) {
  if (previous != nullptr && needs_operator(*previous)) --unreadable_count_;
  if (needs_operator(current)) ++unreadable_count_;
  unreadable_databases_gauge.Set(static_cast<double>(unreadable_count_));
  if (previous == nullptr && is_unfinished(current.id)) {
    tasks_.spawn(validate_until_finished(current.id));
  }
  if (has_unchecked_import(current) && get_active_version() < 9 &&
      !std::exchange(awaits_activation_, true)) {
    tasks_.spawn(check_imports_after_activation());
  }
}

Task<> DatabaseValidator::check_imports_after_activation() {
  while (get_active_version() < 9) co_await sleep_for(context_.runtime, kActivationPollInterval);
  for (const auto& [id, database] : context_.catalog.get_databases()) {
    if (is_unfinished(id) && !activities_.contains(id)) tasks_.spawn(validate_until_finished(id));
  }
}

void DatabaseValidator::record_activity(DatabaseId database_id) {
  const auto entry = activities_.find(database_id);
  if (entry == activities_.end()) return;
  entry->second.is_new = true;
  entry->second.signal.notify_all();
}

bool DatabaseValidator::is_unfinished(DatabaseId database_id) const {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  return database != nullptr && (!database->validation->is_finished() ||
                                 (has_unchecked_import(*database) && get_active_version() >= 9));
}

Task<> DatabaseValidator::validate_until_finished(DatabaseId database_id) {
  Runtime& runtime = context_.runtime;
  Activity& activity = activities_.emplace(database_id, Activity{Signal(runtime)}).first->second;
  Backoff idle_backoff(runtime, kMinIdleInterval, kMaxIdleInterval);
  Backoff active_backoff(runtime, 5ms, 100ms);
  for (Duration delay = kStartSpacing * std::ssize(activities_); is_unfinished(database_id);
       delay = idle_backoff.take_delay()) {
    if (!activity.is_new) co_await activity.signal.wait_until(runtime.get_time() + delay);
    if (std::exchange(activity.is_new, false)) {
      idle_backoff.reset();
    } else if (attempt_count_ >= kMaxAttemptCount / 2) {
      continue;
    }
    ++attempt_count_;
    const Status status = co_await attempt_validation(database_id);
    --attempt_count_;
    if (!status && is_unfinished(database_id)) {
      log_warning("validation_retried", {{"database_id", database_id}, {"error", status.error()}});
    }
    const DatabaseRecord* database = context_.catalog.find_database(database_id);
    const bool is_blocked =
        database != nullptr && (database->validation->state == ValidationState::kBlocked ||
                                (!status && status.error().code == ErrorCode::kCorruption));
    co_await sleep_for(runtime, is_blocked ? kBlockedInterval : active_backoff.take_delay());
  }
  activities_.erase(database_id);
}

Task<Result<DatabaseRoute>> DatabaseValidator::get_route(DatabaseId database_id) const {
  co_return context_.catalog.get_route(database_id);
}

Task<Status> DatabaseValidator::attempt_validation(DatabaseId database_id) {
  co_await context_.hold_at_hook("hold.validation");
  const Semaphore::Permit permit = co_await permits_.acquire();
  CO_ASSIGN_OR_RETURN(DatabaseRoute route, context_.catalog.get_route(database_id));
  if (!route.log.is_created) co_return {};
  Database database(
      context_.runtime, context_.endpoint, std::move(route),
      [this, database_id](DatabaseRoute::Version /*known*/) { return get_route(database_id); },
      kCallTimeout);
  if (database.get_route().validation.is_finished())
    co_return co_await store_import_state(database);
  CO_ASSIGN_OR_RETURN(const Validation result,
                      co_await validate_database(context_.runtime, database));
  if (result.state == ValidationState::kPending ||
      result.state == database.get_route().validation.state) {
    co_return {};
  }
  const auto store_result = [result](CatalogWriter::DatabaseEdit& edit) -> Status {
    if (!edit.record.validation->is_finished()) edit.record.validation = result;
    return {};
  };
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(database_id, store_result));
  const std::string& name = database.get_route().name;
  if (const Status status = check_readable(result, name); !status) {
    log_error("database_not_readable", {{"database", name}, {"error", status.error()}});
  } else {
    log_info("database_validated",
             {{"database", name}, {"first_readable_lsn", result.first_readable_lsn}});
  }
  co_return {};
}

Task<Status> DatabaseValidator::store_import_state(Database& database) {
  const DatabaseId database_id = database.get_route().database_id;
  if (!is_unfinished(database_id)) co_return {};  // An operator has accepted it.
  CO_ASSIGN_OR_RETURN(const ImportState state, co_await check_import(context_.runtime, database));
  const auto store_state = [state](CatalogWriter::DatabaseEdit& edit) -> Status {
    edit.record.import_state->files = state.files;
    if (state.source == SourceState::kPresent) edit.record.import_state->source = state.source;
    return {};
  };
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(database_id, store_state));
  if (state.files == StoredFileState::kUnfiltered) {
    log_warning("import_has_unfiltered_files",
                {{"database", database.get_route().name},
                 {"effect", "tokens of this database cannot read it; import it again"}});
  }
  // A recovery from the archive lacks the mark.
  if (state.source == SourceState::kPresent)
    CO_RETURN_IF_ERROR(co_await backups_.save_database(database_id));
  co_return {};
}

Task<Result<Validation>> DatabaseValidator::accept_database(AcceptDatabaseRequest request) {
  const auto accept = [](CatalogWriter::DatabaseEdit& edit) -> Status {
    Validation& validation = *edit.record.validation;
    if (validation.state == ValidationState::kUndecidable ||
        validation.state == ValidationState::kBlocked) {
      validation.state = ValidationState::kAccepted;
    }
    return check_readable(validation, edit.record.name);
  };
  record_activity(request.database_id);
  CO_RETURN_IF_ERROR(co_await context_.writer.confirm_term());
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(request.database_id, accept));
  // A recovery of etcd repeats a validation, but cannot repeat an operator's decision.
  if (const auto saved = co_await backups_.save_database(request.database_id); !saved) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the database is accepted, but that is not in the backup yet: {}",
                         saved.error());
  }
  CO_ASSIGN_OR_RETURN(const DatabaseRoute route, context_.catalog.get_route(request.database_id));
  co_return route.validation;
}

Task<Result<EmptyResponse>> DatabaseValidator::record_source(RecordSourceRequest request) {
  if (get_active_version() < 9)
    co_return make_error(ErrorCode::kUnavailable, "a database's source needs active_version=9");
  const auto set_source = [](CatalogWriter::DatabaseEdit& edit) -> Status {
    edit.record.import_state->source = SourceState::kPresent;
    return {};
  };
  CO_RETURN_IF_ERROR(co_await context_.writer.confirm_term());
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(request.database_id, set_source));
  if (const auto saved = co_await backups_.save_database(request.database_id); !saved) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the database's source is not in the backup yet: {}", saved.error());
  }
  co_return EmptyResponse{};
}

}  // namespace pagestore
