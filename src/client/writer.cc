#include "client/writer.h"

namespace pagestore {
namespace {

constexpr Duration kAppendTimeout = 5s;
// Later appends wait here. On the connection they would time out behind the earlier ones, and their
// repetitions would then take the bandwidth. See journal/scale-out.md.
constexpr size_t kMaxSentBytes = 16 * kMiB;
constexpr Duration kMonitorInterval = 10ms;
// Without an acknowledgement for this long, the writer looks for a new leader.
constexpr Duration kSuspicionDelay = 100ms;

}  // namespace

Writer::Writer(Runtime& runtime, RpcEndpoint& endpoint, RouteCache& routes, uint64_t writer_epoch,
               const postgres::WalCursor& initial_cursor, Duration retry_timeout)
    : runtime_(runtime),
      endpoint_(endpoint),
      routes_(routes),
      writer_epoch_(writer_epoch),
      initial_cursor_(initial_cursor),
      retry_timeout_(retry_timeout),
      capacity_signal_(runtime) {
  resend_all();
}

Future<Result<Lsn>> Writer::append(AppendContent content) {
  const size_t byte_count = count_content_bytes(content);
  if (!failure_ && byte_count > kMaxAppendBytes) {
    failure_ = Error{ErrorCode::kInvalidArgument,
                     fmt::format("append of byte_count={} exceeds the limit of {} bytes",
                                 byte_count, kMaxAppendBytes)};
  }
  if (failure_) return make_ready_future<Result<Lsn>>(Failure(*failure_));
  if (pending_bytes_ + byte_count > kMaxUnacknowledgedBytes) {
    return make_ready_future<Result<Lsn>>(make_error(
        ErrorCode::kOverloaded, "unacknowledged_bytes={} leave no room for byte_count={}",
        pending_bytes_, byte_count));
  }
  if (pending_.empty()) progress_time_ = runtime_.get_time();
  pending_bytes_ += byte_count;
  pending_.push_back({.entry = {writer_epoch_, next_sequence_++, std::move(content)},
                      .byte_count = byte_count,
                      .promise = Promise<Result<Lsn>>(runtime_)});
  Future<Result<Lsn>> future = pending_.back().promise.get_future();
  send_waiting_appends();
  if (monitor_task_.get_task_count() == 0) monitor_task_.spawn(monitor_progress());
  return future;
}

Task<> Writer::wait_for_capacity(size_t max_bytes) {
  while (pending_bytes_ >= max_bytes && !failure_) co_await capacity_signal_.wait();
}

void Writer::send_waiting_appends() {
  while (channel_ && sent_count_ < pending_.size() && sent_bytes_ < kMaxSentBytes) {
    const PendingAppend& pending = pending_[sent_count_++];
    sent_bytes_ += pending.byte_count;
    const DatabaseRoute& route = routes_.get_route();
    const AppendRequest request{route.database_id, route.map.version, pending.entry};
    response_tasks_.spawn(receive_response(request.entry.sequence, attempt_,
                                           channel_->call(request, kAppendTimeout)));
  }
}

void Writer::resend_all() {
  ++attempt_;
  attempt_epoch_ = routes_.get_route().log.epoch;
  const Result<Address> address = routes_.get_leader_address();
  last_error_ = address ? Error{ErrorCode::kTimeout, fmt::format("no answer from {}", *address)}
                        : address.error();
  channel_ = address ? endpoint_.get_channel(*address) : nullptr;
  if (channel_) channel_->allow_parallel_writes();
  sent_count_ = sent_bytes_ = 0;
  send_waiting_appends();
}

Task<> Writer::receive_response(uint64_t sequence, uint64_t attempt,
                                Future<Result<AppendRequest::Response>> future) {
  Result<AppendRequest::Response> response = co_await future;
  if (response) {
    if (response->map) routes_.update_map(std::move(*response->map));
    acknowledge(sequence, response->end_lsn);
    co_return;
  }
  const bool is_pending = !pending_.empty() && sequence >= pending_.front().entry.sequence &&
                          sequence <= pending_.back().entry.sequence;
  if (attempt != attempt_ || !channel_ || !is_pending) co_return;
  const ErrorCode code = response.error().code;
  // kConflict means that the leader lacks an earlier append, which the next attempt supplies.
  if (is_transient(code) || code == ErrorCode::kConflict) {
    last_error_ = std::move(response.error());
    channel_ = nullptr;
    routes_.request_refresh();
  } else {
    fail(sequence, response.error());
  }
}

void Writer::acknowledge(uint64_t last_sequence, Lsn end_lsn) {
  while (!pending_.empty() && pending_.front().entry.sequence <= last_sequence) {
    pending_.front().promise.set_value(end_lsn);
    pending_bytes_ -= pending_.front().byte_count;
    if (sent_count_ > 0) {
      --sent_count_;
      sent_bytes_ -= pending_.front().byte_count;
    }
    pending_.pop_front();
    progress_time_ = runtime_.get_time();
  }
  send_waiting_appends();
  capacity_signal_.notify_all();
}

// Earlier appends stay pending: the leader may still commit them.
void Writer::fail(uint64_t first_sequence, const Error& error) {
  failure_ = error;
  while (!pending_.empty() && pending_.back().entry.sequence >= first_sequence) {
    pending_.back().promise.set_value(Failure(error));
    pending_bytes_ -= pending_.back().byte_count;
    if (sent_count_ == pending_.size()) {
      --sent_count_;
      sent_bytes_ -= pending_.back().byte_count;
    }
    pending_.pop_back();
  }
  capacity_signal_.notify_all();
}

Task<> Writer::monitor_progress() {
  Backoff backoff(runtime_, kMonitorInterval, 200ms);
  TimePoint retry_time;
  while (!pending_.empty()) {
    co_await sleep_for(runtime_, kMonitorInterval);
    if (pending_.empty()) break;
    const TimePoint now = runtime_.get_time();
    const Duration stall_duration = now - progress_time_;
    if (stall_duration < kSuspicionDelay) {
      backoff.reset();
    } else {
      routes_.request_refresh();
    }
    if (const Status status = routes_.check_exists(); !status) {
      fail(0, status.error());
    } else if (stall_duration >= retry_timeout_) {
      fail(0, {ErrorCode::kTimeout, fmt::format("append was not acknowledged within {} s: {}",
                                                retry_timeout_ / 1s, last_error_)});
    } else if (attempt_epoch_ != routes_.get_route().log.epoch ||
               (!channel_ && now >= retry_time)) {
      retry_time = now + backoff.take_delay();
      resend_all();
    }
  }
}

}  // namespace pagestore
