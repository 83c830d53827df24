#include "log/archive/backlog_archiver.h"

#include "base/log.h"
#include "log/archive/journal_cleaner.h"

namespace pagestore {
namespace {

bool should_archive(const Replica& replica) {
  return replica.count_unarchived_bytes() >=
             replica.get_environment().options.archive_object_bytes &&
         !is_archived_elsewhere(replica);
}

Task<> archive_backlog(ReplicaPtr replica) {
  LogEnvironment& environment = replica->get_environment();
  const uint64_t epoch = replica->get_promised_epoch();
  Backoff backoff(environment.runtime, 50ms, 2s);
  if (!environment.shares_disk_with_archive.has_value()) {
    environment.shares_disk_with_archive =
        co_await environment.context.object_store.shares_file_system(
            environment.context.data_directory + "/journal");
  }
  while (replica->get_promised_epoch() == epoch && should_archive(*replica)) {
    const Status status =
        co_await archive_entries(replica, environment.options.archive_object_bytes - 1);
    if (status || is_archived_elsewhere(*replica)) continue;
    log_warning("archive_failed",
                {{"database_id", replica->get_database_id()}, {"error", status.error()}});
    co_await backoff.sleep();
  }
  environment.archiving_replicas.erase(replica.get());
}

}  // namespace

bool ArchivePacer::should_wait(const Replica& replica) {
  constexpr Duration kProgressTimeout = 1s;
  const LogEnvironment& environment = replica.get_environment();
  const uint64_t backlog_bytes = replica.count_unarchived_bytes();
  if (archived_index_ != replica.get_archived_index()) {
    archived_index_ = replica.get_archived_index();
    max_backlog_bytes_ = backlog_bytes + environment.options.archive_object_bytes / 2;
  }
  return environment.shares_disk_with_archive.value_or(false) &&
         environment.journal.is_disk_limited() &&
         backlog_bytes > std::max(max_backlog_bytes_, environment.options.cache_bytes / 2) &&
         !replica.get_slot(replica.get_archived_index() + 1).cached_payload.expired() &&
         environment.runtime.get_time() < replica.get_archive_time() + kProgressTimeout;
}

void start_archiving_backlog(const ReplicaPtr& replica) {
  LogEnvironment& environment = replica->get_environment();
  if (should_archive(*replica) && environment.archiving_replicas.insert(replica.get()).second) {
    environment.tasks.spawn(archive_backlog(replica));
  }
}

}  // namespace pagestore
