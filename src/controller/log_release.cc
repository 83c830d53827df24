#include "controller/log_release.h"

#include "base/log.h"
#include "log/archive_release.h"
#include "metadata/worker_catalog.h"

namespace pagestore {
namespace {

constexpr Duration kCallTimeout = ReadBackLayersRequest::kMaxWait + 2s;
// Delays that last less than this, such as those of a migration, repeat no read. The tolerance
// doubles with each repetition, so only delays that always exceed the maximum prevent the release.
constexpr Duration kMinStallTolerance = 1s;
constexpr Duration kMaxStallTolerance = 1min;
// A read that times out looks like progress until it fails, for at most this long.
constexpr Duration kMaxFailureDelay = 2min;
constexpr Duration kWarningInterval = 1min;

// Polls the shards until all have finished. Returns the time that failed reads can have taken.
Task<Result<Duration>> run_attempt(const TermContext& context, DatabaseId database_id,
                                   LogRelease release) {
  std::set<ShardId> finished_ids;
  Duration stall_duration{};
  Backoff backoff(context.runtime, 20ms, 2s);
  TimePoint retry_time = context.runtime.get_time();
  for (Duration next_warning_duration = kMinStallTolerance;;) {
    const DatabaseRecord* const database = context.catalog.find_database(database_id);
    if (database == nullptr) co_return make_missing_database_error(database_id);
    std::vector<std::pair<ShardId, Future<Result<bool>>>> calls;
    Status status;
    if (database->merge && database->find_shard(database->merge->stage.merge_id) == nullptr) {
      status = make_error(ErrorCode::kUnavailable, "the merged shard_id={} has no replica yet",
                          database->merge->stage.merge_id);
    }
    for (const ShardRecord& shard : database->shards) {
      if (finished_ids.contains(shard.shard_id)) continue;
      if (shard.replicas.empty()) {
        status = make_error(ErrorCode::kUnavailable, "shard_id={} has no replica", shard.shard_id);
        continue;
      }
      const ReadBackLayersRequest request{database_id, shard.shard_id, release};
      calls.emplace_back(shard.shard_id,
                         context.call_worker(shard.replicas.front(), request, kCallTimeout));
    }
    if (calls.empty() && status) co_return stall_duration;
    for (auto& [shard_id, call] : calls) {
      const Result<bool> is_finished = co_await std::move(call);
      if (!is_finished) status = Failure(is_finished.error());
      if (is_finished && *is_finished) finished_ids.insert(shard_id);
    }
    if (status) continue;
    co_await backoff.sleep();
    const TimePoint now = context.runtime.get_time();
    stall_duration += std::min<Duration>(now - std::exchange(retry_time, now), kMaxFailureDelay);
    if (stall_duration < next_warning_duration) continue;
    next_warning_duration += kWarningInterval;
    log_warning("log_release_delayed", {{"database_id", database_id}, {"error", status.error()}});
  }
}

// For a leader that does not reach the object store.
Task<Result<uint64_t>> release_log_for_leader(const TermContext& context,
                                              ReleaseLogRequest request) {
  const auto commit_first_index = [&](uint64_t first_index) {
    return context.call_log_leader(SetFirstLogIndexRequest{request.database_id, first_index},
                                   context.runtime.get_time() + 2s);
  };
  CO_ASSIGN_OR_RETURN(const uint64_t first_index, co_await commit_first_index(1));
  const LogOptions options;
  Archive archive(context.runtime, context.object_store, options);
  co_return co_await release_archive(archive, request, first_index, /*swept_index=*/0,
                                     commit_first_index);
}

}  // namespace

Task<Status> read_back_and_release(const TermContext& context, BackupWriter& backups,
                                   ReleaseLogRequest request, uint64_t first_index) {
  for (Duration tolerance = kMinStallTolerance;;
       tolerance = std::min(2 * tolerance, kMaxStallTolerance)) {
    const TimePoint start_time = context.runtime.get_time();
    const LogRelease release{first_index, request.first_index, context.runtime.get_random() | 1};
    CO_ASSIGN_OR_RETURN(const Duration stall_duration,
                        co_await run_attempt(context, request.database_id, release));
    const Duration read_duration = context.runtime.get_time() - start_time - stall_duration;
    // The backup then needs none of these entries, and names the repaired layers.
    CO_RETURN_IF_ERROR(co_await backups.save_database(request.database_id));
    co_await context.hold_at_hook("hold.retention.backup");
    if (context.runtime.get_time() - start_time <= 2 * read_duration + tolerance) break;
    if (tolerance < kMaxStallTolerance) continue;
    log_warning("log_release_delayed",
                {{"database_id", request.database_id},
                 {"error", "the read-back has expired before the metadata backup was saved"}});
  }
  // This is the release. No call to the object store lies between it and the check above.
  const SetFirstLogIndexRequest commit{request.database_id, request.first_index};
  CO_RETURN_IF_ERROR(co_await context.call_log_leader(commit, context.runtime.get_time() + 2s));
  co_return co_await remove_log_entries(context, request);
}

Task<Status> remove_log_entries(const TermContext& context, ReleaseLogRequest request) {
  if (!co_await context.call_log_leader(request, context.runtime.get_time() + 2s)) {
    CO_RETURN_IF_ERROR(co_await release_log_for_leader(context, request));
  }
  co_return {};
}

}  // namespace pagestore
