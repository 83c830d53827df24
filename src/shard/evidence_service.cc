#include "shard/evidence_service.h"

namespace pagestore {
namespace {

// Below the sender's timeout, so that it learns the cause.
constexpr Duration kMaxTailWait = 2s;

}  // namespace

EvidenceService::EvidenceService(const WorkerContext& context, ShardReplicaTable& replicas)
    : runtime_(context.runtime), replicas_(replicas), handlers_(context.endpoint) {
  handlers_.handle_request<CheckEvidenceRequest>(
      tasks_, std::bind_front(&EvidenceService::check_evidence, this));
}

Task<Result<CheckEvidenceRequest::Response>> EvidenceService::check_evidence(
    CheckEvidenceRequest request, RpcChannelPtr /*channel*/) {
  const TimePoint deadline = runtime_.get_time() + kMaxTailWait;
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
  if (store->get_position().lsn >= lsn) {
    CO_RETURN_IF_ERROR(co_await store->verify_evidence(replica->get_info().start_lsn, lsn));
  }
  if (store != replica->get_store() || store->get_position().lsn < lsn) {
    co_return make_error(ErrorCode::kUnavailable, "the shard has not replayed up to lsn={}", lsn);
  }
  co_return CheckEvidenceRequest::Response{replica->get_database().get_map(),
                                           replica->make_pending_finding()};
}

}  // namespace pagestore
