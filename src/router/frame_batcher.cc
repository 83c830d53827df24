#include "router/frame_batcher.h"

#include "router/frame_transfer.h"

namespace pagestore {
namespace {

// The fixed cost of a send is a small part of the cost of more bytes, and the receiver's event loop
// reads and decrypts them in one step.
constexpr size_t kMaxDelayedBytes = 64 * kKiB;

size_t count_piece_bytes(const StreamFrame& frame) {
  size_t byte_count = 0;
  for (const StreamFrame::Batch& batch : frame.batches) byte_count += batch.pieces.size();
  return byte_count;
}

}  // namespace

FrameBatcher::Queue& FrameBatcher::get_queue(const SideChannelPtr& channel) {
  return queues_.try_emplace(channel->get_id(), scheduler_, channel).first->second;
}

void FrameBatcher::add_frame(const SideChannelPtr& channel, const StreamFrame& frame) {
  Queue& queue = get_queue(channel);
  const TimePoint now = scheduler_.get_time();
  const bool only_confirms = frame.batches.empty() && frame.idle_shard_ids.empty();
  const bool is_demanded = frame.is_early || now < queue.demand_expiry_time ||
                           (now < queue.early_demand_expiry_time && !only_confirms);
  queue.byte_count += count_piece_bytes(frame);
  if (is_demanded || now >= queue.next_send_time || queue.byte_count > kMaxDelayedBytes ||
      frame.map || frame.finding) {
    flush_queue(queue);
    return send_frame(*channel, frame);
  }
  if (queue.frames.empty()) {
    queue.timer.start(queue.next_send_time - now, [this, &queue] { flush_queue(queue); });
  } else if (StreamFrame& last = queue.frames.back();
             last.batches.empty() && frame.batches.empty() &&
             last.confirmed_shard_ids == frame.confirmed_shard_ids) {
    CHECK(last.to == frame.from && last.idle_shard_ids == frame.idle_shard_ids);
    last.to = frame.to;
    last.delegation = frame.delegation;
    return;
  }
  queue.frames.push_back(frame);
}

void FrameBatcher::record_demand(const SideChannelPtr& channel, const StreamDemand& demand) {
  Queue& queue = get_queue(channel);
  TimePoint& expiry_time =
      demand.has_proof ? queue.early_demand_expiry_time : queue.demand_expiry_time;
  expiry_time = std::max<TimePoint>(expiry_time, scheduler_.get_time() + demand.duration_ms * 1ms);
  early_demand_expiry_time_ = std::max(early_demand_expiry_time_, queue.early_demand_expiry_time);
  if (!queue.frames.empty()) flush_queue(queue);
}

bool FrameBatcher::needs_early_frames(const SideChannel& channel, TimePoint now) const {
  const auto entry = queues_.find(channel.get_id());
  return entry != queues_.end() && now < entry->second.early_demand_expiry_time;
}

void FrameBatcher::flush_channel(const SideChannel& channel) {
  const auto entry = queues_.find(channel.get_id());
  if (entry != queues_.end() && !entry->second.frames.empty()) flush_queue(entry->second);
}

void FrameBatcher::flush_queue(Queue& queue) {
  queue.timer.cancel();
  queue.byte_count = 0;
  for (const StreamFrame& frame : std::exchange(queue.frames, {})) {
    send_frame(*queue.channel, frame);
  }
  // Different intervals keep the sends of all channels from delaying one commit together.
  queue.next_send_time = scheduler_.get_time() + kMaxDelay - queue.channel->get_id() % 32 * 125us;
}

}  // namespace pagestore
