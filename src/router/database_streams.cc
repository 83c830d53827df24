#include "router/database_streams.h"

#include <algorithm>

#include "base/metrics.h"
#include "router/frame_transfer.h"

namespace pagestore {
namespace {

// These bound the memory of the frames that shards hold while a log cannot commit.
constexpr size_t kMaxEarlyEntryCount = 32;
constexpr size_t kMaxEarlyEntryBytes = 512 * kKiB;

Counter& unprepared_commits =
    get_counter("router_unprepared_commits_total",
                "Entries whose routing for live subscribers started only at their commit.");

}  // namespace

SubscriberPtr DatabaseStreams::find_subscriber(uint64_t channel_id, ShardId shard_id) const {
  const auto iterator = std::ranges::find_if(subscribers_, [&](const SubscriberPtr& subscriber) {
    return subscriber->shard_id == shard_id && subscriber->channel->get_id() == channel_id;
  });
  return iterator != subscribers_.end() ? *iterator : nullptr;
}

// The caller holds a reference to subscriber.
void DatabaseStreams::set_mode(Subscriber& subscriber, Mode mode) {
  subscriber.sender->order_with_channel();
  if (subscriber.mode == Mode::kLive) subscriber.position = live_position_;
  if (subscriber.mode == Mode::kLive || mode == Mode::kLive) are_live_targets_current_ = false;
  subscriber.mode = mode;
  subscriber.early_position.reset();
  if (mode == Mode::kEnded) {
    std::erase_if(subscribers_, [&](const auto& other) { return other.get() == &subscriber; });
  }
}

void DatabaseStreams::subscribe(const SubscribeRequest& request, const SideChannelPtr& channel,
                                LiveSenderPtr sender, LogHead head) {
  context_.log.set_head(std::move(head));
  const SubscriberPtr previous = find_subscriber(channel->get_id(), request.shard_id);
  if (previous && request.continues_parent &&
      std::exchange(previous->unconfirmed_position, std::nullopt) == request.position) {
    return;
  }
  const auto subscriber =
      std::make_shared<Subscriber>(Subscriber{.shard_id = request.shard_id,
                                              .range = request.range,
                                              .channel = channel,
                                              .sender = std::move(sender),
                                              .is_secondary = request.is_secondary,
                                              .position = request.position});
  if (previous) set_mode(*previous, Mode::kEnded);
  subscribers_.push_back(subscriber);
  catch_up_cursors_.add_subscriber(subscriber);
}

void DatabaseStreams::unsubscribe(uint64_t channel_id, ShardId shard_id) {
  if (const SubscriberPtr subscriber = find_subscriber(channel_id, shard_id)) {
    set_mode(*subscriber, Mode::kEnded);
  }
}

void DatabaseStreams::mark_primary(uint64_t channel_id, ShardId shard_id) {
  if (const SubscriberPtr subscriber = find_subscriber(channel_id, shard_id)) {
    subscriber->is_secondary = false;
  }
}

// remove_channel is not called for a channel whose subscription was refused, so it gets no state.
void DatabaseStreams::record_demand(uint64_t channel_id, const StreamDemand& demand) {
  for (const SubscriberPtr& subscriber : subscribers_) {
    if (subscriber->channel->get_id() == channel_id) {
      demands_.record_demand(channel_id, demand, context_.scheduler.get_time());
      return subscriber->sender->send_delayed_frames();
    }
  }
}

void DatabaseStreams::remove_channel(uint64_t channel_id) {
  for (const SubscriberPtr& subscriber : std::vector(subscribers_)) {
    if (subscriber->channel->get_id() == channel_id) set_mode(*subscriber, Mode::kEnded);
  }
  update_live_targets();  // Releases the channel.
  demands_.remove_channel(channel_id);
}

void DatabaseStreams::make_live(Subscriber& subscriber) {
  if (live_position_ != subscriber.position) discard_live_cursor();
  live_position_ = subscriber.position;
  context_.log.retain_entries({}, 0);
  set_mode(subscriber, Mode::kLive);
  send_frame(*subscriber.channel, {.database_id = context_.database_id,
                                   .from = live_position_,
                                   .to = live_position_,
                                   .is_live = true,
                                   .idle_shard_ids = {subscriber.shard_id},
                                   .delegation = context_.log.get_delegation()});
}

void DatabaseStreams::end_stream(Subscriber& subscriber, const Error& cause) {
  set_mode(subscriber, Mode::kEnded);
  subscriber.channel->notify(StreamEnd{context_.database_id, subscriber.shard_id, cause});
}

void DatabaseStreams::finish_stream(Subscriber& subscriber, const ShardMap& map) {
  const bool was_live = subscriber.mode == Mode::kLive;
  set_mode(subscriber, Mode::kEnded);
  const ShardInfo* left = map.find_left_child(subscriber.shard_id);
  if (left == nullptr) return;
  for (const ShardId child_id : {left->id, get_right_child_id(left->id)}) {
    if (find_subscriber(subscriber.channel->get_id(), child_id)) continue;
    const SubscriberPtr child = subscribers_.emplace_back(
        std::make_shared<Subscriber>(Subscriber{.shard_id = child_id,
                                                .range = map.find_shard(child_id)->range,
                                                .channel = subscriber.channel,
                                                .sender = subscriber.sender,
                                                .is_secondary = subscriber.is_secondary,
                                                .position = subscriber.position,
                                                .unconfirmed_position = subscriber.position}));
    if (was_live) {
      set_mode(*child, Mode::kLive);
    } else {
      start_catch_up(child);
    }
  }
}

void DatabaseStreams::end_all_streams(const Error& cause) {
  for (const SubscriberPtr& subscriber : std::vector(subscribers_)) end_stream(*subscriber, cause);
}

void DatabaseStreams::start_catch_up(const SubscriberPtr& subscriber) {
  set_mode(*subscriber, Mode::kCatchingUp);
  catch_up_cursors_.add_subscriber(subscriber);
}

void DatabaseStreams::start_catch_up_of_live_subscribers() {
  for (const SubscriberPtr& subscriber : live_group_.get_subscribers()) start_catch_up(subscriber);
}

void DatabaseStreams::discard_live_cursor() { live_cursor_.reset(); }

void DatabaseStreams::update_live_targets() {
  if (std::exchange(are_live_targets_current_, true)) return;
  std::vector<SubscriberPtr> live_subscribers;
  for (const SubscriberPtr& subscriber : subscribers_) {
    if (subscriber->mode == Mode::kLive) live_subscribers.push_back(subscriber);
  }
  live_group_ = SubscriberGroup(std::move(live_subscribers));
  if (context_.log.is_link_limited()) live_group_.offer_shared_connections();
  // The cursor cannot route the prepared entries again, because it has learned sizes from them.
  if (get_prepared_count() > 0 || live_group_.get_ranges().empty()) discard_live_cursor();
  if (live_cursor_) live_cursor_->set_targets(live_group_.get_ranges());
}

void DatabaseStreams::prepare_entry(const LogEntryPtr& entry) {
  if (!live_cursor_) {
    live_cursor_ = std::make_unique<LiveCursor>(context_.scheduler, context_.stripe_size_pages,
                                                context_.options.min_parallel_entry_bytes,
                                                [this] { send_early_frames(); });
    live_cursor_->set_targets(live_group_.get_ranges());
  }
  live_cursor_->add_entry(
      entry, /*should_notify=*/demands_.needs_early_frames(context_.scheduler.get_time()),
      /*compresses=*/context_.log.is_link_limited());
}

bool DatabaseStreams::can_send_early(const LiveCursor::RoutedEntry& routed) const {
  const auto entry = uncommitted_entries_.find(routed.position.index);
  if (entry == uncommitted_entries_.end() || entry->second->position != routed.position ||
      entry->second->find_content<WalChunk>() == nullptr) {
    return false;
  }
  size_t byte_count = 0;
  for (const RoutedBatch& batch : *routed.batches) byte_count += batch.pieces.size();
  return byte_count <= kMaxEarlyEntryBytes;
}

void DatabaseStreams::send_early_frames() {
  if (!are_live_targets_current_) return;
  StreamFrame frame{.database_id = context_.database_id,
                    .to = live_position_,
                    .is_live = true,
                    .delegation = context_.log.get_delegation(),
                    .is_early = true};
  const TimePoint now = context_.scheduler.get_time();
  const auto entries = live_cursor_->list_routed_entries(kMaxEarlyEntryCount);
  for (const LiveCursor::RoutedEntry& routed : entries) {
    if (routed.position.epoch != entries.front().position.epoch || !can_send_early(routed)) return;
    frame.from = std::exchange(frame.to, routed.position);
    live_group_.send_early_frames(frame, *routed.batches, demands_, live_position_, now);
  }
}

void DatabaseStreams::drop_uncommitted_entries(uint64_t first_index) {
  uncommitted_entries_.erase(uncommitted_entries_.lower_bound(first_index),
                             uncommitted_entries_.end());
}

void DatabaseStreams::on_append(const LogEntryPtr& entry) {
  drop_uncommitted_entries(entry->position.index);
  uncommitted_entries_.emplace(entry->position.index, entry);
  prepare_uncommitted_entries();
}

// A change of subscribers discards the prepared entries. Unless they are prepared again, no later
// entry is either, for as long as any append is in progress.
void DatabaseStreams::prepare_uncommitted_entries() {
  update_live_targets();
  while (!live_group_.get_subscribers().empty()) {
    const auto next = uncommitted_entries_.find(live_position_.index + get_prepared_count() + 1);
    if (next == uncommitted_entries_.end()) return;
    prepare_entry(next->second);
  }
}

void DatabaseStreams::on_commit(LogHead head, const std::vector<LogEntryPtr>& entries) {
  context_.log.set_head(std::move(head));
  context_.log.retain_entries(
      entries, catch_up_cursors_.is_empty() ? 0 : context_.options.get_retained_bytes());
  has_recent_commit_ = true;
  if (entries.empty()) {
    uncommitted_entries_.clear();
    update_live_targets();
    return start_catch_up_of_live_subscribers();
  }
  const LogPosition& commit_position = entries.back()->position;
  uncommitted_entries_.erase(uncommitted_entries_.begin(),
                             std::ranges::find_if(uncommitted_entries_, [&](const auto& item) {
                               return item.first > commit_position.index &&
                                      item.second->position.epoch >= commit_position.epoch;
                             }));
  for (const LogEntryPtr& entry : entries) {
    update_live_targets();
    if (live_group_.get_subscribers().empty()) return;
    if (entry->position.index != live_position_.index + 1) {
      start_catch_up_of_live_subscribers();
      continue;
    }
    if (get_prepared_count() > 0 && live_cursor_->get_first_position() != entry->position) {
      discard_live_cursor();  // Another leader has replaced the prepared entries.
    }
    if (get_prepared_count() == 0) {
      unprepared_commits.Increment();
      prepare_entry(entry);
    }
    const Result<std::vector<RoutedBatch>> batches = live_cursor_->take_batches();
    if (!batches) {
      discard_live_cursor();
      if (batches.error().code != ErrorCode::kOverloaded) return end_all_streams(batches.error());
      start_catch_up_of_live_subscribers();
      continue;
    }
    send_live_entry(*entry, *batches);
  }
  prepare_uncommitted_entries();
}

void DatabaseStreams::send_live_entry(const LogEntry& entry,
                                      const std::vector<RoutedBatch>& batches) {
  StreamFrame frame{.database_id = context_.database_id,
                    .from = live_position_,
                    .to = entry.position,
                    .is_live = true,
                    .delegation = context_.log.get_delegation()};
  add_control_entry(entry, frame);
  live_position_ = entry.position;
  live_group_.send_frames(frame, batches, &demands_, context_.scheduler.get_time());
  for (const SubscriberPtr& subscriber : live_group_.get_subscribers()) {
    if (frame.map && subscriber->is_ended_by(*frame.map)) {
      finish_stream(*subscriber, *frame.map);
    } else if (subscriber->channel->get_queued_bytes() > context_.options.max_queued_bytes) {
      start_catch_up(subscriber);
    }
  }
}

bool DatabaseStreams::release_idle_cursor() {
  if (!std::exchange(has_recent_commit_, false)) discard_live_cursor();
  return live_cursor_ == nullptr;
}

}  // namespace pagestore
