// The checks of a cluster after its faults have ended.
#include "base/error_reason.h"
#include "tools/checker/workload.h"

namespace pagestore::checker {

namespace {

constexpr size_t kLogReplicaCount = 3;

// Reads below the retention LSN are judged by check_history.
Status ignore_expiry(Status status) {
  return !status && status.error().code == ErrorCode::kLsnTooOld ? Status() : status;
}

bool has_same_members(const std::vector<LogMember>& left, const std::vector<LogMember>& right) {
  return std::ranges::is_permutation(left, right, [](const auto& first, const auto& second) {
    return first.location.node_name == second.location.node_name &&
           first.location.worker_index == second.location.worker_index &&
           first.disk_uuid == second.disk_uuid;
  });
}

}  // namespace

Task<Status> Workload::verify_recovery(TimePoint deadline) {
  const std::array steps{std::pair(&Workload::commit_last_append, "append"),
                         std::pair(&Workload::verify_placement, "placement"),
                         std::pair(&Workload::verify_pages, "pages"),
                         std::pair(&Workload::verify_cutovers, "cutovers"),
                         std::pair(&Workload::verify_owners, "owners")};
  for (const auto& [step, name] : steps) {
    Backoff backoff(runtime_, 100ms, 1s);
    for (Status status = co_await (this->*step)(); !status; status = co_await (this->*step)()) {
      if (runtime_.get_time() >= deadline || status.error().code == ErrorCode::kCorruption) {
        co_return wrap_error(status.error(), "{} of database {}: {}", name, options_.database.name,
                             status.error().message);
      }
      co_await backoff.sleep();
    }
  }
  co_return Status();
}

Task<> Workload::send_extra_reads(Duration read_interval, Duration duration) {
  for (const TimePoint end_time = runtime_.get_time() + duration; runtime_.get_time() < end_time;) {
    co_await sleep_randomly(read_interval);
    tasks_.spawn(read_through_client(choose_client()));
  }
}

Task<Status> Workload::verify_all_keys_readable(Duration max_duration) {
  const TimePoint start_time = runtime_.get_time();
  const Status status = ignore_expiry(co_await read_all_pages(history_.acknowledged_lsn));
  const Duration duration = runtime_.get_time() - start_time;
  if (status && duration <= max_duration) co_return Status();
  co_return make_error(
      ErrorCode::kTimeout, "reading every key of database {}: duration_ms={} result={}",
      options_.database.name, duration / 1ms, status ? "ok" : to_string(status.error()));
}

Task<Status> Workload::commit_last_append() {
  CO_ASSIGN_OR_RETURN(const SessionPtr session, co_await open_session(choose_client()));
  co_return co_await append_once(*session);
}

// Every split is decided, and three replicas hold the end of the log.
Task<Status> Workload::verify_placement() {
  RecordingClient& client = *clients_.front();
  CO_ASSIGN_OR_RETURN(const DatabaseRoute route, co_await client.fetch_route());
  CO_ASSIGN_OR_RETURN(const LogStatus status, co_await client.fetch_log_status());
  if (route.map != status.map ||
      std::ranges::count(status.map.shards, ShardState::kStaged, &ShardInfo::state) != 0) {
    co_return make_error(ErrorCode::kUnavailable,
                         "a split is unfinished: log_map_version={} route_map_version={}",
                         status.map.version, route.map.version);
  }
  if (status.voters.size() != kLogReplicaCount || !route.log.leaving_members.empty() ||
      std::ranges::any_of(route.log.members, &LogMember::is_disk_lost) ||
      !has_same_members(status.voters, route.log.members)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the membership is changing: voter_count={} leaving_count={}",
                         status.voters.size(), route.log.leaving_members.size());
  }
  const uint64_t last_index = status.commit_position.index;
  const size_t fully_read_index = random_.draw_below(kLogReplicaCount);
  for (size_t index = 0; index < kLogReplicaCount; ++index) {
    const uint64_t first_index = index == fully_read_index ? status.first_index : last_index;
    CO_RETURN_IF_ERROR(co_await client.read_stored_log(status.voters[index].location.address,
                                                       first_index, last_index));
  }
  co_return Status();
}

Task<Status> Workload::verify_pages() {
  CO_RETURN_IF_ERROR(co_await read_all_pages(history_.acknowledged_lsn));
  const Lsn oldest_lsn = std::max(acknowledged_lsns_.front(),
                                  clients_.front()->get_database().get_route().retention_lsn);
  const Lsn lsn{random_.draw_between(oldest_lsn.value, history_.acknowledged_lsn.value)};
  co_return ignore_expiry(co_await read_all_pages(random_.draw_below(2) == 0 ? oldest_lsn : lsn));
}

Task<Status> Workload::read_all_pages(Lsn lsn) {
  RecordingClient& client = choose_client();
  CO_ASSIGN_OR_RETURN(const std::vector<ForkListing> forks, co_await client.list_forks(lsn));
  std::vector<PageKey> keys;
  for (const ForkListing& fork : forks) {
    keys.push_back(make_size_key(fork.fork_id));
    for (BlockNumber block = 0; block <= fork.block_count; ++block) {  // One beyond the end.
      keys.push_back(make_page_key(fork.fork_id, block));
    }
  }
  co_return co_await client.read_keys(std::move(keys), lsn);
}

// At the end of the log and on both sides of each cutover, every replica of the owner answers.
// check_history verifies that no other shard does.
Task<Status> Workload::verify_owners() {
  RecordingClient& client = *clients_.front();
  CO_ASSIGN_OR_RETURN(const DatabaseRoute route, co_await client.fetch_route());
  std::set<Lsn> lsns{history_.acknowledged_lsn};
  for (const ShardInfo& shard : route.map.shards) {
    if (shard.end_lsn >= acknowledged_lsns_.front() && shard.end_lsn < history_.acknowledged_lsn) {
      lsns.insert({shard.end_lsn, shard.end_lsn + 1});
    }
  }
  std::vector<Task<size_t>> reads_of_all_shards;  // Concurrent, because a former host may be gone.
  for (const Lsn lsn : lsns) {
    if (probed_keys_.empty() || lsn < route.retention_lsn) continue;
    const PageKey key = choose_key();
    const ShardInfo& owner = *route.map.find_owner(key, lsn);
    const ShardPlacement* placement = route.find_placement(owner.id);
    if (placement == nullptr || placement->replicas.empty()) {
      co_return make_error(ErrorCode::kUnavailable, "shard_id={} has no replica", owner.id);
    }
    for (const WorkerLocation& replica : placement->replicas) {
      // A sealed shard that opens refuses after 1 s, and its successors' checks can take 2 s. The
      // client library repeats such a read, whereas the shard can close again before the next pass.
      Status status;
      for (int attempt = 0; attempt < 3; ++attempt) {
        status = co_await client.read_from_replica(replica.address, owner, key, lsn);
        if (status || status.error().reason != ErrorReason::kNoReadLease) break;
      }
      CO_RETURN_IF_ERROR(ignore_expiry(status));
    }
    reads_of_all_shards.push_back(client.read_from_all_shards(key, lsn));
  }
  co_await wait_for_all(runtime_, std::move(reads_of_all_shards));
  CO_ASSIGN_OR_RETURN(const LogStatus status, co_await client.fetch_log_status());
  history_.final_map = status.map;
  co_return Status();
}

}  // namespace pagestore::checker
