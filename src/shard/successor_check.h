#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "shard/hosted_database.h"

namespace pagestore {

// The evidence against a sealed shard's versions is in the log of the later shards of its range,
// which do not replay it while they are closed. This makes them check it.
class SuccessorCheck {
 public:
  SuccessorCheck(HostedDatabase& database, ShardId shard_id)
      : database_(database), shard_id_(shard_id) {}

  // Returns true if no later shard has unchecked log up to commit_lsn.
  [[nodiscard]] bool is_complete(Lsn commit_lsn) const {
    return list_unchecked_shards(commit_lsn).empty();
  }
  // Succeeds when is_complete. apply_finding gets the failures that a grant may still lack.
  using FindingHandler = absl::FunctionRef<void(const LogFinding&)>;
  Task<Status> check_evidence(Lsn commit_lsn, FindingHandler apply_finding);

 private:
  [[nodiscard]] std::vector<ShardId> list_unchecked_shards(Lsn commit_lsn) const;
  Task<Status> check_shard(ShardId shard_id, Lsn commit_lsn, FindingHandler apply_finding);

  HostedDatabase& database_;
  const ShardId shard_id_;
  std::map<ShardId, Lsn> checked_lsns_;
};

}  // namespace pagestore
