#include "controller/retention/retention_manager.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/test_hook.h"
#include "base/version.h"
#include "controller/databases/database_validator.h"
#include "controller/manifest_repair.h"
#include "controller/retention/log_archiving.h"
#include "controller/retention/log_release.h"
#include "controller/retention/retention_rules.h"
#include "integrity/finding_log.h"
#include "log/archive/archive_release.h"
#include "protocol/copy_lease.h"
#include "storage/shard_store.h"

namespace pagestore {
namespace {

Counter& collected_objects_counter =
    get_counter("controller_collected_objects_total", "Unreferenced objects deleted");

constexpr uint64_t kRenewalTimeoutMs = 2 * kMaxLeaseRenewalInterval / 1ms;
// Spreads the first rounds after a takeover: 100 databases a second.
constexpr Duration kTakeoverRoundSpacing = 10ms;
// A round costs the same requests however little has changed. A database whose log has grown by
// less than this since its last round waits for that many intervals.
constexpr uint64_t kMinBusyLogBytes = 4 * kMiB;
constexpr int kSlowIntervalFactor = 10;

// After an outage, a running holder renews its lease within this time.
constexpr Duration kRenewalGracePeriod = 15s;

uint64_t get_cluster_time_ms(const TermContext& context) {
  return context.writer.get_clock().get_time_ms();
}

LeaseExpiry get_lease_expiry(const TermContext& context) {
  return context.writer.get_uninterrupted_duration() < kRenewalGracePeriod
             ? LeaseExpiry::kExceptRenewed
             : LeaseExpiry::kAll;
}

constexpr Duration kMemberBackupDelay = 1s;
// An earlier log server reports a request for unarchived entries as damage.

auto get_replica_id(const LogMemberRecord& member) {
  return std::tie(member.worker, member.disk_uuid);
}

// The roots are those of the backup, which therefore keeps its objects.
Task<Result<CollectionRoots>> load_roots(const TermContext& context, BackupWriter& backups,
                                         SharedObjects& shared_objects, DatabaseId database_id) {
  const DatabaseRecord* database = context.catalog.find_database(database_id);
  if (database == nullptr) co_return make_missing_database_error(database_id);
  // Removal is permanent, so even the catalog of a superseded controller is safe for this.
  CollectionRoots roots;
  for (uint32_t number = 1; ShardId{number} < database->map.get_next_shard_id(); ++number) {
    const ShardId id{number};
    if (database->find_shard(id) == nullptr) roots.removed_shard_ids.push_back(id);
  }
  CO_ASSIGN_OR_RETURN(std::vector<ShardPointer> pointers,
                      co_await backups.save_database(database_id));
  // A merge that is recorded after this check reads these pointers or later ones.
  database = context.catalog.find_database(database_id);
  if (database == nullptr) co_return make_missing_database_error(database_id);
  if (has_unplaced_merge(*database)) {
    co_return make_error(ErrorCode::kConflict, "a merge has started during the collection");
  }
  for (ShardPointer& entry : pointers) {
    roots.pointers.emplace_back(entry.shard_id, std::move(entry.pointer));
  }
  CO_ASSIGN_OR_RETURN(auto shared_names, co_await shared_objects.list_shared_names(database_id));
  roots.is_shared = std::bind_front(&SharedObjects::NameSet::contains, std::move(shared_names));
  co_return roots;
}

// Returns the pointers for advance_retention. They move the retention LSN only if the backup has
// their manifests, because the log cannot reproduce the images that these name. The archive must
// reach the new LSN too, because a recovery from the archive starts at a retained entry.
// archived_lsn caches the archive's end between calls.
Task<Result<std::vector<ShardPointer>>> save_prepared_pointers(const TermContext& context,
                                                               BackupWriter& backups,
                                                               DatabaseId database_id,
                                                               std::vector<ShardPointer> pointers,
                                                               LogStatus log, Lsn& archived_lsn) {
  const DatabaseRecord* database = context.catalog.find_database(database_id);
  if (database == nullptr) co_return make_missing_database_error(database_id);
  if (database->retention.lsn == database->retention.target_lsn) co_return pointers;
  DatabaseRecord next = *database;
  advance_retention(next, pointers, get_cluster_time_ms(context), get_lease_expiry(context));
  if (next.retention.lsn == database->retention.lsn) co_return std::vector<ShardPointer>();
  if (*next.branch) archived_lsn = std::max(archived_lsn, (*next.branch)->point.cursor.end_lsn);
  if (next.retention.lsn > archived_lsn) {
    const Result<Lsn> lsn =
        co_await archive_up_to_lsn(context, database_id, std::move(log), next.retention.lsn);
    if (!lsn) {
      log_warning("retention_failed", {{"database_id", database_id}, {"error", lsn.error()}});
      co_return std::vector<ShardPointer>();
    }
    archived_lsn = *lsn;
  }
  co_return co_await backups.save_database(database_id);
}

// A standby and pg_receivewal request whole WAL segments. They need a base backup.
Lsn get_release_lsn(const DatabaseRecord& database, const postgres::WalCursor& cursor) {
  const Lsn lsn = database.retention.lsn;
  if (database.validation->first_readable_lsn == Lsn{} || cursor.segment_size == 0 ||
      is_test_hook_active("defect.retention.release_within_segment"))
    return lsn;
  return lsn - lsn.value % cursor.segment_size;
}

// signal tells of a new first entry.
Task<DatabaseId> take_due_database(Scheduler& scheduler,
                                   absl::btree_set<std::pair<TimePoint, DatabaseId>>& schedule,
                                   Signal& signal) {
  while (schedule.empty() || schedule.begin()->first > scheduler.get_time()) {
    co_await signal.wait_until(schedule.empty() ? scheduler.get_time() + 1h
                                                : schedule.begin()->first);
  }
  co_return schedule.extract(schedule.begin()).value().second;
}

}  // namespace

RetentionManager::RetentionManager(const TermContext& context, BackupWriter& backups,
                                   BranchFamilies& families, SharedObjects& shared_objects)
    : context_(context), backups_(backups), families_(families), shared_objects_(shared_objects) {
  tasks_.spawn(dispatch_rounds());
  tasks_.spawn(dispatch_takeover_rounds());
}

Task<Result<EmptyResponse>> RetentionManager::lease_lsn(LeaseLsnRequest request) {
  const bool is_unlimited = request.duration_seconds == kUnlimitedLeaseSeconds &&
                            request.holder.starts_with(kCopyLeaseHolderPrefix);
  if (request.duration_seconds > kMaxLeaseSeconds && !is_unlimited) {
    co_return make_error(ErrorCode::kInvalidArgument, "duration_seconds={} is above {}",
                         request.duration_seconds, kMaxLeaseSeconds);
  }
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(
      request.database_id, [this, request](CatalogWriter::DatabaseEdit& edit) {
        const uint64_t now_ms = get_cluster_time_ms(context_);
        return add_lease(
            edit.record,
            {.lsn = request.lsn,
             .holder = request.holder,
             .expiry_unix_time_ms = now_ms + 1000 * request.duration_seconds,
             .renewal_deadline_ms = request.is_renewed ? now_ms + kRenewalTimeoutMs : 0,
             .max_duration_seconds = request.duration_seconds,
             .grant_id = context_.runtime.get_random() | 1},
            now_ms, get_lease_expiry(context_));
      }));
  if (request.duration_seconds > kMaxUnsavedLeaseSeconds) {
    CO_RETURN_IF_ERROR(co_await backups_.save_leases(request.database_id));
  }
  co_return EmptyResponse{};
}

