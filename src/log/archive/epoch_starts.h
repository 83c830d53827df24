// Tells the objects of a log's history from those of a history that a revert of its disks has
// abandoned, also after the loss of the log.
//
// Every such revert restarts a majority of the replicas. The leader that they elect stores the
// position of its first committed entry, as the empty object databases/<id>/epochs/<epoch>-<index>.
// That precedes the next append, so a later leader stores it if this one has received none.
#pragma once

#include "object_store/object_store.h"
#include "protocol/log_entry.h"

namespace pagestore {

class Replica;

// Returns the starts of the epochs in replica's journal that have not advanced its LSN, from the
// last one backwards. The log's first epoch is omitted, because no history precedes it.
[[nodiscard]] std::vector<LogPosition> list_idle_epoch_starts(const Replica& replica);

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
