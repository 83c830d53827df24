#pragma once

#include "integrity/scrub_pacer.h"
#include "log/replica_table.h"
#include "protocol/scrub_messages.h"

namespace pagestore {

// The scrub passes of a log worker.
class LogScrub {
 public:
  LogScrub(LogEnvironment& environment, const ReplicaTable& table)
      : environment_(environment), table_(table) {}

  // Verifies the archives of the logs that the worker leads, or only that of database_id, and then
  // the journal, which all of its logs share.
  Task<Status> run_pass(uint64_t pass_number, DatabaseId database_id, ScrubPacer& pacer);

  [[nodiscard]] std::vector<DatabaseId> list_skipped_databases(
      const ListSkippedDatabasesRequest& request) const;

 private:
  LogEnvironment& environment_;
  const ReplicaTable& table_;
  absl::btree_map<DatabaseId, uint64_t> pass_numbers_;  // Of the last pass over each archive.
};

}  // namespace pagestore
