#include "controller/databases/usage_manager.h"

#include "base/log.h"
#include "client/database.h"

namespace pagestore {
namespace {

constexpr Duration kCallTimeout = 10s;
// How long a result waits for the repetition of its request.
constexpr Duration kOutcomeLifetime = 2 * kControllerAttemptTimeout;
constexpr size_t kMaxMeasurementCount = 1024;
// A takeover loses the reads of up to this long. Each save publishes the database's route.
constexpr Duration kReadSaveInterval = 10min;
constexpr Duration kReadSaveSpacing = 10ms;

// A database is measured at this interval while its WAL since the last measurement, times
// kMaxGrowthFactor, could have reached its size limit, and otherwise at kMaxSizeInterval.
constexpr Duration kMinSizeInterval = 1s;
constexpr Duration kMaxSizeInterval = 5min;
constexpr uint64_t kMaxGrowthFactor = 64;
// The measurements of one database take at most this fraction of the time.
constexpr int kSizeIntervalsPerDuration = 10;

Status validate_limit(std::string_view name, std::optional<uint64_t> value, uint64_t minimum) {
  if (value.value_or(0) == 0 || *value >= minimum) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}={} is below {}; 0 removes the limit", name,
                    *value, minimum);
}

}  // namespace

Task<Result<DatabaseUsage>> UsageManager::get_usage(GetUsageRequest request) {
  const TimePoint deadline = context_.runtime.get_time() + kMaxHandlerWait;
  const std::pair key(request.database_id, request.request_token);
  if (!measurements_.contains(key)) {
    if (measurements_.size() >= kMaxMeasurementCount) {
      co_return make_error(ErrorCode::kOverloaded, "measurement_count={} are in progress",
                           measurements_.size());
    }
    measurements_[key] = std::make_shared<Outcome::element_type>();
    tasks_.spawn(run_measurement(request, measurements_[key]));
  }
  const Outcome outcome = measurements_.at(key);
  while (!*outcome) {
    if (co_await outcome_signal_.wait_until(deadline)) continue;
    co_return make_error(
        ErrorCode::kTimeout,
        "the measurement of database_id={} still waits for its log or shards, or the object store",
        request.database_id);
  }
  measurements_.erase(key);
  co_return **outcome;
}

Task<> UsageManager::run_measurement(GetUsageRequest request, Outcome outcome) {
  *outcome = co_await measure_usage(request.database_id);
  outcome_signal_.notify_all();
  co_await sleep_for(context_.runtime, kOutcomeLifetime);
  const auto entry = measurements_.find({request.database_id, request.request_token});
  if (entry != measurements_.end() && entry->second == outcome) measurements_.erase(entry);
}

Task<Result<DatabaseUsage>> UsageManager::measure_usage(DatabaseId database_id) {
  const Semaphore::Permit permit = co_await request_permits_.acquire();
  CO_ASSIGN_OR_RETURN(DatabaseUsage usage, co_await measure_size(database_id));
  CO_ASSIGN_OR_RETURN(const LogStatus log, co_await context_.call_log_leader(
                                               GetLogStatusRequest{database_id},
                                               context_.runtime.get_time() + kCallTimeout));
  CO_ASSIGN_OR_RETURN(
      usage.stored_bytes,
      co_await stored_bytes_.count_bytes(database_id, log.first_index, log.commit_position.index));
  // Only a stored count is reported, so that no takeover lowers it.
  CO_RETURN_IF_ERROR(co_await save_reads(database_id));
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr) co_return make_missing_database_error(database_id);
  usage.read_count = *database->read_count;
  co_return usage;
}

Task<Result<DatabaseRoute>> UsageManager::get_route(DatabaseId database_id) const {
  context_.request_repair(database_id);
  co_return context_.catalog.get_route(database_id);
}

