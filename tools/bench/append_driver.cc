#include "tools/bench/append_driver.h"

#include "base/trace.h"

namespace pagestore::bench {
namespace {

constexpr size_t kMaxUnacknowledgedPreloadBytes = 16 * kMiB;
// Above this, appends are sent late. Their latency still counts from the scheduled time.
constexpr size_t kMaxUnacknowledgedBytes = 128 * kMiB;
// With max_unacknowledged_bytes, a generator that is too slow for the rate skips appends too.
constexpr Duration kMaxDelayWithSkipping = 100ms;
constexpr uint64_t kMaxAppendsWithoutPolling = 8;

}  // namespace

Task<Status> AppendDriver::create_database(std::string name) {
  CO_ASSIGN_OR_RETURN(database_, co_await client_.create_database(
                                     {.name = std::move(name),
                                      .shard_count = spec_.shard_count,
                                      .stripe_size_pages = spec_.compute.stripe_size_pages,
                                      .retention_seconds = spec_.retention_seconds}));
  CO_ASSIGN_OR_RETURN(writer_, co_await database_->open_writer());
  co_return Status();
}

Task<Status> AppendDriver::append_preload(std::atomic<uint64_t>& preloaded_bytes) {
  std::optional<Future<Result<Lsn>>> last_response;
  PlannedAppend planned = co_await wait_for_append();
  for (; planned.is_preload; planned = co_await wait_for_append()) {
    const size_t byte_count = planned.append.chunk.bytes.size();
    if (byte_count == 0) continue;
    co_await writer_->wait_for_capacity(kMaxUnacknowledgedPreloadBytes);
    last_response = writer_->append(std::move(planned.append.chunk));
    preloaded_bytes += byte_count;
    // Only a writer that has failed answers at once.
    if (last_response->is_ready()) break;
  }
  CO_RETURN_IF_ERROR(co_await *last_response);
  report_acknowledgement({.append = std::move(planned.append)});
  co_return Status();
}

Task<PlannedAppend> AppendDriver::wait_for_append() {
  std::optional<PlannedAppend> planned = pipeline_.take_append();
  for (; !planned; planned = pipeline_.take_append()) co_await sleep_for(runtime_, 1ms);
  co_return std::move(*planned);
}

Task<Status> AppendDriver::append_load(MeasurementWindow window) {
  for (uint64_t tick = 1; tick <= pipeline_.get_last_tick() && writer_status_; ++tick) {
    const TimePoint scheduled_time = window.get_time_at(pipeline_.get_tick_seconds(tick));
    if (scheduled_time >= window.end_time || get_current_time() >= window.end_time) break;
    // A backlog of overdue appends must not keep the loop from the responses.
    if (tick % kMaxAppendsWithoutPolling == 0) co_await yield_to_io(runtime_);
    co_await sleep_until_time(runtime_, scheduled_time);
    if (spec_.max_unacknowledged_bytes != 0 &&
        (unacknowledged_bytes_ >= spec_.max_unacknowledged_bytes ||
         get_current_time() > scheduled_time + kMaxDelayWithSkipping)) {
      pipeline_.skip_tick();
    } else {
      co_await send_append(scheduled_time);
    }
  }
  while (receiver_task_.get_task_count() > 0) co_await sleep_for(runtime_, 50ms);
  co_return writer_status_;
}

Task<> AppendDriver::send_append(TimePoint scheduled_time) {
  co_await writer_->wait_for_capacity(kMaxUnacknowledgedBytes);
  std::optional<PlannedAppend> planned = pipeline_.take_append();
  const bool is_late = !planned;
  if (is_late) planned = co_await wait_for_append();
  generator::Append& append = planned->append;
  const size_t byte_count = append.chunk.bytes.size();
  unacknowledged_bytes_ += byte_count;
  PendingAppend& pending = pending_appends_.emplace_back();
  if (byte_count > 0) {
    trace_event(TraceEvent::kAppendSent, append.end_lsn.value,
                scheduled_time.time_since_epoch().count());
    pending.response = writer_->append(std::exchange(append.chunk, {}));
  }
  pending.report = {std::move(append), {.scheduled = scheduled_time}, byte_count, is_late};
  if (receiver_task_.get_task_count() == 0) receiver_task_.spawn(receive_acknowledgements());
}

Task<> AppendDriver::receive_acknowledgements() {
  for (; !pending_appends_.empty() && writer_status_; pending_appends_.pop_front()) {
    PendingAppend& pending = pending_appends_.front();
    if (pending.response) {
      const Result<Lsn> result = co_await *pending.response;
      if (!result) {
        writer_status_ = Failure(result.error());
        continue;
      }
      trace_event(TraceEvent::kAppendAnswered, pending.report.append.end_lsn.value);
      unacknowledged_bytes_ -= pending.report.byte_count;
    }
    report_acknowledgement(std::move(pending.report));
  }
}

void AppendDriver::report_acknowledgement(AcknowledgedAppend report) {
  report.times.completed = get_current_time();
  report.commit_proof = database_->get_route_cache().get_commit_proof();
  const ShardMap& map = database_->get_route().map;
  if (std::exchange(reported_map_version_, map.version) != map.version) report.map = map;
  on_acknowledged_(std::move(report));
}

}  // namespace pagestore::bench
