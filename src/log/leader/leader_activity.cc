// What an operator sees of the log's writer.
#include "log/leader/leader.h"

namespace pagestore {

WriterActivity Leader::get_writer_activity() const {
  WriterActivity activity{.database_id = replica_->get_database_id(),
                          .commits = commit_latencies_.get_latencies(),
                          .throttle = get_writer_throttle()};
  if (const DatabaseRoute* route = replica_->find_route()) {
    activity.database_name = route->name;
    activity.max_log_bytes_per_second = route->max_log_bytes_per_second;
    activity.exceeds_size_limit = route->exceeds_size_limit;
  }
  const std::shared_ptr<const ShardMap>& map = replica_->get_committed_state().map;
  if (const ShardInfo* partition = map ? map->find_shard(activity.throttle.shard_id) : nullptr) {
    activity.throttle.shard_id = partition->get_logical_id();
  }
  return activity;
}

}  // namespace pagestore
