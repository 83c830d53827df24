#include "audit/window_audit.h"

#include <algorithm>

namespace pagestore::audit {
namespace {

constexpr Duration kCallTimeout = 10s;

// Returns the elements of keys from start_index on, at most max_count.
template <typename Key>
std::vector<Key> copy_slice(const std::vector<Key>& keys, size_t start_index, size_t max_count) {
  return {keys.begin() + start_index,
          keys.begin() + std::min(start_index + max_count, keys.size())};
}

// Reads a background audit's entries in short replies. A long one would delay the streams and the
// ping replies of a follower whose link is nearly full.
Task<Result<std::vector<LogEntry>>> read_log_in_steps(Scheduler& scheduler, RpcEndpoint& endpoint,
                                                      Address address, ReadLogRequest request) {
  constexpr uint64_t kStepBytes = 16 * kKiB;
  constexpr int kPauseFactor = 7;  // The replies then take at most 1/8 of the link's time.
  std::vector<LogEntry> entries;
  for (uint64_t byte_count = 0; entries.empty() || byte_count < request.max_bytes;) {
    const ReadLogRequest step{request.database_id, request.first_index + entries.size(),
                              std::min(kStepBytes, request.max_bytes - byte_count)};
    const TimePoint send_time = scheduler.get_time();
    auto reply = co_await endpoint.call(address, step, kCallTimeout);
    if (!reply && entries.empty()) co_return reply;
    if (!reply || reply->empty()) break;
    byte_count += encode(*reply).size();
    std::ranges::move(*reply, std::back_inserter(entries));
    co_await sleep_for(
        scheduler, std::min<Duration>(kPauseFactor * (scheduler.get_time() - send_time), 500ms));
  }
  co_return entries;
}

}  // namespace

Task<Result<std::vector<LogEntry>>> WindowAuditor::read_window(uint64_t first_index,
                                                               size_t max_bytes,
                                                               bool may_ask_leader) {
  const ReadLogRequest request{database_.get_route().database_id, first_index, max_bytes};
  const LogPlacement log = database_.get_route().log;
  Error error{ErrorCode::kUnavailable,
              fmt::format("no follower has committed the entry with index={}", first_index)};
  const size_t first_member_index = runtime_.get_random() % std::max<size_t>(log.members.size(), 1);
  for (size_t attempt = 0; attempt < log.members.size(); ++attempt) {
    const WorkerLocation& location =
        log.members[(first_member_index + attempt) % log.members.size()].location;
    if (location.node_name == log.leader_name) continue;
    Result<std::vector<LogEntry>> entries;
    if (may_ask_leader) {
      entries = co_await endpoint_.call(location.address, request, kCallTimeout);
    } else {
      entries = co_await read_log_in_steps(runtime_, endpoint_, location.address, request);
    }
    if (entries && !entries->empty()) co_return entries;
    if (!entries) error = std::move(entries.error());
  }
  if (may_ask_leader || log.members.size() == 1) {
    auto entries = co_await database_.read_log(first_index, max_bytes);
    if (!entries || !entries->empty()) co_return entries;
  }
  co_return Failure(std::move(error));
}

Task<Status> WindowAuditor::read_pages(std::vector<PageKey> keys, Snapshot& snapshot) {
  Result<std::vector<PageData>> pages = co_await database_.get_pages(keys, snapshot.lsn);
  if (!pages && pages.error().code != ErrorCode::kCorruption) co_return Failure(pages.error());
  for (size_t index = 0; index < keys.size(); ++index) {
    if (pages) {
      snapshot.pages.emplace(keys[index], std::move((*pages)[index]));
    } else if (keys.size() > 1) {
      CO_RETURN_IF_ERROR(co_await read_pages(copy_slice(keys, index, 1), snapshot));
    }
  }
  co_return {};
}

Task<Status> WindowAuditor::read_sizes(std::vector<ForkId> fork_ids, Snapshot& snapshot) {
  const Result<std::vector<ForkSize>> sizes = co_await database_.get_sizes(fork_ids, snapshot.lsn);
  if (!sizes && sizes.error().code != ErrorCode::kCorruption) co_return Failure(sizes.error());
  for (size_t index = 0; index < fork_ids.size(); ++index) {
    if (sizes) {
      snapshot.sizes.emplace(fork_ids[index], (*sizes)[index]);
    } else if (fork_ids.size() > 1) {
      CO_RETURN_IF_ERROR(co_await read_sizes(copy_slice(fork_ids, index, 1), snapshot));
    }
  }
  co_return {};
}

Task<Result<Snapshot>> WindowAuditor::read_snapshot(const AuditBatch& batch, Lsn lsn,
                                                    size_t keys_per_read) {
  std::vector<PageKey> keys = batch.pages;
  for (const PageKey& heap_key : batch.fsm_heap_pages) {
    const PageKey leaf_key = get_fsm_leaf_key(heap_key);
    if (keys.back() != leaf_key) keys.push_back(leaf_key);
  }
  Snapshot snapshot{.lsn = lsn};
  if (lsn == Lsn{}) {  // The start of a log without a base backup.
    for (const PageKey& key : keys) snapshot.pages.try_emplace(key);
    for (const ForkId& fork_id : batch.forks) snapshot.sizes.try_emplace(fork_id);
    co_return snapshot;
  }
  for (size_t index = 0; index < keys.size(); index += keys_per_read) {
    CO_RETURN_IF_ERROR(co_await read_pages(copy_slice(keys, index, keys_per_read), snapshot));
  }
  for (size_t index = 0; index < batch.forks.size(); index += keys_per_read) {
    CO_RETURN_IF_ERROR(
        co_await read_sizes(copy_slice(batch.forks, index, keys_per_read), snapshot));
  }
  co_return snapshot;
}

Task<Result<Lsn>> WindowAuditor::find_consistent_lsn(postgres::WalCursor cursor) {
  if (cursor.consistent_lsn != kMaxLsn) co_return cursor.consistent_lsn;
  CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database_.get_wal_position());
  co_return position.backup_end_lsn != Lsn{} ? position.backup_end_lsn : kMaxLsn;
}

