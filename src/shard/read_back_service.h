#pragma once

#include <map>

#include "net/rpc_handlers.h"
#include "protocol/log_release_messages.h"
#include "shard/replica_table.h"

namespace pagestore {

// Answers ReadBackLayersRequest. A shard has at most one job, which outlasts the requests.
class ReadBackService {
 public:
  ReadBackService(const WorkerContext& context, ShardReplicaTable& replicas);

 private:
  struct Job {
    LogRelease release;
    std::optional<Status> status;
  };

  Task<Result<bool>> wait_for_job(ReadBackLayersRequest request, RpcChannelPtr channel);
  // Removes the job at its end. A later job of the same attempt skips the files that have passed.
  Task<> run_job(ShardReplicaTable::ReplicaKey key, ShardReplicaTable::ReplicaPtr replica,
                 std::shared_ptr<Job> job);

  Runtime& runtime_;
  ShardReplicaTable& replicas_;
  std::map<ShardReplicaTable::ReplicaKey, std::shared_ptr<Job>> jobs_;
  Signal result_signal_{runtime_};
  RpcHandlers handlers_;
  TaskGroup tasks_;
};

}  // namespace pagestore
