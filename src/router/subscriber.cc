#include "router/subscriber.h"

#include <algorithm>

#include "router/frame_transfer.h"

namespace pagestore {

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

void SubscriberGroup::send_frames(StreamFrame frame, const std::vector<RoutedBatch>& batches,
                                  FrameBatcher* batcher) const {
  for (size_t index = 0; index < subscribers_.size(); ++index) {
    const Subscriber& subscriber = *subscribers_[index];
    if (subscriber.mode != Subscriber::Mode::kEnded) {
      const RoutedBatch& batch = batches[range_indexes_[index]];
      if (batch.pieces.empty()) {
        frame.idle_shard_ids.push_back(subscriber.shard_id);
      } else {
        frame.batches.push_back({subscriber.shard_id, subscriber.range, batch.pieces, batch.crc});
      }
    }
    const bool is_last_of_channel =
        index + 1 == subscribers_.size() || subscribers_[index + 1]->channel != subscriber.channel;
    if (!is_last_of_channel || (frame.batches.empty() && frame.idle_shard_ids.empty())) continue;
    if (batcher != nullptr) {
      batcher->add_frame(subscriber.channel, frame);
    } else {
      send_frame(*subscriber.channel, frame);
    }
    frame.batches.clear();
    frame.idle_shard_ids.clear();
  }
}

void add_control_entry(const LogEntry& last_entry, StreamFrame& frame) {
  if (const auto* map_entry = std::get_if<MapEntry>(&last_entry.body)) frame.map = map_entry->map;
  if (last_entry.has_finding()) frame.finding = last_entry.get_finding();
}

}  // namespace pagestore
