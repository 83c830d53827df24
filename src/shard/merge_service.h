#pragma once

#include <map>

#include "metadata/worker_context.h"
#include "net/rpc_handlers.h"
#include "protocol/merge_messages.h"
#include "storage/shard_store.h"

namespace pagestore {

// Answers BuildMergedShardRequest.
class MergeService {
 public:
  MergeService(const WorkerContext& context, StorageEngine& engine);

 private:
  struct Job {
    TimePoint expiry_time;
    std::optional<Result<ManifestPointer>> result;
  };

  Task<Result<BuildMergedShardRequest::Response>> wait_for_job(BuildMergedShardRequest request,
                                                               RpcChannelPtr channel);
  // Removes the job once it has expired, even if it is unfinished.
  Task<> run_job(BuildMergedShardRequest request);
  Task<> store_result(MergePlan plan, Job& job);

  Runtime& runtime_;
  StorageEngine& engine_;
  std::map<uint64_t, Job> jobs_;  // By token.
  Signal result_signal_{runtime_};
  RpcHandlers handlers_;
  TaskGroup tasks_;
};

}  // namespace pagestore