Result<RetentionStatus> RetentionManager::get_status(DatabaseId database_id) const {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr) return make_missing_database_error(database_id);
  RetentionStatus status{database->retention.window_seconds, database->retention.lsn};
  std::vector<LeaseRecord> leases = database->leases;
  std::ranges::sort(leases, {},
                    [](const auto& lease) { return std::tie(lease.lsn, lease.holder); });
  for (const LeaseRecord& lease : leases) {
    if (lease.expiry_unix_time_ms <= get_cluster_time_ms(context_)) continue;
    const uint64_t expiry_ms =
        context_.writer.get_clock().convert_to_wall_time(lease.expiry_unix_time_ms);
    status.leases.push_back({lease.lsn, expiry_ms, lease.holder});
  }
  return status;
}

Task<Result<RetentionStatus>> RetentionManager::set_retention(SetRetentionRequest request) {
  CO_RETURN_IF_ERROR(validate_retention_seconds(request.retention_seconds));
  co_return co_await change_record(request.database_id, [request](DatabaseRecord& database) {
    database.retention.window_seconds = request.retention_seconds;
  });
}

Task<Result<RetentionStatus>> RetentionManager::release_lease(ReleaseLeaseRequest request) {
  co_return co_await change_record(request.database_id, [this, request](DatabaseRecord& database) {
    end_lease(database, request.lsn, request.holder, get_cluster_time_ms(context_),
              get_lease_expiry(context_));
  });
}

