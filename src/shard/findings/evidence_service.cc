#include "shard/findings/evidence_service.h"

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

Task<Result<Lsn>> wait_for_replay(ShardReplica& replica, Lsn lsn, TimePoint deadline) {
  // The first wait also ends when the shard learns that it is sealed below its LSN.
  for (Lsn awaited_lsn; awaited_lsn != lsn; lsn = std::min(lsn, replica.get_info().end_lsn)) {
    awaited_lsn = lsn;
    replica.apply_queued_frames(lsn);
    CO_RETURN_IF_ERROR(co_await replica.wait_until_decidable(lsn, lsn, deadline));
  }
  co_return lsn;
}

}  // namespace

EvidenceService::EvidenceService(const WorkerContext& context, ShardReplicaTable& replicas)
    : runtime_(context.runtime), replicas_(replicas), handlers_(context.endpoint) {
  handlers_.handle_request<CheckEvidenceRequest>(
      tasks_, std::bind_front(&EvidenceService::check_evidence, this));
}

Task<> EvidenceService::run_log_check(ShardReplicaTable::ReplicaKey key,
                                      std::shared_ptr<ShardReplica> replica, uint64_t last_index) {
  LogCheck& check = log_checks_.at(key);  // It is replaced only once it has a status.
  const Semaphore::Permit permit = co_await log_check_mutex_.acquire();
  const std::shared_ptr<ShardStore> store = replica->get_store();
  check.store = store;
  check.start_lsn = store->get_position().lsn;
  const Status status = co_await store->verify_log_evidence(last_index, check.last_lsn);
  check.status = status;
}

Task<Result<Lsn>> EvidenceService::wait_for_evidence(const CheckEvidenceRequest& request,
                                                     std::shared_ptr<ShardReplica> replica,
                                                     TimePoint deadline) {
  const LogPosition start = replica->get_store()->get_position();
  Result<Lsn> lsn = co_await wait_for_replay(*replica, request.lsn, deadline);
  const std::shared_ptr<ShardStore> store = replica->get_store();
  if (lsn || store->get_position() != start || start.lsn < request.shared_lsn) co_return lsn;
  std::erase_if(log_checks_, [](const auto& entry) {
    return entry.second.status && entry.second.store.expired();
  });
  const ShardReplicaTable::ReplicaKey key(request.database_id, request.shard_id);
  const auto [entry, is_new] = log_checks_.try_emplace(key);
  LogCheck& check = entry->second;
  std::string state = "it is checking the rest of the log without storing it";
  if (check.status && !*check.status) {
    state = fmt::format("its check of the rest of the log has failed: {}", check.status->error());
  } else if (check.status && check.last_lsn < request.lsn) {
    state = "the log has grown since its check of the rest; stop the database's writer";
  } else if (check.status && check.store.lock() == store && check.start_lsn == start.lsn) {
    co_return start.lsn;
  }
  if (is_new || check.status) {
    check = {.last_lsn = request.lsn};
    tasks_.spawn(run_log_check(key, replica, request.commit_index));
  }
  co_return make_error(ErrorCode::kUnavailable, "{}; {}", lsn.error().message, state);
}

Task<Result<CheckEvidenceRequest::Response>> EvidenceService::check_evidence(
    CheckEvidenceRequest request, RpcChannelPtr /*channel*/) {
  TimePoint deadline = runtime_.get_time() + kMaxCheckDuration;
  CO_ASSIGN_OR_RETURN(const auto replica,
                      replicas_.get_replica(request.database_id, request.shard_id));
  CO_ASSIGN_OR_RETURN(const Lsn lsn, co_await wait_for_evidence(request, replica, deadline));
  if (lsn < request.lsn && request.shared_lsn != kMaxLsn) deadline += kMaxCheckDuration;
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
