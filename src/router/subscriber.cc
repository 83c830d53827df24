#include "router/subscriber.h"

#include <algorithm>

#include "router/frame_transfer.h"

namespace pagestore {
namespace {

void add_batch(const Subscriber& subscriber, const RoutedBatch& batch, StreamFrame& frame) {
  if (batch.pieces.empty()) {
    frame.idle_shard_ids.push_back(subscriber.shard_id);
    return;
  }
  const bool is_compressed = !batch.compressed_pieces.empty() &&
                             subscriber.channel->get_version() >=
                                 decltype(StreamFrame::Batch::is_compressed)::kFirstVersion;
  frame.batches.push_back({subscriber.shard_id, subscriber.range,
                           is_compressed ? batch.compressed_pieces : batch.pieces, batch.crc,
                           is_compressed});
}

}  // namespace

bool Subscriber::is_ended_by(const ShardMap& map) const {
  const ShardInfo* shard = map.find_shard(shard_id);
  return shard != nullptr &&
         (shard->state == ShardState::kSealed || shard->state == ShardState::kAborted);
}

SubscriberGroup::SubscriberGroup(std::vector<SubscriberPtr> subscribers)
    : subscribers_(std::move(subscribers)) {
  std::ranges::sort(subscribers_, {}, [](const SubscriberPtr& subscriber) {
    return std::pair(subscriber->channel->get_id(), subscriber->shard_id);
  });
  for (const SubscriberPtr& subscriber : subscribers_) {
    range_indexes_.push_back(std::ranges::find(ranges_, subscriber->range) - ranges_.begin());
    if (range_indexes_.back() == ranges_.size()) ranges_.push_back(subscriber->range);
  }
}

void SubscriberGroup::finish_subscriber(size_t index, StreamFrame& frame,
                                        const StreamDemands* demands, TimePoint now) const {
  const SideChannelPtr& channel = subscribers_[index]->channel;
  if (index + 1 < subscribers_.size() && subscribers_[index + 1]->channel == channel) return;
  if (frame.batches.empty() && frame.idle_shard_ids.empty() && frame.confirmed_shard_ids.empty()) {
    return;
  }
  if (demands != nullptr) {
    subscribers_[index]->sender->send_live_frame(
        frame, demands->needs_frame(channel->get_id(), frame, now));
  } else {
    send_frame(*channel, frame);
  }
  frame.batches.clear();
  frame.idle_shard_ids.clear();
  frame.confirmed_shard_ids.clear();
}

void SubscriberGroup::send_frames(StreamFrame frame, const std::vector<RoutedBatch>& batches,
                                  const StreamDemands* demands, TimePoint now) const {
  for (size_t index = 0; index < subscribers_.size(); ++index) {
    Subscriber& subscriber = *subscribers_[index];
    if (subscriber.early_position && subscriber.early_position->epoch == frame.to.epoch) {
      frame.confirmed_shard_ids.push_back(subscriber.shard_id);
      if (subscriber.early_position == frame.to) subscriber.early_position.reset();
    } else if (subscriber.mode != Subscriber::Mode::kEnded) {
      subscriber.early_position.reset();  // Another leader has replaced any such entries.
      add_batch(subscriber, batches[range_indexes_[index]], frame);
    }
    finish_subscriber(index, frame, demands, now);
  }
}

void SubscriberGroup::send_early_frames(StreamFrame frame, const std::vector<RoutedBatch>& batches,
                                        const StreamDemands& demands,
                                        const LogPosition& commit_position, TimePoint now) const {
  for (size_t index = 0; index < subscribers_.size(); ++index) {
    Subscriber& subscriber = *subscribers_[index];
    if (subscriber.early_position.value_or(commit_position) == frame.from &&
        demands.needs_early_frames(subscriber.channel->get_id(), now)) {
      subscriber.early_position = frame.to;
      add_batch(subscriber, batches[range_indexes_[index]], frame);
    }
    finish_subscriber(index, frame, &demands, now);
  }
}

void SubscriberGroup::offer_shared_connections() const {
  absl::flat_hash_map<uint64_t, LiveSender*> first_senders;  // By server ID.
  for (const SubscriberPtr& subscriber : subscribers_) {
    LiveSender& sender = *subscriber->sender;
    LiveSender& first = *first_senders.emplace(sender.get_server_id(), &sender).first->second;
    if (sender.get_server_id() == 0 || &first == &sender) continue;
    first.offer_shared_connection();
    sender.offer_shared_connection();
  }
}

void add_control_entry(const LogEntry& last_entry, StreamFrame& frame) {
  if (const auto* map_entry = std::get_if<MapEntry>(&last_entry.body)) frame.map = map_entry->map;
  if (last_entry.has_finding()) frame.finding = last_entry.get_finding();
}

}  // namespace pagestore
