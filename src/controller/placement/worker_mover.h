#pragma once

#include <set>

#include "controller/term_context.h"

namespace pagestore {

// Moves replicas between the workers of one server without interrupting reads. A move is recorded
// in ShardRecord::joining_workers, so any controller completes it; README.md lists the steps.
class WorkerMover {
 public:
  explicit WorkerMover(const TermContext& context) : context_(context) {}

  void on_database_change(const DatabaseRecord& current);

 private:
  // Returns nullptr unless the partition has joining or leaving workers.
  [[nodiscard]] const ShardRecord* find_moving_partition(ShardKey key) const;
  Task<> drive_moves(ShardKey key);
  // Drops worker if it does not become ready.
  Task<Status> replace_replica(ShardKey key, WorkerId worker);
  Task<Status> remove_leaving_workers(ShardKey key);

  const TermContext& context_;
  std::set<ShardKey> running_keys_;
  TaskGroup tasks_;
};

}  // namespace pagestore