Task<Result<RetentionStatus>> RetentionManager::change_record(
    DatabaseId database_id, std::function<void(DatabaseRecord&)> change) {
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(
      database_id, [change = std::move(change)](CatalogWriter::DatabaseEdit& edit) -> Status {
        change(edit.record);
        return {};
      }));
  if (const DatabaseRecord* database = context_.catalog.find_database(database_id)) {
    request_round(*database, get_round_interval(*database));
  }
  if (const Status saved = co_await backups_.save_retention_change(database_id); !saved) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the change is in effect, but not in the backup yet: {}", saved.error());
  }
  co_return get_status(database_id);
}

Duration RetentionManager::get_round_interval(const DatabaseRecord& database, int factor) const {
  return std::min(factor * context_.options.collection_interval,
                  get_sample_interval(database.retention));
}

void RetentionManager::record_activity(const DatabaseRecord& database, Lsn commit_lsn) {
  Lsn& round_lsn = states_[database.id].commit_lsn;
  if (round_lsn == Lsn{}) round_lsn = commit_lsn;
  const bool is_busy = commit_lsn >= round_lsn + kMinBusyLogBytes;
  request_round(database, get_round_interval(database, is_busy ? 1 : kSlowIntervalFactor));
}

void RetentionManager::request_round(const DatabaseRecord& database, Duration delay) {
  Duration& requested_delay = states_[database.id].requested_delay;
  if (delay >= requested_delay) return;
  requested_delay = delay;
  schedule_round(database.id, context_.runtime.get_time() + delay);
}

void RetentionManager::on_database_change(const DatabaseRecord* previous,
                                          const DatabaseRecord& current) {
  if (current.is_deleted) return;
  if (previous != nullptr) {
    // Without copies of the log, a recovery takes its members from the backup.
    if (!std::ranges::equal(previous->log.members, current.log.members, {}, get_replica_id,
                            get_replica_id)) {
      states_[current.id].has_unsaved_members = true;
      request_round(current, kMemberBackupDelay);
    }
    if (previous->map.version != current.map.version ||
        previous->retention.lsn != current.retention.lsn) {
      request_round(current, get_round_interval(current));
    }
  } else if (current.log.is_created) {
    // The previous controller may have missed the last changes.
    const Duration delay = kTakeoverRoundSpacing * static_cast<int64_t>(unvisited_ids_.size());
    unvisited_ids_.insert(current.id);
    takeover_schedule_.emplace(context_.runtime.get_time() + get_round_interval(current) + delay,
                               current.id);
    takeover_signal_.notify_all();
  }
}

void RetentionManager::on_references_released(DatabaseId database_id) {
  const DatabaseRecord* const database = context_.catalog.find_database(database_id);
  if (database == nullptr) return;
  states_[database_id].has_released_references = true;
  request_round(*database, get_round_interval(*database));
}

void RetentionManager::schedule_round(DatabaseId database_id, TimePoint due_time) {
  DatabaseState& state = states_[database_id];
  if (state.is_running || due_time >= state.due_time) return;
  schedule_.erase({state.due_time, database_id});
  state.due_time = due_time;
  const auto entry = schedule_.emplace(due_time, database_id).first;
  if (entry == schedule_.begin()) signal_.notify_all();
}

Task<> RetentionManager::dispatch_rounds() {
  while (true) {
    Semaphore::Permit permit = co_await permits_.acquire();
    const DatabaseId database_id = co_await take_due_database(context_.runtime, schedule_, signal_);
    tasks_.spawn(run_round(database_id, std::move(permit)));
  }
}

// Such a round costs as much as that of a busy database, and there can be a hundred times as many.
// So they have their own permits, and delay no other round.
Task<> RetentionManager::dispatch_takeover_rounds() {
  while (true) {
    Semaphore::Permit permit = co_await takeover_permits_.acquire();
    const DatabaseId database_id =
        co_await take_due_database(context_.runtime, takeover_schedule_, takeover_signal_);
    if (!unvisited_ids_.contains(database_id)) continue;
    schedule_.erase({states_[database_id].due_time, database_id});
    tasks_.spawn(run_round(database_id, std::move(permit)));
  }
}

Task<> RetentionManager::run_round(DatabaseId database_id, Semaphore::Permit permit) {
  DatabaseState& state = states_.at(database_id);
  unvisited_ids_.erase(database_id);
  state.due_time = TimePoint::max();
  state.is_running = true;
  state.requested_delay = Duration::max();
  const Status status = co_await maintain_database(database_id, state, permit);
  if (!status && is_damage(status.error())) (void)co_await repair_manifests(context_, database_id);
  state.is_running = false;
  if (!status && context_.catalog.find_database(database_id) != nullptr) {
    log_warning("retention_failed", {{"database_id", database_id}, {"error", status.error()}});
  }
  schedule_next_round(database_id, state, !status);
}

