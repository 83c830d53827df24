#pragma once

#include "controller/backup_writer.h"
#include "protocol/merge_messages.h"

namespace pagestore {

// Drives each recorded merge to its end. The log decides the outcome, and every step can be
// repeated by any controller; README.md lists the steps.
class MergeCoordinator {
 public:
  MergeCoordinator(const TermContext& context, BackupWriter& backups)
      : context_(context), backups_(backups) {}

  // Returns kTimeout after kMaxHandlerWait, while the merge goes on.
  Task<Result<MergeShardsRequest::Response>> merge_shards(MergeShardsRequest request);

  // Records the rejoin of two adjacent partitions, unless the database has a split or a merge.
  Future<Status> start_rejoin(DatabaseId database_id, ShardId left_id, ShardId right_id) const;

  void on_database_change(const DatabaseRecord* previous, const DatabaseRecord& current);

 private:
  // Returns kConflict if the database's merge has been cancelled.
  Result<const DatabaseRecord*> find_merging_database(DatabaseId database_id) const;

  Task<> drive_merge(DatabaseId database_id, StageMerge stage);
  // Makes one attempt. A merge that cannot be prepared is aborted.
  Task<Status> run_merge_steps(DatabaseId database_id, const StageMerge& stage);
  // In these, map has staged the merge. After a success of the first, the merge may be committed.
  Task<Status> prepare_merge(DatabaseId database_id, const StageMerge& stage, const ShardMap& map);
  Task<Status> place_merged_shard(DatabaseId database_id, const StageMerge& stage,
                                  const ShardMap& map);
  Task<Result<MergePlan>> make_plan(DatabaseId database_id, const StageMerge& stage,
                                    const ShardMap& map) const;
  Task<Result<ManifestPointer>> run_build_job(WorkerId worker, MergePlan plan) const;
  Task<Status> scrub_parent(DatabaseId database_id, ShardId parent_id) const;
  Task<Status> check_quarantine(DatabaseId database_id, ShardId parent_id) const;

  const TermContext& context_;
  BackupWriter& backups_;
  TaskGroup tasks_;
};

}  // namespace pagestore
