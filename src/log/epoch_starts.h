// Tells the objects of a log's history from those of a history that a revert of its disks has
// abandoned, also after the loss of the log.
//
// Every such revert restarts a majority of the replicas. The leader that they elect stores the
// position of its first committed entry, as the empty object databases/<id>/epochs/<epoch>-<index>.
#pragma once

#include "object_store/object_store.h"
#include "protocol/log_entry.h"

namespace pagestore {

// position is that of a committed entry. Its LSN is not stored.
Task<Status> store_epoch_start(ObjectStore& object_store, DatabaseId database_id,
                               LogPosition position);

class EpochStarts {
 public:
  static Task<Result<EpochStarts>> load_starts(ObjectStore& object_store, DatabaseId database_id);

  // Returns kCorruption if a later epoch than that of position has started at or below its index.
  [[nodiscard]] Status check_position(const LogPosition& position) const;

 private:
  DatabaseId database_id_ = DatabaseId::kNone;
  std::vector<LogPosition> starts_;
};

}  // namespace pagestore
