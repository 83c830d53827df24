#include "shard/read_back_service.h"

namespace pagestore {

ReadBackService::ReadBackService(const WorkerContext& context, ShardReplicaTable& replicas)
    : runtime_(context.runtime), replicas_(replicas), handlers_(context.endpoint) {
  handlers_.handle_request<ReadBackLayersRequest>(
      tasks_, std::bind_front(&ReadBackService::wait_for_job, this));
}

Task<Result<bool>> ReadBackService::wait_for_job(ReadBackLayersRequest request,
                                                 RpcChannelPtr /*channel*/) {
  const TimePoint deadline = runtime_.get_time() + ReadBackLayersRequest::kMaxWait;
  const ShardReplicaTable::ReplicaKey key{request.database_id, request.shard_id};
  CO_ASSIGN_OR_RETURN(const auto replica, replicas_.get_replica(key.first, key.second));
  const auto [entry, is_new] = jobs_.try_emplace(key, std::make_shared<Job>(request.release));
  const std::shared_ptr<Job> job = entry->second;
  if (is_new) tasks_.spawn(run_job(key, replica, job));
  while (!job->status) {
    if (!co_await result_signal_.wait_until(deadline)) co_return false;
  }
  CO_RETURN_IF_ERROR(*job->status);
  co_return job->release.attempt_id == request.release.attempt_id;
}

Task<> ReadBackService::run_job(ShardReplicaTable::ReplicaKey key,
                                ShardReplicaTable::ReplicaPtr replica, std::shared_ptr<Job> job) {
  const std::shared_ptr<ShardStore> store = replica->get_store();
  job->status = co_await store->read_back_layers(job->release);
  jobs_.erase(key);
  result_signal_.notify_all();
}

}  // namespace pagestore
