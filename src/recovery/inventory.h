// Collects what the log servers report during a recovery.
#pragma once

#include <set>

#include "recovery/database_plan.h"
#include "recovery/metadata_recovery.h"

namespace pagestore::recovery {

struct ClusterInventory {
  ServerTable servers;
  std::map<DatabaseId, DatabaseSources> databases;  // Without their backups.
  // The log disks of the backup whose servers have started with another disk.
  std::vector<LogMemberRecord> absent_disks;
  // The databases with any object, except unfinished copies. `databases` can lack them.
  std::set<DatabaseId> stored_ids;
  std::set<DatabaseId> marked_copy_ids;  // See make_copy_marker_name.
};

// Returns when every log server that is in known_servers, has registered or is a voter of a log has
// reported all its workers or is lost. Returns kTimeout, with the missing names, after
// options.timeout. Ignores the reports that etcd has stored before min_report_revision.
Task<Result<ClusterInventory>> collect_inventory(Runtime& runtime, MetadataStore& store,
                                                 std::vector<ServerRecord> known_servers,
                                                 RecoveryOptions options,
                                                 uint64_t min_report_revision);

}  // namespace pagestore::recovery
