#include "shard/evidence_service.h"

#include "runtime/concurrency.h"

namespace pagestore {
namespace {

// Below the sender's timeout, so that it learns the cause.
constexpr Duration kMaxCheckDuration = 2s;
constexpr size_t kMaxConcurrentKeyCount = 32;

Task<Status> verify_keys(Runtime& runtime, const ShardReplica& replica, ShardStore& store,
                         std::vector<PageKey> keys) {
  const HashRange range = replica.get_info().range;
  const Lsn start_lsn = replica.get_info().start_lsn;
  const uint32_t stripe_size_pages = replica.get_database().get_map().stripe_size_pages;
  std::erase_if(keys, [&](const PageKey& key) {
    return !range.contains(compute_stripe_hash(key, stripe_size_pages));
  });
  co_return co_await run_concurrently(
      runtime, keys.size(), kMaxConcurrentKeyCount,
      [&](size_t index) { return store.verify_key_evidence(keys[index], start_lsn); });
}

}  // namespace

EvidenceService::EvidenceService(const WorkerContext& context, ShardReplicaTable& replicas)
    : runtime_(context.runtime), replicas_(replicas), handlers_(context.endpoint) {
  handlers_.handle_request<CheckEvidenceRequest>(
      tasks_, std::bind_front(&EvidenceService::check_evidence, this));
}

Task<Result<CheckEvidenceRequest::Response>> EvidenceService::check_evidence(
    CheckEvidenceRequest request, RpcChannelPtr /*channel*/) {
  const TimePoint deadline = runtime_.get_time() + kMaxCheckDuration;
  CO_ASSIGN_OR_RETURN(const auto replica,
                      replicas_.get_replica(request.database_id, request.shard_id));
  // The first wait also ends when the shard learns that it is sealed below its LSN.
  Lsn lsn = request.lsn;
  for (Lsn awaited_lsn; awaited_lsn != lsn; lsn = std::min(lsn, replica->get_info().end_lsn)) {
    awaited_lsn = lsn;
    replica->apply_queued_frames(lsn);
    CO_RETURN_IF_ERROR(co_await replica->wait_until_decidable(lsn, lsn, deadline));
  }
  const std::shared_ptr<ShardStore> store = replica->get_store();
  std::optional<Status> status;
  if (store->get_position().lsn >= lsn) {
    Signal finished(runtime_);
    TaskGroup tasks;
    tasks.spawn(store_result(request.keys.empty()
                                 ? store->verify_evidence(replica->get_info().start_lsn, lsn)
                                 : verify_keys(runtime_, *replica, *store, request.keys),
                             status, finished));
    if (!status) co_await finished.wait_until(deadline);
  }
  if (store != replica->get_store() || store->get_position().lsn < lsn) {
    co_return make_error(ErrorCode::kUnavailable, "the shard has not replayed up to lsn={}", lsn);
  }
  const bool is_complete = status && *status;
  if (!is_complete && !request.keys.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "the evidence of a key is not checked yet: {}",
                         status ? status->error().message : "its layers are still being read");
  }
  const bool has_lost_evidence =
      status && !*status && status->error().code == ErrorCode::kCorruption;
  co_return CheckEvidenceRequest::Response{replica->get_database().get_map(),
                                           replica->make_pending_finding(), !is_complete,
                                           has_lost_evidence};
}

}  // namespace pagestore
