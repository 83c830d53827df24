#include "tools/bench/database_driver.h"

#include "base/trace.h"

namespace pagestore::bench {
namespace {

constexpr size_t kMaxUnacknowledgedPreloadBytes = 16 * kMiB;
// Above this, appends are sent late. Their latency still counts from the scheduled time.
constexpr size_t kMaxUnacknowledgedBytes = 128 * kMiB;
// With max_unacknowledged_bytes, a generator that is too slow for the rate skips appends too.
constexpr Duration kMaxDelayWithSkipping = 100ms;
constexpr uint64_t kMaxAppendsWithoutPolling = 8;
constexpr Duration kPreloadReplayTimeout = 300s;

}  // namespace

DatabaseDriver::DatabaseDriver(DriverContext& context, const DatabaseSpec& spec,
                               AppendPipeline& pipeline)
    : context_(context),
      spec_(spec),
      pipeline_(pipeline),
      recorder_(context.workload, spec, context.window, context.shared_state, context.statistics) {}

Task<Status> DatabaseDriver::preload_database(std::string name_suffix) {
  pipeline_.start_jobs();
  CO_ASSIGN_OR_RETURN(database_, co_await context_.client.create_database(
                                     {.name = spec_.name + name_suffix,
                                      .shard_count = spec_.shard_count,
                                      .stripe_size_pages = spec_.compute.stripe_size_pages,
                                      .retention_seconds = spec_.retention_seconds}));
  CO_ASSIGN_OR_RETURN(writer_, co_await database_->open_writer());
  if (context_.read_client != nullptr) {
    CO_ASSIGN_OR_RETURN(read_database_,
                        co_await context_.read_client->open_database(spec_.name + name_suffix));
  }
  reads_.emplace(context_, spec_, read_database_ ? *read_database_ : *database_, recorder_);
  CO_RETURN_IF_ERROR(co_await append_preload());

  const TimePoint deadline = get_current_time() + kPreloadReplayTimeout;
  Status status;
  do {
    status = co_await reads_->wait_for_all_shards(acknowledged_lsn_);
  } while (!status && status.error().code == ErrorCode::kTimeout && get_current_time() < deadline);
  ++context_.counters.preloaded_databases;
  co_return status;
}

Task<Status> DatabaseDriver::append_preload() {
  std::optional<Future<Result<Lsn>>> last_acknowledgement;
  PlannedAppend planned = co_await wait_for_append(/*counts_lateness=*/false);
  for (; planned.is_preload; planned = co_await wait_for_append(/*counts_lateness=*/false)) {
    const size_t byte_count = planned.append.chunk.bytes.size();
    if (byte_count == 0) continue;
    co_await writer_->wait_for_capacity(kMaxUnacknowledgedPreloadBytes);
    last_acknowledgement = writer_->append(std::move(planned.append.chunk));
    context_.counters.preloaded_bytes += byte_count;
    // Only a writer that has failed answers at once.
    if (last_acknowledgement->is_ready()) break;
  }
  CO_RETURN_IF_ERROR(co_await *last_acknowledgement);
  acknowledged_lsn_ = planned.append.end_lsn;
  reads_->publish_acknowledgement(acknowledged_lsn_, std::move(planned.append.probes));
  co_return Status();
}

Task<PlannedAppend> DatabaseDriver::wait_for_append(bool counts_lateness) {
  std::optional<PlannedAppend> planned = pipeline_.take_append();
  if (!planned && counts_lateness) ++context_.statistics.late_append_count;
  for (; !planned; planned = pipeline_.take_append()) co_await sleep_for(context_.runtime, 1ms);
  co_return std::move(*planned);
}

Task<Status> DatabaseDriver::run_load() {
  reads_->start_reads();
  co_await send_appends();
  co_await context_.sleep_until(context_.window.end_time);
  while (receiver_task_.get_task_count() > 0 || !reads_->is_finished()) {
    co_await sleep_for(context_.runtime, 50ms);
  }
  if (spec_.has_shard_figures) {
    context_.statistics.databases.push_back(
        {database_->get_route().name, acknowledged_lsn_, recorder_.get_shards()});
  }
  if (writer_status_) co_return Status();
  co_return wrap_error(writer_status_.error(), "failed append: database={} lsn={}: {}", spec_.name,
                       acknowledged_lsn_, writer_status_.error().message);
}

Task<> DatabaseDriver::send_appends() {
  const MeasurementWindow& window = context_.window;
  for (uint64_t tick = 1; tick <= pipeline_.get_last_tick() && writer_status_; ++tick) {
    const TimePoint scheduled_time = window.get_time_at(pipeline_.get_tick_seconds(tick));
    if (scheduled_time >= window.end_time || get_current_time() >= window.end_time) break;
    // A backlog of overdue appends must not keep the loop from reads and replies.
    if (tick % kMaxAppendsWithoutPolling == 0) co_await yield_to_io(context_.runtime);
    co_await context_.sleep_until(scheduled_time);
    if (spec_.max_unacknowledged_bytes != 0 &&
        (unacknowledged_bytes_ >= spec_.max_unacknowledged_bytes ||
         get_current_time() > scheduled_time + kMaxDelayWithSkipping)) {
      pipeline_.skip_tick();
      continue;
    }
    co_await writer_->wait_for_capacity(kMaxUnacknowledgedBytes);
    generator::Append append = (co_await wait_for_append(window.contains(scheduled_time))).append;
    PendingAppend& pending = pending_appends_.emplace_back();
    pending.scheduled_time = scheduled_time;
    pending.byte_count = append.chunk.bytes.size();
    unacknowledged_bytes_ += pending.byte_count;
    if (pending.byte_count > 0) {
      trace_event(TraceEvent::kAppendSent, append.end_lsn.value,
                  scheduled_time.time_since_epoch().count());
      pending.acknowledgement = writer_->append(std::exchange(append.chunk, {}));
    }
    pending.append = std::move(append);
    if (receiver_task_.get_task_count() == 0) receiver_task_.spawn(receive_acknowledgements());
  }
}

Task<> DatabaseDriver::receive_acknowledgements() {
  for (; !pending_appends_.empty() && writer_status_; pending_appends_.pop_front()) {
    PendingAppend& pending = pending_appends_.front();
    if (pending.acknowledgement) {
      const Result<Lsn> result = co_await *pending.acknowledgement;
      if (!result) {
        writer_status_ = Failure(result.error());
        continue;
      }
      trace_event(TraceEvent::kAppendAnswered, pending.append.end_lsn.value);
      recorder_.record_commit({pending.scheduled_time, get_current_time()}, pending.byte_count,
                              pending.append.record_count, database_->get_route().map);
      context_.counters.acknowledged_bytes += pending.byte_count;
      unacknowledged_bytes_ -= pending.byte_count;
      reads_->add_unread_append(pending.scheduled_time);
    }
    acknowledged_lsn_ = pending.append.end_lsn;
    reads_->publish_acknowledgement(acknowledged_lsn_, std::move(pending.append.probes));
  }
}

}  // namespace pagestore::bench