void RetentionManager::schedule_next_round(DatabaseId database_id, DatabaseState& state,
                                           bool has_failed) {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr) {
    if (!state.has_task()) states_.erase(database_id);
    return;
  }
  const RetentionRecord& retention = database->retention;
  const TimePoint now = context_.runtime.get_time();
  Duration delay = get_round_interval(*database);
  const bool is_settled = !has_failed && retention.lsn == retention.target_lsn;
  if (is_settled && state.requested_delay != Duration::max()) {
    delay = state.requested_delay;
  } else if (is_settled) {
    if (retention.samples.empty()) {
      if (!state.has_task()) states_.erase(database_id);
      return;
    }
    uint64_t due_ms =
        std::ranges::min(retention.samples, {}, &TimedLsn::unix_time_ms).unix_time_ms +
        1000 * retention.window_seconds;
    if (needs_sample(retention, state.commit_lsn)) {
      const uint64_t interval_ms = get_sample_interval(retention) / 1ms;
      due_ms = std::min(due_ms, retention.samples.back().unix_time_ms + interval_ms);
    }
    const auto wait_ms = static_cast<int64_t>(due_ms - get_cluster_time_ms(context_));
    // A longer wait comes from a clock error.
    const auto window_ms = static_cast<int64_t>(1000 * retention.window_seconds);
    delay = std::max<Duration>(delay, std::min(wait_ms, window_ms) * 1ms);
  }
  schedule_round(database_id, now + delay);
}

Task<Status> RetentionManager::maintain_database(DatabaseId database_id, DatabaseState& state,
                                                 Semaphore::Permit& permit) {
  CO_ASSIGN_OR_RETURN(const LogStatus log,
                      co_await context_.call_log_leader(GetLogStatusRequest{database_id},
                                                        context_.runtime.get_time() + 2s));
  state.commit_lsn = log.commit_position.lsn;
  CO_ASSIGN_OR_RETURN(const std::vector<ShardPointer> pointers,
                      co_await load_manifest_pointers(context_.metadata_store, database_id));
  CO_ASSIGN_OR_RETURN(const std::vector<ShardPointer> saved_pointers,
                      co_await save_prepared_pointers(context_, backups_, database_id, pointers,
                                                      log, state.archived_lsn));
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(
      database_id, [this, &state, saved_pointers, log_end = log.cursor](auto& edit) -> Status {
        const uint64_t now_ms = get_cluster_time_ms(context_);
        add_sample(edit.record.retention, {now_ms, state.commit_lsn});
        const LeaseExpiry expiry = get_lease_expiry(context_);
        remove_elapsed_leases(edit.record, state, expiry);
        if (!is_retained_for_validation(*edit.record.validation, log_end) &&
            edit.record.retention.target_lsn <= families_.get_retention_limit(edit.record.id)) {
          advance_retention(edit.record, saved_pointers, now_ms, expiry);
        }
        for (const ShardId shard_id :
             retire_sealed_shards(edit.record, CatalogWriter::kMaxExtraWriteCount)) {
          edit.extra_writes.push_back({make_pointer_key(edit.record.id, shard_id)});
        }
        return {};
      }));
  if (std::exchange(state.has_unsaved_members, false) || !backups_.has_saved(database_id)) {
    const auto saved = co_await backups_.save_database(database_id);
    state.has_unsaved_members |= !saved;
    CO_RETURN_IF_ERROR(saved);
  }
  // Only the release needs the log's leader to reach the object store.
  const Status release_status = co_await release_log(database_id, state, pointers, log);
  if (const DatabaseRecord* database = context_.catalog.find_database(database_id)) {
    start_collection(*database, state, pointers, permit);
  }
  co_return release_status;
}

// Uses the monotonic clock, so it is right whether the grant's clock or the present one is wrong.
void RetentionManager::remove_elapsed_leases(DatabaseRecord& database, DatabaseState& state,
                                             LeaseExpiry expiry) const {
  const TimePoint now = context_.runtime.get_time();
  auto previous_times = std::exchange(state.grant_times, {});
  std::erase_if(database.leases, [&](const LeaseRecord& lease) {
    const TimePoint grant_time = previous_times.try_emplace(lease.grant_id, now).first->second;
    state.grant_times[lease.grant_id] = grant_time;
    return may_expire(lease, expiry) &&
           now - grant_time > std::chrono::seconds(lease.max_duration_seconds);
  });
}

