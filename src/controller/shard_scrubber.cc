#include "controller/shard_scrubber.h"

#include "base/log.h"
#include "protocol/scrub_messages.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr Duration kCallTimeout = 2s;
// Bounds the log that a shard with a permanent scrub error retains.
constexpr Duration kScrubTimeout = 24h;

}  // namespace

void ShardScrubber::request_scrub(DatabaseId database_id) {
  if (++request_counts_[database_id] == 1) tasks_.spawn(scrub_database(database_id));
}

Task<bool> ShardScrubber::poll_findings(DatabaseId database_id) {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  // The shards of the initial map share no layer.
  if (database == nullptr || database->shards.size() < 2 || database->map.version <= 1) {
    co_return true;
  }
  std::vector<Future<Result<ScrubReport>>> calls;
  for (const auto& [worker, shard_ids] : group_shards(database_id)) {
    calls.push_back(context_.call_worker(worker, ScrubRequest{database_id}, kCallTimeout));
  }
  bool is_complete = true;
  bool has_new_finding = false;
  for (auto& call : calls) {
    const Result<ScrubReport> report = co_await std::move(call);
    if (!report) {
      is_complete &= !is_transient(report.error().code);
      continue;
    }
    for (const Finding& finding : report->findings) {
      if (finding.target != FindingTarget::kStoredLayer) continue;
      has_new_finding |=
          known_findings_.emplace(finding.name, finding.repair_source == "log").second;
    }
  }
  if (has_new_finding) request_scrub(database_id);
  co_return is_complete;
}

ShardScrubber::ShardsByPrimary ShardScrubber::group_shards(
    DatabaseId database_id, const std::set<ShardId>& excluded_ids) const {
  ShardsByPrimary groups;
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr) return groups;
  for (const auto& shard : database->shards) {
    if (shard.replicas.empty() || excluded_ids.contains(shard.shard_id)) continue;
    groups[shard.replicas.front()].push_back(shard.shard_id);
  }
  return groups;
}

Task<> ShardScrubber::scrub_database(DatabaseId database_id) {
  const TimePoint deadline = context_.runtime.get_time() + kScrubTimeout;
  const Semaphore::Permit permit = co_await permits_.acquire();
  std::set<ShardId> scrubbed_ids;
  uint64_t request_count = 0;
  for (Backoff backoff(context_.runtime, 200ms, 10min);;) {
    co_await backoff.sleep();  // The first request can precede the end of the catalog's load.
    const uint64_t previous_count = std::exchange(request_count, request_counts_.at(database_id));
    if (previous_count != request_count) scrubbed_ids.clear();
    std::vector<Task<Status>> passes;
    for (const auto& [worker, shard_ids] : group_shards(database_id, scrubbed_ids)) {
      passes.push_back(scrub_worker(database_id, worker, shard_ids, deadline, scrubbed_ids));
    }
    if (passes.empty()) break;
    if (context_.runtime.get_time() >= deadline) {
      log_error("shard_scrub_timed_out", {{"database_id", database_id}});
      break;
    }
    const std::vector<Status> statuses = co_await wait_for_all(context_.runtime, std::move(passes));
    for (const Status& status : statuses) {
      if (status) continue;
      log_warning("shard_scrub_failed", {{"database_id", database_id}, {"error", status.error()}});
    }
  }
  request_counts_.erase(database_id);
}

Task<Status> ShardScrubber::scrub_worker(DatabaseId database_id, WorkerId worker,
                                         std::vector<ShardId> shard_ids, TimePoint deadline,
                                         std::set<ShardId>& scrubbed_ids) const {
  ScrubRequest request{.database_id = database_id, .starts_pass = true};
  CO_ASSIGN_OR_RETURN(const ScrubReport start,
                      co_await context_.call_worker(worker, request, kCallTimeout));
  request.starts_pass = false;
  for (Backoff backoff(context_.runtime, 10ms, 1s);;) {
    co_await backoff.sleep();
    if (context_.runtime.get_time() >= deadline || !group_shards(database_id).contains(worker)) {
      co_return {};
    }
    const auto report = co_await context_.call_worker(worker, request, kCallTimeout);
    if (!report) continue;  // A new request would be queued behind the running pass.
    if (report->incarnation != start.incarnation) co_return {};
    if (report->finished_pass_count < start.requested_pass_number) continue;
    if (report->error.empty()) break;
    co_return make_error(ErrorCode::kUnavailable, "node={} has skipped data: {}", worker.node_name,
                         report->error);
  }
  for (const ShardId shard_id : shard_ids) {
    const ListSkippedDatabasesRequest query{start.requested_pass_number, {{database_id, shard_id}}};
    CO_ASSIGN_OR_RETURN(const auto skipped_ids,
                        co_await context_.call_worker(worker, query, kCallTimeout));
    if (skipped_ids.empty()) scrubbed_ids.insert(shard_id);
  }
  co_return {};
}

}  // namespace pagestore
