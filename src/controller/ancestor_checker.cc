#include "controller/ancestor_checker.h"

#include "base/log.h"
#include "controller/evidence_check.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr Duration kCheckInterval = 2s;
// A leader reports its log for only 3 s after a commit. The other half allows for a late reply.
constexpr Duration kMaxReportInterval = 1500ms;
constexpr size_t kConcurrentCheckCount = 16;

}  // namespace

void AncestorChecker::add_database(const DatabaseRecord& database) {
  if (!*database.branch || database.is_deleted) return;
  for (const BranchRecord::Ancestor& ancestor : (*database.branch)->ancestors) {
    ancestors_[ancestor.database_id].descendant_ids.insert(database.id);
    queue_check(ancestor.database_id);
  }
}

void AncestorChecker::record_commit_lsn(DatabaseId database_id, Lsn commit_lsn) {
  const auto entry = ancestors_.find(database_id);
  if (entry == ancestors_.end() || commit_lsn <= entry->second.commit_lsn) return;
  entry->second.commit_lsn = commit_lsn;
  queue_check(database_id);
}

void AncestorChecker::record_report(const WorkerId& worker) {
  const TimePoint now = context_.runtime.get_time();
  const auto [entry, is_first] = report_times_.try_emplace(worker, now);
  if (!is_first && now - std::exchange(entry->second, now) < kMaxReportInterval) return;
  for (const auto& [database_id, ancestor] : ancestors_) {
    const DatabaseRecord* const database = context_.catalog.find_database(database_id);
    if (database != nullptr && database->log.is_leader(worker)) queue_check(database_id);
  }
}

void AncestorChecker::queue_check(DatabaseId database_id) {
  queued_ids_.insert(database_id);
  if (tasks_.get_task_count() == 0) tasks_.spawn(run_checks());
}

Task<> AncestorChecker::run_checks() {
  do {
    co_await sleep_for(context_.runtime, kCheckInterval);
    co_await context_.hold_at_hook("hold.ancestor_check");
    const std::vector<DatabaseId> ids(queued_ids_.begin(), queued_ids_.end());
    std::ignore =
        co_await run_concurrently(context_.runtime, ids.size(), kConcurrentCheckCount,
                                  [&](size_t index) { return check_ancestor(ids[index]); });
  } while (!queued_ids_.empty());
}

// Queues the database again after a failure, and so always succeeds.
Task<Status> AncestorChecker::check_ancestor(DatabaseId database_id) {
  queued_ids_.erase(database_id);
  const auto is_deleted = [&](DatabaseId id) {
    return context_.catalog.find_database(id) == nullptr;
  };
  std::set<DatabaseId>& descendant_ids = ancestors_.at(database_id).descendant_ids;
  std::erase_if(descendant_ids, is_deleted);
  if (descendant_ids.empty() || is_deleted(database_id)) {
    ancestors_.erase(database_id);
  } else if (const Status status = co_await check_all_evidence(context_, database_id, kMaxLsn);
             !status) {
    log_debug("ancestor_check_failed", {{"database_id", database_id}, {"error", status.error()}});
    queued_ids_.insert(database_id);
  }
  co_return {};
}

}  // namespace pagestore
