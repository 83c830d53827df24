#pragma once

#include "net/rpc_handlers.h"
#include "protocol/read_lease_messages.h"
#include "shard/replica_table.h"

namespace pagestore {

// Answers CheckEvidenceRequest.
class EvidenceService {
 public:
  EvidenceService(const WorkerContext& context, ShardReplicaTable& replicas);

 private:
  Task<Result<CheckEvidenceRequest::Response>> check_evidence(CheckEvidenceRequest request,
                                                              RpcChannelPtr channel);

  Runtime& runtime_;
  ShardReplicaTable& replicas_;
  RpcHandlers handlers_;
  TaskGroup tasks_;
};

}  // namespace pagestore