Task<Result<AuditReport>> WindowAuditor::audit_window(std::vector<LogEntry> entries,
                                                      std::optional<SampleOptions> sample) {
  std::erase_if(entries, [](const LogEntry& entry) { return !entry.find_content<WalChunk>(); });
  if (entries.empty()) co_return AuditReport();
  const auto window = std::make_shared<const std::vector<LogEntry>>(std::move(entries));
  CO_ASSIGN_OR_RETURN(
      std::vector<AuditBatch> batches,
      co_await run_offloaded(runtime_, [window, sample] { return plan_audit(*window, sample); }));
  const size_t keys_per_read = sample ? 1 : kMaxPagesPerRead;
  Lsn consistent_lsn = kMaxLsn;  // A sample reports no unreadable keys, and so needs no leader.
  if (!sample) {
    CO_ASSIGN_OR_RETURN(consistent_lsn, co_await find_consistent_lsn(window->back().start_cursor));
  }
  Result<AuditReport> report;
  for (AuditBatch& batch : batches) {
    const Lsn start_lsn = window->front().start_cursor.end_lsn;
    CO_ASSIGN_OR_RETURN(Snapshot start, co_await read_snapshot(batch, start_lsn, keys_per_read));
    CO_ASSIGN_OR_RETURN(Snapshot end,
                        co_await read_snapshot(batch, window->back().position.lsn, keys_per_read));
    end.is_within_backup = end.lsn < consistent_lsn;
    auto compare = [window, batch = std::move(batch), start = std::move(start),
                    end = std::move(end),
                    total = std::move(*report)]() mutable -> Result<AuditReport> {
      RETURN_IF_ERROR(compare_window(*window, batch, start, end, total));
      return std::move(total);
    };
    report = co_await run_offloaded(runtime_, std::move(compare));
    if (!report) break;
  }
  co_return report;
}

Task<Status> WindowAuditor::report_finding(AuditFinding finding) {
  const DatabaseRoute route = database_.get_route();
  const StripeHash hash = compute_stripe_hash(finding.key, route.map.stripe_size_pages);
  for (const ShardPlacement& placement : route.shards) {
    const ShardInfo* const shard = route.map.find_shard(placement.shard_id);
    if (shard == nullptr || !shard->range.contains(hash)) continue;
    const ReportAuditFindingRequest request{route.database_id, placement.shard_id, finding};
    for (const WorkerLocation& replica : placement.replicas) {
      std::ignore = co_await endpoint_.call(replica.address, request, kCallTimeout);
    }
  }
  CO_RETURN_IF_ERROR(co_await database_.append_finding(make_finding(finding)));
  co_return {};
}

}  // namespace pagestore::audit
