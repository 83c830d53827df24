#include "router/live_sender.h"

#include <ranges>

#include "router/frame_transfer.h"

namespace pagestore {
namespace {

// The fixed cost of a send is a small part of the cost of more bytes, and the receiver's event loop
// reads and decrypts them in one step.
constexpr size_t kMaxDelayedBytes = 64 * kKiB;
constexpr size_t kFrameOverheadBytes = 128;
// Beyond this, frames use the worker's own channel, whose backlog starts a catch-up. So do larger
// frames, whose slow transfer the worker has to tell from a stall.
constexpr size_t kMaxSharedQueuedBytes = kMiB;

}  // namespace

void LiveSender::send_live_frame(const StreamFrame& frame, bool is_needed) {
  const TimePoint now = scheduler_.get_time();
  const bool only_confirms = frame.batches.empty() && frame.idle_shard_ids.empty();
  const TimePoint deadline = only_confirms ? now + kMaxConfirmationDelay : next_send_time_;
  if (is_needed || deadline <= now || frame.map || frame.finding) {
    send_delayed_frames();
    return send_on_best_connection(frame);
  }
  if (deadline < deadline_) {
    deadline_ = deadline;
    timer_.start(deadline - now, [this] { send_delayed_frames_of_server(); });
  }
  delay_frame(frame);
  if (delayed_bytes_ > kMaxDelayedBytes) send_delayed_frames_of_server();
}

void LiveSender::delay_frame(const StreamFrame& frame) {
  if (frame.batches.empty()) {
    const auto frames = std::views::reverse(delayed_frames_);
    const auto last = std::ranges::find(frames, frame.database_id, &StreamFrame::database_id);
    if (last != frames.end() && last->batches.empty() &&
        last->confirmed_shard_ids == frame.confirmed_shard_ids) {
      CHECK(last->to == frame.from && last->idle_shard_ids == frame.idle_shard_ids);
      last->to = frame.to;
      last->delegation = frame.delegation;
      return;
    }
  }
  delayed_frames_.push_back(frame);
  delayed_bytes_ += kFrameOverheadBytes + count_piece_bytes(frame);
}

void LiveSender::send_delayed_frames() {
  timer_.cancel();
  deadline_ = kNoDeadline;
  delayed_bytes_ = 0;
  for (StreamFrame& frame : delayed_frames_) send_on_best_connection(std::move(frame));
  delayed_frames_.clear();
}

void LiveSender::send_delayed_frames_of_server() {
  if (shared_connection_ == nullptr) return send_delayed_frames();
  for (LiveSender* sender : shared_connection_->senders) sender->send_delayed_frames();
}

void LiveSender::send_on_best_connection(StreamFrame frame) {
  // Different intervals keep the sends of all channels from delaying one commit together.
  next_send_time_ = scheduler_.get_time() + kMaxDelay - channel_->get_id() % 32 * 125us;
  select_connection(shared_connection_ != nullptr && !frame.map && !frame.finding &&
                    shared_connection_->channel->get_queued_bytes() + count_piece_bytes(frame) <
                        kMaxSharedQueuedBytes);
  if (!uses_shared_connection_) return send_frame(*channel_, frame);
  ++shared_frame_count_;
  send_shared_frame(*shared_connection_->channel, {token_, fence_count_, std::move(frame)});
}

void LiveSender::select_connection(bool uses_shared_connection) {
  if (std::exchange(uses_shared_connection_, uses_shared_connection) == uses_shared_connection) {
    return;
  }
  ++fence_count_;
  channel_->notify(StreamFence{shared_frame_count_});
}

void LiveSender::order_with_channel() {
  send_delayed_frames();
  select_connection(/*uses_shared_connection=*/false);
}

void LiveSender::offer_shared_connection() {
  if (!std::exchange(has_offered_, true)) channel_->notify(SharedStreamOffer{token_});
}

void LiveSender::set_shared_connection(SharedConnection* connection) {
  if (shared_connection_ != nullptr) std::erase(shared_connection_->senders, this);
  shared_connection_ = connection;
  if (connection != nullptr) connection->senders.push_back(this);
}

LiveSenderPtr LiveSenderTable::add_channel(const SideChannelPtr& channel, uint64_t server_id) {
  LiveSenderPtr& sender = senders_[channel->get_id()];
  if (sender == nullptr) {
    sender = std::make_shared<LiveSender>(scheduler_, channel);
    senders_by_token_.emplace(sender->token_, sender.get());
  }
  sender->server_id_ = server_id;
  return sender;
}

void LiveSenderTable::set_shared_state(const SideChannelPtr& connection, uint64_t token,
                                       bool is_enabled) {
  const auto sender = senders_by_token_.find(token);
  if (sender == senders_by_token_.end()) return;
  LiveSender::SharedConnection& shared = shared_connections_[connection->get_id()];
  shared.channel = connection;
  sender->second->set_shared_connection(is_enabled ? &shared : nullptr);
}

void LiveSenderTable::remove_channel(uint64_t channel_id) {
  if (const auto sender = senders_.extract(channel_id)) {
    sender.mapped()->set_shared_connection(nullptr);
    senders_by_token_.erase(sender.mapped()->token_);
  }
  if (const auto shared = shared_connections_.extract(channel_id)) {
    for (LiveSender* sender : shared.mapped().senders) sender->shared_connection_ = nullptr;
  }
}

}  // namespace pagestore
