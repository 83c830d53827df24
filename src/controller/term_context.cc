#include "controller/term_context.h"

#include "base/test_hook.h"
#include "protocol/candidate_messages.h"

namespace pagestore {

Task<Status> TermContext::check_candidate(DatabaseId database_id, WorkerId worker) const {
  const auto response = co_await call_worker(worker, CheckCandidateRequest{database_id}, 3s);
  if (response) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "node={} cannot lead: {}", worker.node_name,
                       response.error());
}

Result<WorkerId> TermContext::find_log_leader(DatabaseId database_id) const {
  const DatabaseRecord* database = catalog.find_database(database_id);
  if (database == nullptr) return make_missing_database_error(database_id);
  for (const auto* members : {&database->log.members, &database->log.leaving_members}) {
    for (const LogMemberRecord& member : *members) {
      if (database->log.is_leader(member.worker)) return member.worker;
    }
  }
  return WorkerId{};  // call_worker reports it as unavailable.
}

Task<Status> TermContext::wait_until_replicas_ready(DatabaseId database_id,
                                                    ReplicaSelector select) const {
  const TimePoint start_time = runtime.get_time();
  Retrier retrier(runtime, {4ms, 50ms, start_time + options.catch_up_timeout});
  do {
    const DatabaseRecord* database = catalog.find_database(database_id);
    if (database == nullptr) co_return make_missing_database_error(database_id);
    std::vector<Future<Result<ShardStatus>>> replies;
    for (const ShardReplica& replica : select(*database)) {
      replies.push_back(call_worker(
          replica.worker,
          GetShardStatusRequest{database_id, replica.shard_id, /*starts_warm_up=*/true}, 1s));
    }
    if (replies.empty()) co_return make_error(ErrorCode::kConflict, "there is no new replica");
    // A cold cache alone must not cause the timeout.
    const bool requires_warmth = runtime.get_time() - start_time <
                                 std::min(options.warm_up_timeout, options.catch_up_timeout / 2);
    bool are_all_ready = true;
    for (Future<Result<ShardStatus>>& reply : replies) {
      const Result<ShardStatus> status = co_await reply;
      are_all_ready &= status && status->is_caught_up && (status->is_warm || !requires_warmth);
    }
    if (are_all_ready) co_return {};
  } while (co_await retrier.wait_for_next_attempt());
  co_return make_error(ErrorCode::kTimeout, "the new replicas have not caught up in {} s",
                       options.catch_up_timeout / 1s);
}

Task<> TermContext::hold_at_hook(std::string_view hook_name) const {
  while (is_test_hook_active(hook_name)) co_await sleep_for(runtime, 10ms);
}

}  // namespace pagestore
