#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "protocol/read_lease_messages.h"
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
  // Gets the failures that a grant may still lack.
  using FindingHandler = absl::FunctionRef<void(const LogFinding&)>;
  // Has every later shard replay the log up to commit_lsn. Returns those that could not check all
  // of its evidence.
  Task<Result<std::vector<ShardId>>> check_evidence(Lsn commit_lsn, FindingHandler apply_finding);
  // Has shard_ids check the evidence up to commit_lsn that can affect keys.
  Task<Status> check_keys(std::vector<ShardId> shard_ids, Lsn commit_lsn, std::vector<PageKey> keys,
                          FindingHandler apply_finding);

 private:
  [[nodiscard]] std::vector<ShardId> list_unchecked_shards(Lsn commit_lsn) const;
  Task<Status> check_shard(CheckEvidenceRequest request, FindingHandler apply_finding);

  HostedDatabase& database_;
  const ShardId shard_id_;
  std::map<ShardId, Lsn> checked_lsns_;
};

}  // namespace pagestore
