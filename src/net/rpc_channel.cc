#include "net/rpc_channel.h"

#include "net/byte_stream.h"
#include "net/cluster_binding.h"
#include "net/encoded_call.h"

namespace pagestore {

namespace {

// Of a client's connection. Behind a TCP proxy, its first byte arrives after two round trips.
constexpr Duration kMaxHandshakeSilence = 5s;

Failure make_size_error(size_t byte_count) {
  return make_error(ErrorCode::kInvalidArgument, "message is too large: byte_count={} limit={}",
                    byte_count, kMaxFramePayloadBytes);
}

}  // namespace

ByteStream* find_byte_stream(const RpcChannel& channel) {
  return dynamic_cast<ByteStream*>(
      dynamic_cast<const ConnectionChannel&>(channel).get_connection());
}

bool is_node_channel(const RpcChannel& channel) {
  return !channel.is_closed() &&
         dynamic_cast<const ConnectionChannel&>(channel).get_peer_identity().scopes.contains(
             Scope::kNode);
}

void send_encoded_request(RpcChannel& channel, uint16_t type, VersionedBuffer payload,
                          Duration timeout,
                          absl::AnyInvocable<void(Result<VersionedBuffer>)> on_reply) {
  dynamic_cast<ConnectionChannel&>(channel).send_request(
      type, payload.version, {std::move(payload.bytes), {}}, timeout, std::move(on_reply));
}

ConnectionChannel::ConnectionChannel(Scheduler& scheduler, Owner& owner,
                                     std::shared_ptr<VersionTracker> versions, uint64_t id,
                                     Address peer_address, bool is_shared)
    : scheduler_(scheduler),
      owner_(owner),
      versions_(std::move(versions)),
      id_(id),
      peer_address_(std::move(peer_address)),
      is_shared_(is_shared),
      closed_signal_(scheduler),
      drained_signal_(scheduler) {}

void ConnectionChannel::start(std::shared_ptr<Connection> connection) {
  connection_ = std::move(connection);
  stream_ = find_byte_stream(*this);
  connection_->start({
      .on_frame = [this](Frame frame) { handle_frame(std::move(frame)); },
      .on_close = [this](const Error& error) { close_with_reason(error.message, error.code); },
      .on_drain = [this] { handle_drain(); },
  });
}

std::shared_ptr<Connection> ConnectionChannel::replace_connection(
    std::shared_ptr<Connection> connection) {
  std::shared_ptr<Connection> replaced = std::move(connection_);
  start(std::move(connection));
  update_reading_state();
  return replaced;
}

void ConnectionChannel::send_request(uint16_t type, uint32_t version, SplitBuffer payload,
                                     Duration timeout, ReplyHandler on_reply) {
  if (is_closed()) return on_reply(make_closed_error());
  if (timeout <= Duration::zero()) [[unlikely]] {
    return on_reply(make_error(
        ErrorCode::kTimeout, "the deadline passed before the request was sent: address={} type={}",
        peer_address_, type));
  }
  timeout = std::min(timeout, kMaxRequestTimeout);
  Frame frame = versions_->make_frame(type, version, std::move(payload));
  frame.timeout_us = std::chrono::ceil<std::chrono::microseconds>(timeout).count();
  const size_t byte_count = frame.get_payload_bytes();
  if (byte_count > kMaxFramePayloadBytes) return on_reply(make_size_error(byte_count));
  const uint64_t request_id = frame.request_id = ++last_request_id_;
  const TimerId timer_id =
      scheduler_.start_timer(timeout, [this, request_id] { expire_call(request_id); });
  pending_calls_.emplace_hint(
      pending_calls_.end(), request_id,
      PendingCall{std::move(on_reply), timer_id, timeout, received_frame_count_, type});
  connection_->send(std::move(frame));
}

void ConnectionChannel::send_binding(const std::string& expected_uuid) {
  has_sent_binding_ = true;
  send_request(BindClusterRequest::kType, kFirstRollingVersion,
               encode_split(BindClusterRequest{expected_uuid}), kMaxRequestTimeout,
               [this](const Result<VersionedBuffer>& reply) {
                 if (reply)
                   unreported_cluster_uuid_ = decode_content<std::string>(*reply).value_or("");
               });
}

void ConnectionChannel::send_notification(uint16_t type, uint32_t version, SplitBuffer payload) {
  if (is_closed()) return;
  Frame frame = versions_->make_frame(type, version, std::move(payload));
  if (const size_t byte_count = frame.get_payload_bytes(); byte_count > kMaxFramePayloadBytes) {
    return close_with_reason(make_size_error(byte_count).value().message);
  }
  connection_->send(std::move(frame));
}

void ConnectionChannel::begin_request(size_t held_bytes) {
  ++unanswered_request_count_;
  held_request_bytes_ += held_bytes;
  is_reply_queue_full_ |=
      connection_->get_queued_bytes() >= kMaxQueuedReplyBytes || !check_reply_limit(0);
  update_reading_state();
}

Status ConnectionChannel::check_reply_limit(size_t reply_bytes) const {
  if (stream_ == nullptr || !stream_->exceeds_reply_limit() ||
      get_queued_bytes() + reply_bytes <= kGuaranteedReplyBytes) [[likely]] {
    return {};
  }
  return make_error(ErrorCode::kOverloaded, "the database's clients have too many unread replies");
}

void ConnectionChannel::send_reply(uint64_t request_id, uint32_t version, size_t held_bytes,
                                   Result<SplitBuffer> reply) {
  if (is_closed()) return;
  if (reply && reply->get_byte_count() > kMaxFramePayloadBytes) {
    reply = make_size_error(reply->get_byte_count());
  }
  Frame frame =
      reply ? versions_->make_frame(kReplyFrameType, version, std::move(*reply))
            : versions_->make_frame(kErrorFrameType, version, {encode(reply.error(), version)});
  frame.request_id = request_id;
  connection_->send(std::move(frame));
  --unanswered_request_count_;
  held_request_bytes_ -= held_bytes;
  update_reading_state();
}

void ConnectionChannel::handle_frame(Frame frame) {
  ++received_frame_count_;
  if (frame.type == kErrorFrameType && frame.request_id == 0) {
    const Result<Error> decoded = decode<Error>(frame.payload, SIZE_MAX, frame.version);
    const Error& error = decoded ? *decoded : decoded.error();
    return close_with_reason(error.message, error.code);
  }
  if (frame.type == kReplyFrameType || frame.type == kErrorFrameType) {
    return complete_call(std::move(frame));
  }
  owner_.dispatch_frame(shared_from_this(), std::move(frame));
}

void ConnectionChannel::complete_call(Frame frame) {
  const auto entry = pending_calls_.find(frame.request_id);
  if (entry == pending_calls_.end()) return;  // The call has timed out.
  PendingCall call = std::move(entry->second);
  pending_calls_.erase(entry);
  scheduler_.cancel_timer(call.timer_id);
  if (!peer_address_.empty()) versions_->adopt_stated_version(frame.active_version);
  if (frame.type == kReplyFrameType) {
    if (!unreported_cluster_uuid_.empty() && call.type < BindClusterRequest::kType) {
      owner_.bind_to_cluster(std::exchange(unreported_cluster_uuid_, ""));
    }
    return call.on_reply(VersionedBuffer{std::move(frame.payload), frame.version});
  }
  Result<Error> error = decode<Error>(frame.payload, SIZE_MAX, frame.version);
  call.on_reply(Failure(std::move(error ? *error : error.error())));
}

void ConnectionChannel::expire_call(uint64_t request_id) {
  PendingCall call = std::move(pending_calls_.extract(request_id).mapped());
  call.on_reply(make_error(ErrorCode::kTimeout, "no reply: address={} type={} timeout_ms={}",
                           peer_address_, call.type, call.timeout / 1ms));
  if (is_shared_ && call.timeout >= kMinSilenceDuration &&
      call.received_frame_count == received_frame_count_) {
    ByteStream* const stream = find_byte_stream(*this);
    const bool is_connecting = has_sent_binding_ && received_frame_count_ == 0;
    const Duration silence = std::max(call.timeout, is_connecting ? kMaxHandshakeSilence : 0s);
    if (stream != nullptr && stream->has_received_within(silence)) return;
    // The request may be waiting behind a large one, or may have left only just now.
    const TimePoint now = scheduler_.get_time();
    if (stream != nullptr && stream->is_draining_backlog(call.timeout)) backlog_time_ = now;
    if (backlog_time_ > now - call.timeout * 3 / 2) return;
    close_with_reason("a call timed out on a silent connection");
  }
}

void ConnectionChannel::handle_drain() {
  if (std::exchange(is_reply_queue_full_, false)) update_reading_state();
  drained_signal_.notify_all();
}

void ConnectionChannel::update_reading_state() {
  connection_->set_reading_paused(is_paused_by_user_ || is_reply_queue_full_ ||
                                  unanswered_request_count_ >= kMaxRequestsInFlight ||
                                  held_request_bytes_ >= kMaxHeldRequestBytes);
}

void ConnectionChannel::close_with_reason(const std::string& reason, ErrorCode cause) {
  if (is_closed()) return;
  const auto self = shared_from_this();  // The owner may hold the last other reference.
  close_error_ = {cause == ErrorCode::kUnauthenticated ? cause : ErrorCode::kUnavailable, reason};
  stream_ = nullptr;
  std::exchange(connection_, nullptr)->close();
  for (auto& [request_id, call] : std::exchange(pending_calls_, {})) {
    scheduler_.cancel_timer(call.timer_id);
    call.on_reply(make_closed_error());
  }
  closed_signal_.notify_all();
  drained_signal_.notify_all();
  owner_.remove_channel(*this);
}

Failure ConnectionChannel::make_closed_error() const {
  return wrap_error(close_error_, "{}: address={}", close_error_.message, peer_address_);
}

Future<bool> ConnectionChannel::wait_until_closed() {
  return is_closed() ? make_ready_future(true) : closed_signal_.wait();
}

Future<bool> ConnectionChannel::wait_until_drained() {
  return get_queued_bytes() == 0 ? make_ready_future(true) : drained_signal_.wait();
}

void ConnectionChannel::flush() {
  if (!is_closed()) connection_->flush();
}

void ConnectionChannel::allow_parallel_writes() {
  if (!is_closed()) connection_->allow_parallel_writes();
}

size_t ConnectionChannel::get_queued_bytes() const {
  return is_closed() ? 0 : connection_->get_queued_bytes();
}

void ConnectionChannel::set_reading_paused(bool is_paused) {
  is_paused_by_user_ = is_paused;
  if (!is_closed()) update_reading_state();
}

}  // namespace pagestore
