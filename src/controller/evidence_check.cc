#include "controller/evidence_check.h"

#include "base/version.h"
#include "protocol/read_lease_messages.h"
#include "runtime/concurrency.h"
#include "storage/format/branch_manifest.h"

namespace pagestore {
namespace {

constexpr Duration kLeaderWait = 2s;
constexpr Duration kCallTimeout = 10s;
constexpr size_t kConcurrentCheckCount = 64;

Task<Status> check_shard(const TermContext& context, CheckEvidenceRequest request) {
  const DatabaseRecord* const database = context.catalog.find_database(request.database_id);
  if (database == nullptr) co_return {};
  const ShardRecord* const shard = database->find_shard(request.shard_id);
  if (shard == nullptr) co_return {};  // It has retired.
  auto response = co_await context.call_worker(shard->replicas.front(), request, kCallTimeout);
  // Evidence that is lost for good can contradict nothing.
  if (!response && response.error().code == ErrorCode::kCorruption) co_return {};
  std::string cause = "a finding is not final yet";
  if (response && response->is_partial && !response->has_lost_evidence) {
    cause = "it is still reading the layers that its evidence refers to, or awaits their repair";
  } else if (response) {
    LogFinding& finding = response->pending_finding;
    storage::Quarantine failures{.failed_keys = std::move(finding.failed_keys),
                                 .failed_ranges = std::move(finding.failed_ranges)};
    if (storage::limit_quarantine(std::move(failures), request.shared_lsn).is_empty()) co_return {};
  } else {
    cause = to_string(response.error());
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "shard_id={} of database_id={} has not checked the pages that it shares "
                       "with branches: {}",
                       request.shard_id, request.database_id, cause);
}

}  // namespace

Task<Status> check_all_evidence(const TermContext& context, DatabaseId database_id,
                                Lsn shared_lsn) {
  CO_ASSIGN_OR_RETURN(const LogStatus log,
                      co_await context.call_log_leader(GetLogStatusRequest{database_id},
                                                       context.runtime.get_time() + kLeaderWait));
  std::vector<CheckEvidenceRequest> requests;
  for (const ShardInfo& shard : log.map.shards) {
    const Lsn lsn = std::min(log.commit_position.lsn, shard.end_lsn);
    if (!shard.owns_lsn(lsn)) continue;
    requests.push_back({database_id, shard.id, lsn, {}, shared_lsn, log.commit_position.index});
  }
  co_return co_await run_concurrently(
      context.runtime, requests.size(), kConcurrentCheckCount,
      [&](size_t index) { return check_shard(context, requests[index]); });
}

}  // namespace pagestore
