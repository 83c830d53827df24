#include "shard/merge_service.h"

namespace pagestore {
namespace {

constexpr Duration kJobTimeout = 3s;  // After the last request.

}  // namespace

MergeService::MergeService(const WorkerContext& context, StorageEngine& engine)
    : runtime_(context.runtime), engine_(engine), handlers_(context.endpoint) {
  handlers_.handle_request<BuildMergedShardRequest>(
      tasks_, std::bind_front(&MergeService::wait_for_job, this));
}

Task<Result<BuildMergedShardRequest::Response>> MergeService::wait_for_job(
    BuildMergedShardRequest request, RpcChannelPtr /*channel*/) {
  const TimePoint now = runtime_.get_time();
  const bool is_new = !jobs_.contains(request.job_token);
  jobs_[request.job_token].expiry_time = now + kJobTimeout;
  if (is_new) tasks_.spawn(run_job(request));
  do {
    const auto job = jobs_.find(request.job_token);
    if (job != jobs_.end() && job->second.result) co_return *job->second.result;
  } while (co_await result_signal_.wait_until(now + BuildMergedShardRequest::kMaxWait));
  co_return std::nullopt;
}

Task<> MergeService::run_job(BuildMergedShardRequest request) {
  Job& job = jobs_.at(request.job_token);
  TaskGroup builder;
  builder.spawn(store_result(std::move(request.plan), job));
  while (runtime_.get_time() < job.expiry_time) co_await sleep_for(runtime_, kJobTimeout);
  builder.cancel_all();
  jobs_.erase(request.job_token);
}

Task<> MergeService::store_result(MergePlan plan, Job& job) {
  job.result = co_await engine_.build_merged_shard(plan);
  result_signal_.notify_all();
}

}  // namespace pagestore
