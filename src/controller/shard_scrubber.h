#pragma once

#include <map>
#include <set>

#include "controller/term_context.h"

namespace pagestore {

// Has all shards of a database scrubbed when a manifest can name a damaged layer that its shard
// has not detected. The caller retains the database's log meanwhile, as the source of the repair.
class ShardScrubber {
 public:
  explicit ShardScrubber(const TermContext& context) : context_(context) {}

  // A scrub that is already pending repeats the shards that it has finished.
  void request_scrub(DatabaseId database_id);
  // Requests a scrub if a primary has a new finding in a stored layer that shards can share.
  // Returns false if a primary is unreachable.
  Task<bool> poll_findings(DatabaseId database_id);
  [[nodiscard]] bool is_scrub_pending(DatabaseId database_id) const {
    return request_counts_.contains(database_id);
  }

 private:
  using ShardsByPrimary = std::map<WorkerId, std::vector<ShardId>>;

  // Returns an empty map for a deleted database.
  [[nodiscard]] ShardsByPrimary group_shards(DatabaseId database_id,
                                             const std::set<ShardId>& excluded_ids = {}) const;
  Task<> scrub_database(DatabaseId database_id);
  // Adds those of shard_ids that worker has scrubbed as their primary to scrubbed_ids.
  Task<Status> scrub_worker(DatabaseId database_id, WorkerId worker, std::vector<ShardId> shard_ids,
                            TimePoint deadline, std::set<ShardId>& scrubbed_ids) const;

  const TermContext& context_;
  std::map<DatabaseId, uint64_t> request_counts_;  // Of the pending scrubs.
  // The findings that have caused a scrub: the object, and whether it was repaired from the log.
  std::set<std::pair<std::string, bool>> known_findings_;
  Semaphore permits_{context_.runtime, 4};  // Leaves room in a worker's queue of passes.
  TaskGroup tasks_;
};

}  // namespace pagestore
