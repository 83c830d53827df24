#include "controller/retention/layer_read_back.h"

#include "base/log.h"
#include "log/archive/archive.h"
#include "log/payload_format.h"
#include "metadata/replaced_name.h"
#include "runtime/concurrency.h"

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
constexpr size_t kConcurrentBackupCount = 16;

Status check_placements(const DatabaseRecord& database) {
  if (!database.log.is_created) {
    return make_error(ErrorCode::kUnavailable, "database_id={} is being created", database.id);
  }
  if (database.merge && database.find_shard(database.merge->stage.merge_id) == nullptr) {
    return make_error(ErrorCode::kUnavailable, "the merged shard_id={} has no replica yet",
                      database.merge->stage.merge_id);
  }
  for (const ShardRecord& shard : database.shards) {
    if (!shard.replicas.empty()) continue;
    return make_error(ErrorCode::kUnavailable, "shard_id={} has no replica", shard.shard_id);
  }
  return {};
}

}  // namespace

std::set<DatabaseId> list_replaced_ids(const Catalog& catalog) {
  std::set<DatabaseId> ids;
  for (const auto& [id, database] : catalog.get_databases()) {
    if (!*database.record.archive_end) continue;
    for (const DatabaseId former_id : (*database.record.archive_end)->list_replaced_ids()) {
      const DatabaseRecord* const former = catalog.find_database(former_id);
      if (former == nullptr || is_replaced_name(former->name, former_id)) ids.insert(former_id);
    }
  }
  return ids;
}

const DatabaseRecord* LayerReadBack::find_record() const {
  const auto entry = context_.catalog.get_databases().find(database_id_);
  return entry != context_.catalog.get_databases().end() ? &entry->second.record : nullptr;
}

Task<Lsn> LayerReadBack::find_start_lsn(uint64_t index) const {
  const LogOptions options;
  Archive archive(context_.runtime, context_.object_store, options);
  const auto payloads = co_await archive.read_payloads(database_id_, index, 1);
  if (!payloads) co_return Lsn{};
  const Result<LogEntryPtr> entry = decode_entry(payloads->front());
  co_return entry ? std::min((*entry)->start_cursor.end_lsn, (*entry)->position.lsn) : Lsn{};
}

Result<LayerReadBack::Releases> LayerReadBack::list_releases(uint64_t attempt_id) const {
  const DatabaseRecord* const database = find_record();
  if (database == nullptr || (own_release_ && database->is_deleted)) {
    return make_missing_database_error(database_id_);
  }
  Releases releases;
  if (own_release_) (releases[database_id_] = *own_release_).attempt_id = attempt_id;
  const Lsn start_lsn = *database->branch ? (*database->branch)->point.cursor.end_lsn : Lsn{};
  const auto descendants = families_.list_descendants(*database);
  for (const DatabaseRecord* const descendant : descendants) {
    const ReleasedHistory history{start_lsn, std::max(start_lsn, first_lsn_),
                                  std::min(last_lsn_, compute_shared_lsn(*database, *descendant))};
    if (history.first_lsn > history.last_lsn) continue;
    releases[descendant->id] = {kInheritedLogIndex, kInheritedLogIndex + 1, attempt_id,
                                std::optional(history)};
  }
  // A database that another has replaced serves no read, and its successor has its layers.
  for (const DatabaseRecord* const descendant : descendants) {
    const std::optional<ArchiveEnd>& end = *descendant->archive_end;
    if (!end || end->former_id == database_id_) continue;
    const DatabaseRecord* const former = context_.catalog.find_database(end->former_id);
    if (former != nullptr && is_replaced_name(former->name, former->id)) releases.erase(former->id);
  }
  return releases;
}

Task<Result<bool>> LayerReadBack::poll_shards(Releases releases,
                                              std::set<ShardKey>& finished_keys) const {
  std::vector<std::pair<ShardKey, Future<Result<bool>>>> calls;
  Status status;
  for (const auto& [database_id, release] : releases) {
    const DatabaseRecord& database = *context_.catalog.find_database(database_id);
    if (const Status placed = check_placements(database); !placed) status = placed;
    for (const ShardRecord& shard : database.shards) {
      const ShardKey key(database_id, shard.shard_id);
      if (finished_keys.contains(key) || shard.replicas.empty()) continue;
      const ReadBackLayersRequest request{database_id, shard.shard_id, release};
      calls.emplace_back(key, context_.call_worker(shard.replicas.front(), request, kCallTimeout));
    }
  }
  for (auto& [key, call] : calls) {
    const Result<bool> is_finished = co_await std::move(call);
    if (is_finished && *is_finished) finished_keys.insert(key);
    if (is_finished) continue;
    status = wrap_error(is_finished.error(), "database_id={} shard_id={}: {}", key.first,
                        key.second, is_finished.error().message);
  }
  CO_RETURN_IF_ERROR(status);
  const bool has_finished = calls.empty();
  co_return has_finished;
}

bool LayerReadBack::add_new_readers(const Releases& releases, std::set<DatabaseId>& read_ids,
                                    std::set<DatabaseId>& checked_ids) const {
  const std::set<DatabaseId> finished_ids = read_ids;
  for (const auto& [id, release] : releases) {  // A parent precedes its branches.
    if (read_ids.contains(id) || checked_ids.contains(id)) continue;
    const std::optional<BranchRecord>& branch = *context_.catalog.find_database(id)->branch;
    const bool is_checked = branch && checked_ids.contains(branch->ancestors.back().database_id);
    (is_checked ? checked_ids : read_ids).insert(id);
  }
  checked_ids.insert(finished_ids.begin(), finished_ids.end());
  return read_ids.size() > finished_ids.size();
}