// Opens the shards only if the log has grown since the last measurement.
Task<Result<DatabaseUsage>> UsageManager::measure_size(DatabaseId database_id) {
  CO_ASSIGN_OR_RETURN(DatabaseRoute route, context_.catalog.get_route(database_id));
  Database database(
      context_.runtime, context_.endpoint, std::move(route),
      [this, database_id](DatabaseRoute::Version /*known*/) { return get_route(database_id); },
      kCallTimeout);
  database.skip_range_check();  // Such reads are not counted.
  CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database.get_log_status());
  Size size{log.cursor.end_lsn};
  if (const auto entry = sizes_.find(database_id);
      entry != sizes_.end() && entry->second.lsn == size.lsn) {
    size = entry->second;
  } else if (size.lsn != Lsn{}) {
    CO_ASSIGN_OR_RETURN(const auto forks, co_await database.list_forks(size.lsn));
    for (const ForkListing& fork : forks)
      size.logical_bytes += uint64_t{fork.block_count} * kPageSize;
  }
  if (context_.catalog.find_database(database_id) == nullptr)
    co_return make_missing_database_error(database_id);
  if (Size& latest = sizes_[database_id]; size.lsn >= latest.lsn) latest = size;
  CO_RETURN_IF_ERROR(co_await apply_size_limit(database_id));
  co_return DatabaseUsage{
      .lsn = size.lsn, .logical_bytes = size.logical_bytes, .log_bytes = log.appended_bytes};
}

Task<Status> UsageManager::apply_size_limit(DatabaseId database_id) {
  const auto exceeds_limit = [this](const DatabaseRecord& database) {
    const uint64_t limit = database.limits->max_logical_bytes;
    const auto size = sizes_.find(database.id);
    return limit != 0 && size != sizes_.end() && size->second.logical_bytes > limit;
  };
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr || exceeds_limit(*database) == *database->exceeds_size_limit)
    co_return {};
  log_info("size_limit_crossed", {{"database", database->name},
                                  {"is_exceeded", exceeds_limit(*database)},
                                  {"logical_bytes", sizes_.at(database_id).logical_bytes},
                                  {"max_logical_bytes", database->limits->max_logical_bytes}});
  co_return co_await context_.writer.update_database(
      database_id, [exceeds_limit](CatalogWriter::DatabaseEdit& edit) -> Status {
        edit.record.exceeds_size_limit = exceeds_limit(edit.record);
        return {};
      });
}

Result<LimitStatus> UsageManager::get_limits(DatabaseId database_id) const {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr) return make_missing_database_error(database_id);
  return LimitStatus{*database->limits, *database->exceeds_size_limit};
}

Task<Result<LimitStatus>> UsageManager::set_limits(SetLimitsRequest request) {
  CO_RETURN_IF_ERROR(validate_limit("max_log_bytes_per_second", request.max_log_bytes_per_second,
                                    kMinLogBytesPerSecond));
  CO_RETURN_IF_ERROR(
      validate_limit("max_lease_seconds", request.max_lease_seconds, kMinLeaseLimitSeconds));
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(
      request.database_id, [request](CatalogWriter::DatabaseEdit& edit) -> Status {
        auto& [log_rate, size, lease_seconds] = *edit.record.limits;
        log_rate = request.max_log_bytes_per_second.value_or(log_rate);
        size = request.max_logical_bytes.value_or(size);
        lease_seconds = request.max_lease_seconds.value_or(lease_seconds);
        if (size == 0) edit.record.exceeds_size_limit = false;
        return {};
      }));
  if (const auto saved = co_await backups_.save_database(request.database_id); !saved) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the limits are in effect, but not in the backup yet: {}", saved.error());
  }
  co_return get_limits(request.database_id);
}

void UsageManager::on_database_change(const DatabaseRecord* previous,
                                      const DatabaseRecord& current) {
  if (current.is_deleted) {
    sizes_.erase(current.id);
    stored_bytes_.remove_database(current.id);
    unsaved_read_counts_.erase(current.id);
    return;
  }
  // The previous controller may have missed the records that have shrunk the database.
  const bool is_due = previous == nullptr ? *current.exceeds_size_limit
                                          : previous->limits->max_logical_bytes !=
                                                current.limits->max_logical_bytes;
  if (is_due && current.limits->max_logical_bytes != 0) start_size_watch(current.id).is_due = true;
}

void UsageManager::record_commit_lsn(const DatabaseRecord& database, Lsn commit_lsn) {
  if (database.limits->max_logical_bytes == 0) return;
  const auto size = sizes_.find(database.id);
  if (size == sizes_.end() || size->second.lsn < commit_lsn) {
    start_size_watch(database.id).commit_lsn = commit_lsn;
  }
}

