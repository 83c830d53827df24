#pragma once

#include <set>

#include "controller/backup_writer.h"

namespace pagestore {

// Removes the shards that have lost their placements from the log's map, and then from the
// record's.
class MapPruner {
 public:
  MapPruner(const TermContext& context, BackupWriter& backups)
      : context_(context), backups_(backups) {}

  void on_database_change(const DatabaseRecord& current);

 private:
  [[nodiscard]] std::vector<ShardId> list_retired_ids(DatabaseId database_id) const;
  Task<> prune_map(DatabaseId database_id);
  Task<Status> remove_retired_shards(DatabaseId database_id);

  const TermContext& context_;
  BackupWriter& backups_;
  std::set<DatabaseId> running_ids_;
  Semaphore permits_{context_.runtime, 4};
  TaskGroup tasks_;
};

}  // namespace pagestore
