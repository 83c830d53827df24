#pragma once

#include "net/rpc_handlers.h"
#include "protocol/manifest_copy_messages.h"
#include "shard/replica_table.h"

namespace pagestore {

// Answers ListStalledPrimariesRequest and GetFileCacheStatesRequest.
class FailbackService {
 public:
  FailbackService(const WorkerContext& context, StorageEngine& engine,
                  const ShardReplicaTable& replicas);

 private:
  Task<Result<std::vector<ShardManifest>>> list_stalled_primaries(
      ListStalledPrimariesRequest request, RpcChannelPtr channel);
  Task<Result<GetFileCacheStatesRequest::Response>> get_file_cache_states(
      GetFileCacheStatesRequest request, RpcChannelPtr channel);

  StorageEngine& engine_;
  const ShardReplicaTable& replicas_;
  RpcHandlers handlers_;
  TaskGroup tasks_;
};

}  // namespace pagestore