UsageManager::SizeWatch& UsageManager::start_size_watch(DatabaseId database_id) {
  const auto [entry, is_new] = size_watches_.try_emplace(database_id);
  if (is_new) tasks_.spawn(watch_size(database_id));
  return entry->second;
}

// Ends when the size at the end of the log is known.
Task<> UsageManager::watch_size(DatabaseId database_id) {
  Runtime& runtime = context_.runtime;
  SizeWatch& watch = size_watches_.at(database_id);
  TimePoint measurement_time = runtime.get_time();
  co_await yield_to_io(runtime);  // The caller sets watch.
  for (Duration delay = kMinSizeInterval;;
       co_await sleep_for(runtime, std::exchange(delay, kMinSizeInterval))) {
    const DatabaseRecord* database = context_.catalog.find_database(database_id);
    if (database == nullptr || database->limits->max_logical_bytes == 0) break;
    if (const auto entry = sizes_.find(database_id); entry != sizes_.end() && !watch.is_due) {
      const auto [lsn, logical_bytes] = entry->second;
      if (watch.commit_lsn <= lsn) break;
      const uint64_t max_bytes = logical_bytes + kMaxGrowthFactor * (watch.commit_lsn - lsn);
      if (max_bytes <= database->limits->max_logical_bytes &&
          runtime.get_time() < measurement_time + kMaxSizeInterval) {
        continue;
      }
    }
    const Semaphore::Permit permit = co_await watch_permits_.acquire();
    watch.is_due = false;
    measurement_time = runtime.get_time();
    const Result<DatabaseUsage> usage = co_await measure_size(database_id);
    delay = std::max(delay, kSizeIntervalsPerDuration * (runtime.get_time() - measurement_time));
    if (usage) continue;
    log_warning("size_measurement_failed",
                {{"database_id", database_id}, {"error", usage.error()}});
    watch.is_due = true;
    delay = kCallTimeout;
  }
  size_watches_.erase(database_id);
}

void UsageManager::record_reads(const WorkerId& worker, const PingRequest::Response& response) {
  const std::pair sample(response.incarnation, response.sample_number);
  if (response.sample_number == 0 || sample <= counted_samples_[worker]) return;
  counted_samples_[worker] = sample;
  // response.shards omits most shards.
  for (const ShardActivity& shard : context_.monitor.get_last_activity(worker)) {
    if (shard.read_count == 0) continue;
    const DatabaseRecord* database = context_.catalog.find_database(shard.database_id);
    if (database == nullptr) continue;
    unsaved_read_counts_.try_emplace(database->id, *database->read_count).first->second +=
        shard.read_count;
    if (!std::exchange(is_saving_reads_, true)) tasks_.spawn(save_reads_periodically());
  }
}

Task<> UsageManager::save_reads_periodically() {
  while (!unsaved_read_counts_.empty()) {
    co_await sleep_for(context_.runtime, kReadSaveInterval);
    DatabaseId database_id = DatabaseId::kNone;
    for (auto entry = unsaved_read_counts_.begin(); entry != unsaved_read_counts_.end();
         entry = unsaved_read_counts_.upper_bound(database_id)) {
      database_id = entry->first;
      std::ignore = co_await save_reads(database_id);  // The next pass repeats a failure.
      co_await sleep_for(context_.runtime, kReadSaveSpacing);
    }
  }
  is_saving_reads_ = false;
}

Task<Status> UsageManager::save_reads(DatabaseId database_id) {
  auto entry = unsaved_read_counts_.find(database_id);
  if (entry == unsaved_read_counts_.end()) co_return {};
  const uint64_t read_count = entry->second;
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(
      database_id, [read_count](CatalogWriter::DatabaseEdit& edit) -> Status {
        edit.record.read_count = std::max(*edit.record.read_count, read_count);
        return {};
      }));
  entry = unsaved_read_counts_.find(database_id);
  if (entry != unsaved_read_counts_.end() && entry->second == read_count) {
    unsaved_read_counts_.erase(entry);
  }
  co_return {};
}

}  // namespace pagestore
