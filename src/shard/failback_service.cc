#include "shard/failback_service.h"

namespace pagestore {

FailbackService::FailbackService(const WorkerContext& context, StorageEngine& engine,
                                 const ShardReplicaTable& replicas)
    : engine_(engine), replicas_(replicas), handlers_(context.endpoint) {
  handlers_.handle_request<ListStalledPrimariesRequest>(
      tasks_, std::bind_front(&FailbackService::list_stalled_primaries, this));
  handlers_.handle_request<GetFileCacheStatesRequest>(
      tasks_, std::bind_front(&FailbackService::get_file_cache_states, this));
}

Task<Result<std::vector<ShardManifest>>> FailbackService::list_stalled_primaries(
    ListStalledPrimariesRequest /*request*/, RpcChannelPtr /*channel*/) {
  std::vector<ShardManifest> manifests;
  for (const auto& [key, replica] : replicas_.get_open_replicas()) {
    const ShardStore& store = *replica->get_store();
    if (replica->is_primary() && store.has_stalled_fetch()) {
      manifests.push_back({key.first, key.second, store.get_pointer()});
    }
  }
  co_return manifests;
}

Task<Result<GetFileCacheStatesRequest::Response>> FailbackService::get_file_cache_states(
    GetFileCacheStatesRequest request, RpcChannelPtr /*channel*/) {
  GetFileCacheStatesRequest::Response states;
  states.reserve(request.manifests.size());
  for (const auto& [database_id, shard_id, pointer] : request.manifests) {
    states.push_back(co_await engine_.get_file_cache_states(database_id, shard_id, pointer));
  }
  co_return states;
}

}  // namespace pagestore
