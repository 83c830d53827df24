#include "simulation/simulated_socket.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "net/frame_format.h"

namespace pagestore {

namespace {

constexpr Duration kRetransmissionInterval = 200ms;
// A busy process handles this much from one socket before it polls the others.
constexpr size_t kReceiveBufferBytes = 16 * kKiB;
// Only a prefix of each payload enters the trace, which keeps large transfers cheap.
constexpr size_t kTracedPayloadBytes = 256;

size_t get_wire_size(const Frame& frame) { return sizeof(WireHeader) + frame.payload.size(); }

uint64_t compute_frame_hash(const Frame& frame) {
  const ByteSpan prefix(frame.payload.data(), std::min(frame.payload.size(), kTracedPayloadBytes));
  return (uint64_t{compute_crc32c(prefix)} << 32) + frame.payload.size() + frame.type;
}

}  // namespace

std::shared_ptr<Connection> SimulatedSocket::create_handle() {
  return {this, [self = shared_from_this()](Connection* connection) mutable {
            connection->close();
            self.reset();
          }};
}

void SimulatedSocket::attach_peer(const std::shared_ptr<SimulatedSocket>& peer) {
  peer_ = peer;
  peer_host_ = peer->host_;
  is_established_ = true;
  schedule_flush();
}

void SimulatedSocket::move_to(EventQueue& events) {
  events_ = &events;
  handlers_ = nullptr;
  is_reading_paused_ = false;
}

void SimulatedSocket::start(Handlers handlers) {
  if (is_closed_) return;
  handlers_ = std::make_shared<Handlers>(std::move(handlers));
  schedule_delivery(0s);
}

void SimulatedSocket::send(Frame frame) {
  if (is_closed_) return;
  if (!frame.other_parts.empty()) {
    Bytes payload(frame.payload);
    for (const Buffer& part : std::exchange(frame.other_parts, {})) payload.append(part);
    frame.payload = std::move(payload);
  }
  CHECK(frame.payload.size() <= kMaxFramePayloadBytes, "byte_count={}", frame.payload.size());
  queued_bytes_ += get_wire_size(frame);
  queued_frames_.push_back(std::move(frame));
  has_undrained_frames_ = true;
  schedule_flush();
}

void SimulatedSocket::schedule_flush() {
  if (is_closed_ || std::exchange(is_flush_scheduled_, true)) return;
  events_->post([self = shared_from_this()] {
    self->is_flush_scheduled_ = false;
    self->flush();
    const std::shared_ptr<Handlers> handlers = self->handlers_;
    if (self->queued_bytes_ == 0 && std::exchange(self->has_undrained_frames_, false) &&
        handlers != nullptr && handlers->on_drain) {
      handlers->on_drain();
    }
  });
}

void SimulatedSocket::flush() {
  if (!is_established_ || queued_frames_.empty()) return;
  const std::shared_ptr<SimulatedSocket> peer = peer_.lock();
  if (peer == nullptr || peer->is_closed_) {
    // The peer's kernel answers with a reset, which follows the frames that it has sent.
    if (!fabric_.is_blocked(host_, peer_host_)) receive_packet(2 * fabric_.draw_latency(), {});
    return;
  }
  if (inject_send_fault(*peer)) return;
  const Duration latency = fabric_.draw_latency();
  ++events_->get_counts().send_count;
  while (!queued_frames_.empty() &&
         peer->incoming_bytes_ < fabric_.get_faults().socket_buffer_bytes) {
    const size_t byte_count = get_wire_size(queued_frames_.front());
    queued_bytes_ -= byte_count;
    events_->get_counts().sent_bytes += byte_count;
    if (!corrupt_frame(queued_frames_.front())) return reset();
    peer->receive_packet(latency + fabric_.reserve_bandwidth(host_, byte_count),
                         std::move(queued_frames_.front()));
    queued_frames_.pop_front();
  }
}

bool SimulatedSocket::corrupt_frame(Frame& frame) {
  const NetworkFaults& faults = fabric_.get_faults();
  if (faults.corruption_probability == 0 ||
      !events_->get_loop().get_random_source().draw_boolean(faults.corruption_probability)) {
    return true;
  }
  Bytes bytes;
  append_fixed(bytes, make_frame_header(frame));
  bytes.append(frame.payload);
  faults.corrupt_bytes(bytes);
  FrameParser parser;
  for (ByteSpan remaining = bytes; !remaining.empty();) {
    const MutableByteSpan space = parser.prepare_read();
    const size_t byte_count = std::min(space.size(), remaining.size());
    std::memcpy(space.data(), remaining.data(), byte_count);
    parser.commit_read(byte_count);
    remaining = remaining.subspan(byte_count);
    Result<std::optional<Frame>> parsed = parser.take_frame();
    if (!parsed) return false;
    if (!*parsed) continue;
    frame = std::move(**parsed);
    return true;
  }
  return false;
}

bool SimulatedSocket::inject_send_fault(SimulatedSocket& peer) {
  RandomSource& random = events_->get_loop().get_random_source();
  if (random.draw_boolean(fabric_.get_faults().reset_probability)) {
    reset();
    return true;
  }
  if (random.draw_boolean(fabric_.get_faults().silent_loss_probability)) {
    fail_after(kSimulatedTcpTimeout, "connection timed out");
    peer.fail_after(kSimulatedTcpTimeout, "connection timed out");
  }
  return false;
}

void SimulatedSocket::receive_packet(Duration latency, std::optional<Frame> frame) {
  if (is_closed_ || is_discarding_input_) return;
  if (frame) incoming_bytes_ += get_wire_size(*frame);
  incoming_packets_.push_back({events_->get_loop().get_time() + latency, std::move(frame)});
  schedule_delivery(latency);
}

void SimulatedSocket::schedule_delivery(Duration delay) {
  if (is_closed_ || std::exchange(is_delivery_scheduled_, true)) return;
  Callback callback = [self = shared_from_this()] {
    self->is_delivery_scheduled_ = false;
    self->deliver_packet();
  };
  const Duration busy_duration = events_->get_time() - events_->get_loop().get_time();
  if (delay <= 0s && (busy_duration == 0s || delivered_bytes_ < kReceiveBufferBytes)) {
    return events_->post(std::move(callback));
  }
  delivered_bytes_ = 0;
  events_->start_timer(delay - busy_duration, std::move(callback));
}

void SimulatedSocket::deliver_packet() {
  if (handlers_ == nullptr) return;
  if (failure_reason_) return report_closure(*failure_reason_);
  if (incoming_packets_.empty() || (is_reading_paused_ && incoming_packets_.front().frame)) return;
  const Duration delay = incoming_packets_.front().arrival_time - events_->get_loop().get_time();
  if (delay > 0s) return schedule_delivery(delay);
  if (fabric_.is_blocked(peer_host_, host_)) {
    if (-delay < kSimulatedTcpTimeout) return schedule_delivery(kRetransmissionInterval);
    return reset();
  }
  std::optional<Frame> frame = std::move(incoming_packets_.front().frame);
  incoming_packets_.pop_front();
  if (!frame) return report_closure("connection closed by the peer");
  incoming_bytes_ -= get_wire_size(*frame);
  delivered_bytes_ += get_wire_size(*frame);
  if (const auto peer = peer_.lock(); peer != nullptr && peer->queued_bytes_ != 0) {
    peer->schedule_flush();
  }
  if (!incoming_packets_.empty()) schedule_delivery(0s);
  spdlog::trace("frame from {}: type={} request_id={} payload_bytes={}", peer_host_, frame->type,
                frame->request_id, frame->payload.size());
  events_->get_loop().add_to_trace(compute_frame_hash(*frame));
  const std::shared_ptr<Handlers> handlers = handlers_;  // The handler may close the socket.
  handlers->on_frame(std::move(*frame));
}

void SimulatedSocket::set_reading_paused(bool is_paused) {
  if (std::exchange(is_reading_paused_, is_paused) && !is_paused) schedule_delivery(0s);
}

void SimulatedSocket::close() {
  if (!is_closed_) flush();
  abort(true);
}

void SimulatedSocket::abort(bool notifies_peer) {
  if (std::exchange(is_closed_, true)) return;
  if (const std::shared_ptr<SimulatedSocket> peer = peer_.lock()) {
    if (notifies_peer) {
      peer->receive_packet(fabric_.draw_latency(), {});
    } else {
      peer->report_failure_after(kSimulatedTcpTimeout, "connection timed out");
    }
  }
  queued_frames_.clear();
  queued_bytes_ = 0;
  incoming_packets_.clear();
  const std::shared_ptr<Handlers> handlers = std::exchange(handlers_, nullptr);
}

void SimulatedSocket::fail_after(Duration delay, std::string reason) {
  if (is_closed_) return;
  is_discarding_input_ = true;
  incoming_packets_.clear();
  incoming_bytes_ = 0;
  report_failure_after(delay, std::move(reason));
}

void SimulatedSocket::report_failure_after(Duration delay, std::string reason) {
  events_->start_timer(delay, [self = shared_from_this(), reason = std::move(reason)] {
    self->failure_reason_ = reason;
    self->deliver_packet();
  });
}

void SimulatedSocket::reset() {
  fail_after(fabric_.draw_latency(), "connection reset");
  if (const auto peer = peer_.lock()) peer->fail_after(fabric_.draw_latency(), "connection reset");
}

void SimulatedSocket::report_closure(const std::string& reason) {
  const std::shared_ptr<Handlers> handlers = handlers_;
  abort(true);
  if (!handlers->on_close) return;
  handlers->on_close({ErrorCode::kUnavailable, fmt::format("{}: peer={}", reason, peer_host_)});
}

}  // namespace pagestore
