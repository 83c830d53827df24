#include "log/replication/peer_link.h"

#include "base/log.h"
#include "base/trace.h"
#include "log/replication/follower_stream.h"
#include "log/traffic_counters.h"

namespace pagestore {
namespace {

Counter& request_counter =
    get_counter("log_replication_requests_total", "Requests with entries or a commit index.");

constexpr size_t kMaxBatchItemCount = 64;
constexpr size_t kMaxUnansweredRequestCount = 256;
constexpr size_t kItemOverheadBytes = 128;
// A busy log announces its commit index with its next entry, well within this delay.
constexpr Duration kCoalescingDelay = 1ms;
// Two periods are shorter than the 50 ms after which SourceSelector calls a follower stalled.
constexpr Duration kDeferralPeriod = 22ms;
// Below the controller's suspicion timeout, because ping replies wait in the same queue.
constexpr Duration kMaxLinkQueueDelay = 100ms;
constexpr size_t kMinBatchesPerWindow = 4;
// A longer interval between two timeouts starts a new series.
constexpr Duration kMaxTimeoutInterval = 5s;
// An event loop that has had a backlog for this long counts as saturated.
constexpr Duration kMinSaturationDuration = 100ms;
// A request is followed by a probe after this fraction of its timeout.
constexpr int kProbeDelayDivisor = 4;

template <typename Reply>
Status check_reply_count(const Result<std::vector<Reply>>& replies, size_t expected_count) {
  if (!replies) return Failure(replies.error());
  if (replies->size() == expected_count) return {};
  return make_error(ErrorCode::kCorruption, "reply_count={} expected={}", replies->size(),
                    expected_count);
}

using ReplicationResult = Result<ReplicateRequest::Response>;

Task<> forward_reply(Future<ReplicationResult> reply, Promise<ReplicationResult> outcome) {
  outcome.set_value(co_await reply);
}

// Fails outcome once a period of timeout has passed without a reply to a probe. A probe travels
// behind the request and needs no disk, so its reply shows that only the peer's sync is late.
Task<> fail_when_silent(Scheduler& scheduler, RpcChannelPtr channel, Duration timeout,
                        Promise<ReplicationResult> outcome) {
  while (true) {
    co_await sleep_for(scheduler, timeout / kProbeDelayDivisor);
    const auto probe = channel->call(ProbeRequest{}, timeout);
    co_await sleep_for(scheduler, timeout - timeout / kProbeDelayDivisor);
    if (!probe.is_ready() || !co_await probe) break;
  }
  outcome.set_value(make_error(ErrorCode::kTimeout, "no reply to entries or a probe: timeout_ms={}",
                               timeout / 1ms));
}

}  // namespace

PeerLink::PeerLink(LogEnvironment& environment, PeerLinks& links, LogMember peer)
    : environment_(environment),
      links_(links),
      peer_(std::move(peer)),
      backoff_(environment.runtime, 10ms, 200ms),
      sender_signal_(environment.runtime) {}

Future<Result<FenceRequest::Vote>> PeerLink::fence(FenceRequest::Item item) {
  fences_.push_back({item, Promise<Result<FenceRequest::Vote>>(environment_.runtime)});
  Future<Result<FenceRequest::Vote>> future = fences_.back().promise.get_future();
  send_soon();
  return future;
}

void PeerLink::enqueue(std::shared_ptr<FollowerStream> stream) {
  queue_.push_back(std::move(stream));
  start_sender();
}

void PeerLink::send_now(std::shared_ptr<FollowerStream> stream) {
  if (stream) queue_.push_back(std::move(stream));
  if (send_batch()) {
    const RpcChannelPtr channel = environment_.context.endpoint.get_channel(peer_.location.address);
    channel->allow_parallel_writes();
    channel->flush();
  }
  if (queue_.empty()) return;
  start_sender();
  if (has_window()) send_soon();
}

void PeerLink::send_soon() {
  if (queue_.empty() && fences_.empty()) return;
  start_sender();
  is_urgent_ = true;
  sender_signal_.notify_all();
}

void PeerLink::cancel_backoff() {
  retry_time_ = {};
  send_soon();
}

void PeerLink::start_sender() {
  if (!std::exchange(is_sender_running_, true)) {
    environment_.tasks.spawn(run_sender(shared_from_this()));
  }
}

Task<> PeerLink::run_sender(std::shared_ptr<PeerLink> self) {
  Runtime& runtime = environment_.runtime;
  do {
    if (is_urgent_) {
      co_await yield_to_io(runtime);
    } else if (has_window() || unanswered_request_count_ == 0) {
      co_await sender_signal_.wait_until(
          std::max(runtime.get_time() + kCoalescingDelay, retry_time_));
    } else {
      co_await sender_signal_.wait();
    }
    std::vector<PendingFence> fences;
    for (; !fences_.empty() && fences.size() < kMaxBatchItemCount; fences_.pop_front()) {
      fences.push_back(std::move(fences_.front()));
    }
    if (!fences.empty()) environment_.tasks.spawn(exchange_fences(self, std::move(fences)));
    send_batch();
    is_urgent_ = !fences_.empty() || (!queue_.empty() && has_window());
  } while (!queue_.empty() || !fences_.empty());
  is_sender_running_ = false;
}

// A follower's catch-up would otherwise queue seconds of transfer on a slow link.
size_t PeerLink::get_link_window_bytes() const {
  const double rate = environment_.peak_peer_bytes_per_second;
  if (!is_catching_up_ || rate == 0 || !environment_.is_link_limited()) return SIZE_MAX;
  return static_cast<size_t>(rate * ((meter_.get_idle_round_trip() + kMaxLinkQueueDelay) / 1.0s));
}

size_t PeerLink::get_max_batch_bytes() const {
  return std::clamp<size_t>(get_link_window_bytes() / kMinBatchesPerWindow, 1,
                            environment_.options.max_batch_bytes);
}

bool PeerLink::has_window() const {
  if (has_failed_) {
    return unanswered_request_count_ == 0 && environment_.runtime.get_time() >= retry_time_;
  }
  return unanswered_bytes_ <
             std::min(environment_.options.replication_window_bytes, get_link_window_bytes()) &&
         unanswered_request_count_ < kMaxUnansweredRequestCount;
}

void PeerLink::Batch::add_item(std::shared_ptr<FollowerStream> stream,
                               ReplicateRequest::Item item) {
  byte_count += kItemOverheadBytes;
  for (const StoredEntry& entry : item.entries) {
    byte_count += kItemOverheadBytes + entry.payload.size();
  }
  sent_items.push_back({stream, stream->get_generation(), item.previous.index + item.entries.size(),
                        stream->get_sent_round()});
  request.items.push_back(std::move(item));
}

bool PeerLink::send_batch() {
  const size_t max_bytes = get_max_batch_bytes();
  Batch batch;
  std::vector<std::shared_ptr<FollowerStream>> streams;
  while (!queue_.empty() && has_window() && batch.byte_count < max_bytes &&
         batch.sent_items.size() < kMaxBatchItemCount) {
    const std::shared_ptr<FollowerStream> stream = std::move(queue_.front());
    queue_.pop_front();
    if (!stream->leave_queue()) continue;
    if (std::optional<ReplicateRequest::Item> item =
            stream->take_item(max_bytes - batch.byte_count)) {
      batch.add_item(stream, std::move(*item));
      streams.push_back(stream);
    } else {
      environment_.tasks.spawn(load_and_send(shared_from_this(), stream));
    }
  }
  if (streams.empty()) return false;
  environment_.tasks.spawn(exchange_batch(shared_from_this(), std::move(batch)));
  for (const auto& stream : streams) stream->schedule();
  return true;
}

// A load occupies the window, which bounds the memory of all loads for this peer.
Task<> PeerLink::load_and_send(std::shared_ptr<PeerLink> self,
                               std::shared_ptr<FollowerStream> stream) {
  const size_t max_bytes = get_max_batch_bytes();
  unanswered_bytes_ += max_bytes;
  ++unanswered_request_count_;
  ++load_count_;
  std::optional<ReplicateRequest::Item> item = co_await stream->load_item(max_bytes);
  --load_count_;
  unanswered_bytes_ -= max_bytes;
  --unanswered_request_count_;
  if (item) {
    Batch batch;
    batch.add_item(stream, std::move(*item));
    environment_.tasks.spawn(exchange_batch(self, std::move(batch)));
  }
  stream->schedule();
  send_soon();
}

Task<> PeerLink::exchange_batch([[maybe_unused]] std::shared_ptr<PeerLink> self, Batch batch) {
  const RpcChannelPtr channel = environment_.context.endpoint.get_channel(peer_.location.address);
  // Requests that have timed out no longer occupy the window, but may still be queued.
  if (has_failed_ && channel->get_queued_bytes() > environment_.options.replication_window_bytes) {
    channel->close();
  }
  unanswered_bytes_ += batch.byte_count;
  ++unanswered_request_count_;
  batch.request.recipient = peer_;
  trace_event(TraceEvent::kEntriesSent, batch.sent_items.back().last_index, batch.byte_count);
  replicated_bytes.Increment(static_cast<double>(batch.byte_count));
  request_counter.Increment();
  const TimePoint send_time = environment_.runtime.get_time();
  const uint64_t received_frame_count = channel->get_received_frame_count();
  const Duration timeout = environment_.get_peer_timeout(unanswered_bytes_);
  const Promise<ReplicationResult> outcome(environment_.runtime);
  TaskGroup waits;
  waits.spawn(forward_reply(channel->call(std::exchange(batch.request, {}),
                                          timeout + environment_.options.disk_stall_timeout),
                            outcome));
  waits.spawn(fail_when_silent(environment_.runtime, channel, timeout, outcome));
  const ReplicationResult replies = co_await outcome.get_future();
  unanswered_bytes_ -= batch.byte_count;
  --unanswered_request_count_;

  const Status status = check_reply_count(replies, batch.sent_items.size());
  if (status) {
    is_reachable_ = true;
    has_failed_ = false;
    retry_time_ = {};
    backoff_.reset();
    measure_link({batch.byte_count, send_time, environment_.runtime.get_time(),
                  std::chrono::microseconds(replies->front().handling_us)});
  } else {
    handle_failure(status.error(), channel->get_received_frame_count() != received_frame_count);
  }
  const bool was_blocked = !queue_.empty();
  for (size_t index = 0; index < batch.sent_items.size(); ++index) {
    const SentItem& sent = batch.sent_items[index];
    if (sent.generation != sent.stream->get_generation()) continue;
    if (status) {
      sent.stream->handle_reply((*replies)[index], sent.last_index, sent.confirmation_round);
    } else {
      sent.stream->restart();
    }
  }
  if (status && queue_.empty() && load_count_ == 0) is_catching_up_ = false;
  if (was_blocked) send_soon();
}

void PeerLink::measure_link(const LinkMeter::Exchange& exchange) {
  // Delay on loopback is a lack of CPU, which compression would make worse.
  if (peer_.location.address.starts_with("127.")) return;
  const bool was_limited = environment_.is_link_limited();
  if (!meter_.add_exchange(exchange, was_limited)) return;
  double& peak_rate = environment_.peak_peer_bytes_per_second;
  peak_rate = std::max(was_limited ? peak_rate : 0, meter_.get_bytes_per_second());
  environment_.mark_link_limited();
}

bool PeerLink::record_timeout() {
  const TimePoint now = environment_.runtime.get_time();
  if (now > std::exchange(last_timeout_time_, now) + kMaxTimeoutInterval) first_timeout_time_ = now;
  return now < first_timeout_time_ + environment_.options.peer_timeout ||
         environment_.runtime.get_backlog_duration() >= kMinSaturationDuration;
}

void PeerLink::handle_failure(const Error& error, bool has_received_frames) {
  if (!has_failed_) {
    log_warning("replication_failed", {{"peer", peer_.location.node_name},
                                       {"address", peer_.location.address},
                                       {"error", error}});
  }
  has_failed_ = is_catching_up_ = true;
  // Elections for all waiting logs would only add to the load of a peer that answers late.
  const bool is_late = error.code == ErrorCode::kTimeout && record_timeout() && has_received_frames;
  is_reachable_ = error.code == ErrorCode::kOverloaded || is_late;
  if (unanswered_request_count_ == 0) {
    retry_time_ = environment_.runtime.get_time() + backoff_.take_delay();
  }
}

Task<> PeerLink::exchange_fences([[maybe_unused]] std::shared_ptr<PeerLink> self,
                                 std::vector<PendingFence> fences) {
  FenceRequest request{peer_};
  for (const PendingFence& fence : fences) request.items.push_back(fence.item);
  Result<FenceRequest::Response> votes = co_await environment_.context.endpoint.call(
      peer_.location.address, request, environment_.get_peer_timeout(unanswered_bytes_));
  const Status status = check_reply_count(votes, fences.size());
  if (status) cancel_backoff();
  for (size_t index = 0; index < fences.size(); ++index) {
    if (status) {
      fences[index].promise.set_value(std::move((*votes)[index]));
    } else {
      fences[index].promise.set_value(Failure(status.error()));
    }
  }
}

std::shared_ptr<PeerLink> PeerLinks::get_link(const LogMember& peer) {
  const std::tuple key(peer.location.address, peer.location.node_name, peer.location.worker_index,
                       peer.disk_uuid);
  if (const auto known = links_.find(key); known != links_.end()) {
    if (auto link = known->second.lock()) return link;
  }
  std::erase_if(links_, [](const auto& item) { return item.second.expired(); });
  auto link = std::make_shared<PeerLink>(environment_, *this, peer);
  links_[key] = link;
  return link;
}

uint64_t PeerLinks::defer_stream(std::weak_ptr<FollowerStream> stream) {
  if (deferred_streams_.empty() && previous_streams_.empty()) {
    period_timer_.start(kDeferralPeriod, [this] { end_period(); });
  }
  deferred_streams_.push_back(std::move(stream));
  return period_number_;
}

void PeerLinks::end_period() {
  const auto due_streams = std::exchange(previous_streams_, std::exchange(deferred_streams_, {}));
  const uint64_t due_period_number = period_number_++ - 1;
  if (!previous_streams_.empty()) period_timer_.start(kDeferralPeriod, [this] { end_period(); });
  for (const auto& reference : due_streams) {
    if (const auto stream = reference.lock()) stream->end_deferral(due_period_number);
  }
}

}  // namespace pagestore
