#pragma once

#include <map>

#include "net/rpc_handlers.h"
#include "protocol/read_lease_messages.h"
#include "shard/replica_table.h"

namespace pagestore {

// Answers CheckEvidenceRequest.
class EvidenceService {
 public:
  EvidenceService(const WorkerContext& context, ShardReplicaTable& replicas);

 private:
  // A check of entries that a store has not ingested. It outlasts the request that starts it.
  struct LogCheck {
    std::weak_ptr<ShardStore> store;
    Lsn start_lsn;  // The store's position.
    Lsn last_lsn;
    std::optional<Status> status;
  };

  // Waits until the replica has ingested request.lsn, or has checked the log beyond its position.
  // Returns the LSN up to which the caller has to check the store.
  Task<Result<Lsn>> wait_for_evidence(const CheckEvidenceRequest& request,
                                      std::shared_ptr<ShardReplica> replica, TimePoint deadline);
  Task<> run_log_check(ShardReplicaTable::ReplicaKey key, std::shared_ptr<ShardReplica> replica,
                       uint64_t last_index);
  Task<Result<CheckEvidenceRequest::Response>> check_evidence(CheckEvidenceRequest request,
                                                              RpcChannelPtr channel);

  Runtime& runtime_;
  ShardReplicaTable& replicas_;
  std::map<ShardReplicaTable::ReplicaKey, LogCheck> log_checks_;
  Semaphore log_check_mutex_{runtime_, 1};  // Bounds their memory.
  RpcHandlers handlers_;
  TaskGroup tasks_;
};

}  // namespace pagestore