// A child that is placed after pointers was read starts from a later pointer of its parent.
Task<Status> RetentionManager::release_log(DatabaseId database_id, DatabaseState& state,
                                           const std::vector<ShardPointer>& pointers,
                                           const LogStatus& log) {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr) co_return make_missing_database_error(database_id);
  const std::pair bound(find_min_published_index(*database, pointers),
                        get_release_lsn(*database, log.cursor));
  if (bound.first == 0 || bound.second == Lsn{} || bound == state.released_bound) co_return {};
  if (state.is_releasing) {
    state.has_deferred_release = true;
    co_return {};
  }
  ReleaseLogRequest request{database_id, bound.first, bound.second};
  const LogOptions options;
  Archive archive(context_.runtime, context_.object_store, options);
  // The leader must not release an object that is archived after this listing.
  CO_ASSIGN_OR_RETURN(const ReleaseRange range,
                      co_await find_release_range(archive, request, log.first_index));
  request.first_index = range.end_index;
  // First, because a backup that keeps failing would otherwise cost a read-back in each round.
  CO_RETURN_IF_ERROR(co_await backups_.save_database(database_id));
  if (range.end_index > range.first_index) {
    state.released_bound = bound;
    state.is_releasing = true;
    tasks_.spawn(run_release(request, range.first_index, state));
    co_return {};
  }
  // An interrupted removal or a late upload can have left objects below first_index.
  if (state.released_bound.first == 0) {
    CO_RETURN_IF_ERROR(co_await remove_log_entries(context_, request));
  }
  state.released_bound = bound;
  co_return {};
}

Task<> RetentionManager::run_release(ReleaseLogRequest request, uint64_t first_index,
                                     DatabaseState& state) {
  const DatabaseId database_id = request.database_id;
  const Status status =
      co_await read_back_and_release(context_, backups_, families_, request, first_index);
  state.is_releasing = false;
  if (!status) state.released_bound = {};
  finish_task(database_id, state, status, std::exchange(state.has_deferred_release, false));
}

void RetentionManager::finish_task(DatabaseId database_id, DatabaseState& state,
                                   const Status& status, bool needs_round) {
  if (const DatabaseRecord* database = context_.catalog.find_database(database_id)) {
    if (needs_round || !status) request_round(*database, get_round_interval(*database));
    if (!status) {
      log_warning("retention_failed", {{"database_id", database_id}, {"error", status.error()}});
    }
  }
  if (!state.has_task() && state.due_time == TimePoint::max()) states_.erase(database_id);
}

void RetentionManager::start_collection(const DatabaseRecord& database, DatabaseState& state,
                                        const std::vector<ShardPointer>& pointers,
                                        Semaphore::Permit& permit) {
  PointerVersion version(0, pointers.size());
  for (const ShardPointer& entry : pointers) {
    version.first = std::max(version.first, entry.pointer.revision);
  }
  if (version == state.collected_version && !state.has_released_references) return;
  if (state.is_collecting || has_unplaced_merge(database) ||
      state.collection_time > context_.runtime.get_time() - context_.options.collection_interval) {
    request_round(database, get_round_interval(database));
    return;
  }
  state.has_released_references = false;
  state.collected_version = {};
  state.is_collecting = true;
  tasks_.spawn(run_collection(database.id, state, version, std::move(permit)));
}

Task<> RetentionManager::run_collection(DatabaseId database_id, DatabaseState& state,
                                        PointerVersion version, Semaphore::Permit /*permit*/) {
  const TimePoint start_time = context_.runtime.get_time();
  const Status status = co_await collect_garbage(database_id);
  if (status) {
    state.collected_version = version;
    state.collection_time = start_time;
  } else if (is_damage(status.error())) {
    std::ignore = co_await repair_manifests(context_, database_id);
  }
  state.is_collecting = false;
  finish_task(database_id, state, status, /*needs_round=*/false);
}

Task<Status> RetentionManager::collect_garbage(DatabaseId database_id) {
  CO_ASSIGN_OR_RETURN(const size_t deleted_count,
                      co_await collect_objects(context_.runtime, context_.object_store, database_id,
                                               [this, database_id] {
                                                 return load_roots(context_, backups_,
                                                                   shared_objects_, database_id);
                                               }));
  collected_objects_counter.Increment(static_cast<double>(deleted_count));
  co_return co_await shared_objects_.refresh_references(database_id);
}

}  // namespace pagestore
