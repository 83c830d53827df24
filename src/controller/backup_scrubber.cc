#include "controller/backup_scrubber.h"

#include "base/log.h"
#include "integrity/scrub_options.h"

namespace pagestore {

BackupScrubber::BackupScrubber(const TermContext& context, BackupWriter& backups)
    : context_(context), backups_(backups) {
  tasks_.spawn(run_periodic_passes());
}

Task<Result<VerifyBackupsRequest::Response>> BackupScrubber::verify_backups(
    VerifyBackupsRequest request) {
  const TimePoint deadline = context_.runtime.get_time() + kMaxHandlerWait / 2;
  const DatabaseRecord* const selected = context_.catalog.find_database(request.database_id);
  const auto is_ancestor = [branch = selected != nullptr ? *selected->branch
                                                         : std::nullopt](DatabaseId id) {
    return branch &&
           std::ranges::count(branch->ancestors, id, &BranchRecord::Ancestor::database_id) > 0;
  };
  const auto find_next_id = [&](DatabaseId after_id) {
    const auto& databases = context_.catalog.get_databases();
    for (auto entry = databases.upper_bound(after_id); entry != databases.end(); ++entry) {
      const DatabaseRecord& database = entry->second.record;
      if ((database.is_deleted ? backups_.has_saved(database.id) : database.log.is_created) &&
          (request.database_id == DatabaseId::kNone || request.database_id == database.id ||
           (database.is_deleted && is_ancestor(database.id)))) {
        return database.id;
      }
    }
    return DatabaseId::kNone;
  };
  VerifyBackupsRequest::Response response;
  if (request.after_id != DatabaseId::kNone) {
    response.last_id = find_next_id(request.after_id);
    if (response.last_id == DatabaseId::kNone) co_return response;
  }
  do {
    CO_ASSIGN_OR_RETURN(const auto finding, co_await backups_.repair_backup(response.last_id));
    if (finding) response.findings.push_back(*finding);
    if (response.last_id != DatabaseId::kNone && context_.runtime.get_time() >= deadline) break;
    response.last_id = find_next_id(response.last_id);
  } while (response.last_id != DatabaseId::kNone);
  co_return response;
}

// Each term starts by saving every backup, so the first pass is due after a whole interval.
Task<> BackupScrubber::run_periodic_passes() {
  VerifyBackupsRequest request;
  while (true) {
    const bool is_new_pass = request.after_id == DatabaseId::kNone;
    co_await sleep_for(context_.runtime, is_new_pass ? ScrubOptions().interval : 1s);
    const VerifyBackupsRequest::Response response = co_await retry_until_success(
        context_.runtime, 1s, 60s, [&] { return verify_backups(request); },
        [](const Error& error) { log_warning("backup_scrub_failed", {{"error", error}}); });
    request.after_id = response.last_id;
  }
}

}  // namespace pagestore
