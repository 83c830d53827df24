#include "client/writer.h"

namespace pagestore {
namespace {

// An attempt ends if its first pending append takes this long, plus its transfer at the minimum
// rate. The others are not timed, because they wait behind it on the link.
constexpr Duration kAppendTimeout = 5s;
constexpr size_t kMinBytesPerSecond = 128 * kKiB;
// Later appends wait here, which bounds what a new attempt sends again.
constexpr size_t kMaxSentBytes = 16 * kMiB;
constexpr Duration kMonitorInterval = 10ms;
// Without an acknowledgement for this long, the writer looks for a new leader.
constexpr Duration kSuspicionDelay = 100ms;
// The controller replaces the leader of a busy log sooner. This backlog identifies such a log.
constexpr Duration kBusySuspicionDelay = 40ms;
constexpr size_t kMinBusyPendingBytes = 256 * kKiB;
constexpr size_t kPartBytes = kMiB;
constexpr size_t kMinOffloadedBytes = 16 * kKiB;
// One thread compresses under 600 MB/s, and is idle during the two wakeups of each append.
constexpr size_t kMaxConcurrentCompressions = 4;

// No other append is sent along with such a chunk.
bool needs_parts(const AppendContent& content) {
  const auto* chunk = std::get_if<WalChunk>(&content);
  return chunk != nullptr && chunk->bytes.size() > kMaxSentBytes;
}

AppendPartRequest make_part(const DatabaseRoute& route, const AppendEntry& entry, size_t offset) {
  const WalChunk& chunk = std::get<WalChunk>(entry.content);
  const size_t byte_count = std::min(kPartBytes, chunk.bytes.size() - offset);
  const bool is_last = offset + byte_count == chunk.bytes.size();
  return {route.database_id,
          route.map.version,
          entry.writer_epoch,
          entry.sequence,
          {offset, is_last},
          {chunk.start_lsn, chunk.bytes.get_slice(offset, byte_count),
           is_last ? chunk.digests : Buffer()}};
}

Future<std::optional<Buffer>> start_compression(Scheduler& scheduler, const AppendEntry& entry,
                                                uint32_t version) {
  const Promise<std::optional<Buffer>> promise(scheduler);
  const auto frames = std::make_shared<std::optional<Buffer>>();
  scheduler.offload_urgently(
      [frames, entry, version] { *frames = compress_entry(encode(entry, version)); },
      [frames, promise] { promise.set_value(std::move(*frames)); });
  return promise.get_future();
}

}  // namespace

Duration compute_rate_limit_delay(const DatabaseRoute& route, size_t byte_count) {
  const uint64_t rate = route.max_log_bytes_per_second;
  return rate == 0 ? 0ms : 1ms * static_cast<int64_t>(1000 * byte_count / rate);
}

Writer::Writer(Runtime& runtime, RpcEndpoint& endpoint, RouteCache& routes, uint64_t writer_epoch,
               const postgres::WalCursor& initial_cursor, Duration retry_timeout)
    : runtime_(runtime),
      endpoint_(endpoint),
      routes_(routes),
      writer_epoch_(writer_epoch),
      initial_cursor_(initial_cursor),
      retry_timeout_(retry_timeout),
      capacity_signal_(runtime) {
  if (!routes.get_client_zone().empty()) zone_task_.spawn(routes.announce_writer_zone());
  resend_all();
}

Future<Result<Lsn>> Writer::append(AppendContent content) {
  const size_t byte_count = std::min(count_content_bytes(content), kMaxUnacknowledgedBytes / 2);
  if (!failure_ && !needs_parts(content) && byte_count > kMaxAppendBytes) {
    failure_ = Error{ErrorCode::kInvalidArgument,
                     fmt::format("append of byte_count={} exceeds the limit of {} bytes",
                                 count_content_bytes(content), kMaxAppendBytes)};
  }
  if (failure_) return make_ready_future<Result<Lsn>>(Failure(*failure_));
  if (pending_bytes_ + byte_count > kMaxUnacknowledgedBytes) {
    return make_ready_future<Result<Lsn>>(make_error(
        ErrorCode::kOverloaded, "unacknowledged_bytes={} leave no room for byte_count={}",
        pending_bytes_, byte_count));
  }
  if (pending_.empty()) record_progress();
  pending_bytes_ += byte_count;
  pending_.push_back({.entry = {writer_epoch_, next_sequence_++, std::move(content)},
                      .byte_count = byte_count,
                      .promise = Promise<Result<Lsn>>(runtime_)});
  Future<Result<Lsn>> future = pending_.back().promise.get_future();
  send_waiting_appends();
  // Whatever else the caller does in this step would delay the commit.
  if (channel_ && pending_.size() == 1) channel_->flush();
  if (monitor_task_.get_task_count() == 0) monitor_task_.spawn(monitor_progress());
  return future;
}

Task<> Writer::wait_for_capacity(size_t max_bytes) {
  while (pending_bytes_ >= max_bytes && !failure_) co_await capacity_signal_.wait();
}

void Writer::send_waiting_appends() {
  while (channel_ && sent_count_ < pending_.size() && sent_bytes_ < kMaxSentBytes) {
    const PendingAppend& pending = pending_[sent_count_];
    const bool has_parts = needs_parts(pending.entry.content);
    if (has_parts && sent_count_ > 0) return;
    if (needs_compression(pending)) return start_compressions();
    ++sent_count_;
    sent_bytes_ += pending.byte_count;
    if (has_parts) {
      return response_tasks_.spawn(
          send_parts(pending.entry, pending.staged_bytes, attempt_, channel_));
    }
    const DatabaseRoute& route = routes_.get_route();
    CompressibleAppendRequest request{route.database_id, route.map.version, pending.entry,
                                      channel_->get_version()};
    if (pending.compressed_entry) {
      request.entry = *pending.compressed_entry;
      request.entry_version = pending.compressed_version;
    } else if (compresses_ && pending.byte_count < kMinOffloadedBytes) {
      if (auto frames = compress_entry(encode(pending.entry, request.entry_version)))
        request.entry = std::move(*frames);
    }
    response_tasks_.spawn(receive_response(pending.entry.sequence, attempt_,
                                           channel_->call(request, kMaxRequestTimeout)));
  }
}

bool Writer::needs_compression(const PendingAppend& pending) const {
  return compresses_ && !pending.is_compression_done && pending.byte_count >= kMinOffloadedBytes &&
         pending.byte_count <= kMaxCompressedEntryBytes;
}

void Writer::start_compressions() {
  const size_t end_index = std::min(pending_.size(), sent_count_ + kMaxConcurrentCompressions);
  for (size_t index = sent_count_; index < end_index; ++index) {
    PendingAppend& pending = pending_[index];
    if (needs_compression(pending) && !std::exchange(pending.is_compression_started, true)) {
      compression_tasks_.spawn(compress_and_send(pending.entry));
    }
  }
}

// The loop also serves reads, which would wait 2 microseconds for each KiB.
Task<> Writer::compress_and_send(AppendEntry entry) {
  const uint32_t version = channel_->get_version();
  std::optional<Buffer> frames = co_await start_compression(runtime_, entry, version);
  // Meanwhile the append can have failed, or an earlier attempt can have saved it.
  if (!pending_.empty() && entry.sequence >= pending_.front().entry.sequence &&
      entry.sequence <= pending_.back().entry.sequence) {
    PendingAppend& pending = pending_[entry.sequence - pending_.front().entry.sequence];
    pending.is_compression_done = true;
    pending.compressed_entry = std::move(frames);
    pending.compressed_version = version;
  }
  send_waiting_appends();
}

// entry is the first pending append, until it is acknowledged or fails.
Task<> Writer::send_parts(AppendEntry entry, size_t offset, uint64_t attempt,
                          RpcChannelPtr channel) {
  const size_t chunk_bytes = std::get<WalChunk>(entry.content).bytes.size();
  std::deque<Future<Result<AppendRequest::Response>>> responses;
  for (size_t sent_offset = offset;; offset += kPartBytes) {
    for (; sent_offset < std::min(chunk_bytes, offset + kMaxSentBytes); sent_offset += kPartBytes) {
      responses.push_back(
          channel->call(make_part(routes_.get_route(), entry, sent_offset), kMaxRequestTimeout));
    }
    Result<AppendRequest::Response> response = co_await responses.front();
    responses.pop_front();
    const bool is_current = attempt == attempt_ && !pending_.empty() &&
                            pending_.front().entry.sequence == entry.sequence;
    if (!response || offset + kPartBytes >= chunk_bytes) {
      if (is_current && !response && response.error().code == ErrorCode::kConflict) {
        pending_.front().staged_bytes = 0;
      }
      co_return handle_response(entry.sequence, attempt, std::move(response));
    }
    if (!is_current) co_return;
    pending_.front().staged_bytes = offset + kPartBytes;
    record_progress();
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
  restart_attempt_timer();
  send_waiting_appends();
}

Task<> Writer::receive_response(uint64_t sequence, uint64_t attempt,
                                Future<Result<CompressibleAppendRequest::Response>> future) {
  Result<CompressibleAppendRequest::Response> response = co_await future;
  if (!response) co_return handle_response(sequence, attempt, Failure(response.error()));
  compresses_ = response->prefers_compression;
  handle_response(sequence, attempt, std::move(response->append));
}

void Writer::handle_response(uint64_t sequence, uint64_t attempt,
                             Result<AppendRequest::Response> response) {
  if (response) {
    if (response->map) routes_.update_map(std::move(*response->map));
    routes_.update_commit_proof(response->commit_proof);
    acknowledge(sequence, response->end_lsn);
    return;
  }
  const bool is_pending = !pending_.empty() && sequence >= pending_.front().entry.sequence &&
                          sequence <= pending_.back().entry.sequence;
  if (attempt != attempt_ || !channel_ || !is_pending) return;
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
    record_progress();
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

void Writer::record_progress() {
  progress_time_ = runtime_.get_time();
  rate_limit_delay_ = {};
  restart_attempt_timer();
}

void Writer::restart_attempt_timer() {
  timer_start_time_ = runtime_.get_time();
  if (channel_) received_frame_count_ = channel_->get_received_frame_count();
}

size_t Writer::get_awaited_bytes() const {
  const PendingAppend& first = pending_.front();
  return needs_parts(first.entry.content) ? kPartBytes : first.byte_count;
}

Duration Writer::get_attempt_timeout() const {
  return kAppendTimeout + std::chrono::seconds(get_awaited_bytes() / kMinBytesPerSecond);
}

void Writer::expire_attempt() {
  const bool is_silent = channel_->get_received_frame_count() == received_frame_count_;
  // On a congested channel, a new attempt would be queued behind this one, and its duplicates would
  // cause the next timeout. Half of retry_timeout_ remains for an append that the leader ignores.
  if (!is_silent && channel_->get_queued_bytes() > 0 &&
      runtime_.get_time() - progress_time_ < retry_timeout_ / 2) {
    return restart_attempt_timer();
  }
  const RpcChannelPtr channel = std::exchange(channel_, nullptr);
  if (is_silent) channel->close();
}

Task<> Writer::monitor_progress() {
  Backoff backoff(runtime_, kMonitorInterval, 200ms);
  TimePoint retry_time;
  while (!pending_.empty()) {
    co_await sleep_for(runtime_, kMonitorInterval);
    if (pending_.empty()) break;
    const TimePoint now = runtime_.get_time();
    const Duration stall_duration = now - progress_time_;
    if (stall_duration <
        (pending_bytes_ >= kMinBusyPendingBytes ? kBusySuspicionDelay : kSuspicionDelay)) {
      backoff.reset();
    } else {
      routes_.request_refresh();
    }
    if (channel_ && now >= timer_start_time_ + get_attempt_timeout()) expire_attempt();
    rate_limit_delay_ = std::max(
        rate_limit_delay_, compute_rate_limit_delay(routes_.get_route(), get_awaited_bytes()));
    if (const Status status = routes_.check_exists(); !status) {
      fail(0, status.error());
    } else if (stall_duration >= retry_timeout_ + rate_limit_delay_) {
      fail(0, {ErrorCode::kTimeout,
               fmt::format(
                   "append was not acknowledged within {} s: {}; start any log server that is down",
                   retry_timeout_ / 1s, last_error_)});
    } else if (attempt_epoch_ != routes_.get_route().log.epoch ||
               (!channel_ && now >= retry_time)) {
      retry_time = now + backoff.take_delay();
      resend_all();
    }
  }
}

}  // namespace pagestore