Task<Result<Duration>> LayerReadBack::run_attempt() {
  const uint64_t attempt_id = context_.runtime.get_random() | 1;
  std::set<ShardKey> finished_keys;
  Duration stall_duration{};
  Backoff backoff(context_.runtime, 20ms, 2s);
  TimePoint retry_time = context_.runtime.get_time();
  std::set<DatabaseId> read_ids;
  std::set<DatabaseId> checked_ids;
  CO_ASSIGN_OR_RETURN(Releases releases, list_releases(attempt_id));
  add_new_readers(releases, read_ids, checked_ids);
  for (Duration next_warning_duration = kMinStallTolerance;;) {
    CO_ASSIGN_OR_RETURN(releases, list_releases(attempt_id));
    std::erase_if(releases, [&](const auto& entry) { return !read_ids.contains(entry.first); });
    const Result<bool> is_finished = co_await poll_shards(std::move(releases), finished_keys);
    if (is_finished && *is_finished) {
      // A running creation can have read a manifest with a layer that has been repaired since. A
      // later one inherits only layers that have been read back.
      const TimePoint start_time = context_.runtime.get_time();
      std::ignore = co_await families_.lock_family(BranchFamilies::get_root_id(*find_record()));
      stall_duration += context_.runtime.get_time() - start_time;
      CO_ASSIGN_OR_RETURN(releases, list_releases(attempt_id));
      if (!add_new_readers(releases, read_ids, checked_ids)) co_return stall_duration;
    }
    if (is_finished) continue;
    if (!retries_failures_) co_return Failure(is_finished.error());
    co_await backoff.sleep();
    const TimePoint now = context_.runtime.get_time();
    stall_duration += std::min<Duration>(now - std::exchange(retry_time, now), kMaxFailureDelay);
    if (stall_duration < next_warning_duration) continue;
    next_warning_duration += kWarningInterval;
    log_warning("log_release_delayed",
                {{"database_id", database_id_}, {"error", is_finished.error()}});
  }
}

// The backup then needs none of the entries, and names the repaired layers.
Task<Status> LayerReadBack::save_backup(DatabaseId database_id) {
  const auto saved = co_await backups_.save_database(database_id);
  const bool is_deleted_descendant =
      database_id != database_id_ && context_.catalog.find_database(database_id) == nullptr;
  // A deletion is the way to free a full store.
  if (saved || is_deleted_descendant || (!own_release_ && is_store_full(saved.error())))
    co_return {};
  co_return Failure(saved.error());
}

Task<Status> LayerReadBack::save_backups() {
  CO_ASSIGN_OR_RETURN(const Releases releases, list_releases(0));
  const std::vector<std::pair<DatabaseId, LogRelease>> readers(releases.begin(), releases.end());
  co_return co_await run_concurrently(
      context_.runtime, readers.size(), kConcurrentBackupCount,
      [&](size_t index) { return save_backup(readers[index].first); });
}

Task<Status> LayerReadBack::run_attempts() {
  for (Duration tolerance = kMinStallTolerance;;
       tolerance = std::min(2 * tolerance, kMaxStallTolerance)) {
    const TimePoint start_time = context_.runtime.get_time();
    CO_ASSIGN_OR_RETURN(const Duration stall_duration, co_await run_attempt());
    const Duration read_duration = context_.runtime.get_time() - start_time - stall_duration;
    CO_RETURN_IF_ERROR(co_await save_backups());
    if (own_release_) co_await context_.hold_at_hook("hold.retention.backup");
    if (context_.runtime.get_time() - start_time <= 2 * read_duration + tolerance) co_return {};
    if (tolerance < kMaxStallTolerance) continue;
    log_warning("log_release_delayed",
                {{"database_id", database_id_},
                 {"error", "the read-back has expired before the metadata backup was saved"}});
  }
}

Task<Status> LayerReadBack::check_release(uint64_t first_index, ReleaseLogRequest request) {
  own_release_ = LogRelease{first_index, request.first_index};
  last_lsn_ = request.retention_lsn;
  CO_ASSIGN_OR_RETURN(const Releases releases, list_releases(0));
  if (releases.size() > 1) first_lsn_ = co_await find_start_lsn(first_index);
  co_return co_await run_attempts();
}

Task<Status> LayerReadBack::confirm_release() {
  CO_RETURN_IF_ERROR(co_await run_attempt());
  co_return co_await save_backups();
}

Task<Status> LayerReadBack::check_erasure() {
  CO_ASSIGN_OR_RETURN(const Releases releases, list_releases(0));
  if (!releases.empty()) {
    const LogOptions options;
    Archive archive(context_.runtime, context_.object_store, options);
    const auto objects = co_await archive.list_objects(database_id_, std::nullopt);
    if (objects && objects->empty()) co_return {};
    if (objects) first_lsn_ = co_await find_start_lsn(objects->front().first_index);
  }
  co_return co_await run_attempts();
}

Task<Status> LayerReadBack::check_loss_of_journals() {
  retries_failures_ = false;
  co_return co_await run_attempts();
}

}  // namespace pagestore
