#include "log/archive/backlog_archiver.h"

#include "base/log.h"
#include "log/archive/archive_uploader.h"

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

void start_archiving_backlog(const ReplicaPtr& replica) {
  LogEnvironment& environment = replica->get_environment();
  if (should_archive(*replica) && environment.archiving_replicas.insert(replica.get()).second) {
    environment.tasks.spawn(archive_backlog(replica));
  }
}

}  // namespace pagestore
