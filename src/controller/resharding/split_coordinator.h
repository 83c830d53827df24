#pragma once

#include "controller/term_context.h"
#include "protocol/controller_messages.h"

namespace pagestore {

// Returns the cut hash that divides range into equal halves.
[[nodiscard]] constexpr StripeHash get_middle_cut(HashRange range) {
  return range.first + (range.last - range.first) / 2 + 1;
}

// Returns the logical shard that database.split splits or divides.
[[nodiscard]] ShardId get_logical_parent_id(const DatabaseRecord& database);

// Drives each recorded split to its end, one split per database at a time. The log decides the
// outcome, and every step can be repeated by any controller; README.md lists the steps.
class SplitCoordinator {
 public:
  explicit SplitCoordinator(const TermContext& context) : context_(context) {}

  // In these two, request.shard_id is a logical ID.
  Task<Result<SplitShardRequest::Response>> split_shard(SplitShardRequest request);

  // Returns when the split is recorded. request.cut_hash must be set. The right child migrates to
  // right_worker after the cutover. A split for load is undone when its children are cold. While
  // the database has a merge, this only cancels that.
  Future<Status> start_split(DatabaseId database_id, SplitShardRequest request,
                             std::optional<WorkerId> right_worker = {},
                             bool is_for_load = false) const;

  // Splits a partition within its logical shard. Returns the left child when that has finished.
  Task<Result<ShardId>> divide_partition(ShardKey key, StripeHash cut_hash) const;

  void on_database_change(const DatabaseRecord* previous, const DatabaseRecord& current);

 private:
  Task<Result<StripeHash>> choose_cut_hash(const DatabaseRecord& database, ShardId shard_id) const;
  [[nodiscard]] WorkerId choose_right_worker(const DatabaseRecord& database,
                                             const ShardRecord& parent) const;
  Status record_stage(DatabaseRecord& database, ShardId partition_id, StripeHash cut_hash,
                      bool is_division) const;
  Status record_split(DatabaseRecord& database, const SplitShardRequest& request,
                      std::optional<WorkerId> right, bool is_for_load) const;
  Result<SplitShardRequest::Response> report_split(const DatabaseRecord& database,
                                                   ShardId split_id) const;
  Failure report_unfinished_split(DatabaseId database_id, ShardId parent_id) const;

  Task<> drive_split(DatabaseId database_id, SplitRecord split);
  // Makes one attempt. Returns the left child: a partition after a division, and otherwise a
  // logical shard.
  Task<Result<ShardInfo>> run_split_steps(DatabaseId database_id, const SplitRecord& split);
  Task<Result<ShardMap>> decide_split(DatabaseId database_id, const SplitRecord& split);
  Task<Status> place_children(DatabaseId database_id, const SplitRecord& split, ShardMap map);
  // Returns after kAttachTimeout at the latest.
  Task<> wait_until_children_attached(DatabaseId database_id, ShardId split_id);
  Task<Status> wait_until_attached(WorkerId worker, ShardKey key) const;

  const TermContext& context_;
  Semaphore permits_{context_.runtime, context_.options.max_concurrent_split_count};
  std::map<DatabaseId, Error> last_errors_;  // Of the running splits that have failed an attempt.
  TaskGroup tasks_;
};

}  // namespace pagestore
