#include "router/database_streams.h"

#include <algorithm>

#include "base/metrics.h"
#include "router/frame_transfer.h"

namespace pagestore {
namespace {

Counter& catch_up_bytes =
    get_counter("stream_catch_up_bytes_total", "Log bytes routed by catch-up cursors");

// The catch-up cursors of a worker route such entries one at a time, which bounds their memory.
constexpr size_t kMinLargeEntryBytes = 2 * kMiB;

// Removes the entries after the first large one, or after about LiveCursor::kMaxEntryBytes of
// records, which compressed entries can exceed. Returns the decoded size of the last that remains.
size_t truncate_after_large_entry(std::vector<LogEntryPtr>& entries) {
  size_t total_bytes = 0;
  const auto large = std::ranges::find_if(entries, [&](const LogEntryPtr& entry) {
    const size_t byte_count = count_decoded_wal_bytes(*entry);
    total_bytes += byte_count;
    return byte_count >= kMinLargeEntryBytes || total_bytes >= LiveCursor::kMaxEntryBytes;
  });
  if (large != entries.end()) entries.erase(large + 1, entries.end());
  return count_decoded_wal_bytes(*entries.back());
}

bool has_ended(const ShardMap& map, ShardId shard_id) {
  const ShardInfo* shard = map.find_shard(shard_id);
  return shard != nullptr &&
         (shard->state == ShardState::kSealed || shard->state == ShardState::kAborted);
}

void add_batch(StreamFrame& frame, ShardId shard_id, HashRange range, const RoutedBatch& batch) {
  if (batch.pieces.empty()) {
    frame.idle_shard_ids.push_back(shard_id);
  } else {
    frame.batches.push_back({shard_id, range, batch.pieces, batch.crc});
  }
}

// Completes frame with the entries up to the one that ends the shard.
Result<StreamFrame> route_stored_entries(Router& router, const std::vector<LogEntryPtr>& entries,
                                         ShardId shard_id, HashRange range, StreamFrame frame) {
  for (const LogEntryPtr& entry : entries) {
    RETURN_IF_ERROR(router.add_entry(*entry));
    frame.to = entry->position;
    if (const auto* map_entry = std::get_if<MapEntry>(&entry->body)) {
      frame.map = map_entry->map;
      if (has_ended(map_entry->map, shard_id)) break;
    }
  }
  add_batch(frame, shard_id, range, router.take_batches().front());
  return frame;
}

}  // namespace

DatabaseStreams::DatabaseStreams(Scheduler& scheduler, LogSource& source, DatabaseId database_id,
                                 uint32_t stripe_size_pages, const StreamOptions& options,
                                 Semaphore& large_step_mutex)
    : scheduler_(scheduler),
      source_(source),
      database_id_(database_id),
      stripe_size_pages_(stripe_size_pages),
      options_(options),
      large_step_mutex_(large_step_mutex) {}

DatabaseStreams::SubscriberPtr DatabaseStreams::find_subscriber(const RpcChannel& channel,
                                                                ShardId shard_id) const {
  const auto iterator = std::ranges::find_if(subscribers_, [&](const SubscriberPtr& subscriber) {
    return subscriber->shard_id == shard_id && subscriber->channel.get() == &channel;
  });
  return iterator != subscribers_.end() ? *iterator : nullptr;
}

// The caller holds a reference to subscriber.
void DatabaseStreams::set_mode(Subscriber& subscriber, Mode mode) {
  if (subscriber.mode == Mode::kLive) subscriber.position = live_position_;
  if (subscriber.mode == Mode::kLive || mode == Mode::kLive) are_live_targets_current_ = false;
  subscriber.mode = mode;
  if (mode == Mode::kEnded) {
    std::erase_if(subscribers_, [&](const auto& other) { return other.get() == &subscriber; });
  }
}

void DatabaseStreams::subscribe(const SubscribeRequest& request, const RpcChannelPtr& channel) {
  const SubscriberPtr previous = find_subscriber(*channel, request.shard_id);
  if (previous && request.continues_parent &&
      std::exchange(previous->unconfirmed_position, std::nullopt) == request.position) {
    return;
  }
  const auto subscriber = std::make_shared<Subscriber>(Subscriber{.shard_id = request.shard_id,
                                                                  .range = request.range,
                                                                  .channel = channel,
                                                                  .position = request.position});
  if (previous) {
    subscriber->writer_limit = previous->writer_limit;
    set_mode(*previous, Mode::kEnded);
  }
  subscribers_.push_back(subscriber);
  catch_up_tasks_.spawn(catch_up(subscriber));
}

void DatabaseStreams::unsubscribe(const RpcChannel& channel, ShardId shard_id, bool is_temporary) {
  if (const SubscriberPtr subscriber = find_subscriber(channel, shard_id)) {
    subscriber->unconfirmed_position.reset();
    set_mode(*subscriber, is_temporary ? Mode::kPaused : Mode::kEnded);
  }
}

void DatabaseStreams::apply_progress(const RpcChannel& channel, const StreamProgress& report) {
  const SubscriberPtr subscriber = find_subscriber(channel, report.shard_id);
  const LogStatus* status = source_.find_status(database_id_);
  if (!subscriber || status == nullptr) return;
  appended_end_.lsn = std::max(appended_end_.lsn, status->commit_position.lsn);
  subscriber->writer_limit.apply_report(report, appended_end_, scheduler_.get_time(),
                                        options_.min_lag_limit_bytes);
}

void DatabaseStreams::remove_channel(const RpcChannel& channel) {
  for (const SubscriberPtr& subscriber : std::vector(subscribers_)) {
    if (subscriber->channel.get() == &channel) set_mode(*subscriber, Mode::kEnded);
  }
  update_live_targets();  // Releases the channel.
}

void DatabaseStreams::end_stream(Subscriber& subscriber, const Error& cause) {
  subscriber.channel->notify(StreamEnd{database_id_, subscriber.shard_id, cause});
  set_mode(subscriber, Mode::kEnded);
}

void DatabaseStreams::finish_stream(Subscriber& subscriber, const ShardMap& map) {
  const bool was_live = subscriber.mode == Mode::kLive;
  set_mode(subscriber, Mode::kEnded);
  const ShardInfo* left = map.find_left_child(subscriber.shard_id);
  if (left == nullptr) return;
  for (const ShardId child_id : {left->id, get_right_child_id(left->id)}) {
    if (find_subscriber(*subscriber.channel, child_id)) continue;
    const SubscriberPtr child = subscribers_.emplace_back(
        std::make_shared<Subscriber>(Subscriber{.shard_id = child_id,
                                                .range = map.find_shard(child_id)->range,
                                                .channel = subscriber.channel,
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
  catch_up_tasks_.spawn(catch_up(subscriber));
}

Task<> DatabaseStreams::catch_up(SubscriberPtr subscriber) {
  // on_commit may be running, in which case live_position_ is not yet the commit position.
  co_await yield_to_io(scheduler_);
  CatchUpCursor cursor;
  while (subscriber->mode == Mode::kCatchingUp) {
    const LogStatus* status = source_.find_status(database_id_);
    if (status == nullptr) {
      co_return end_stream(*subscriber, {ErrorCode::kUnavailable, "the log replica has stopped"});
    }
    const LogPosition commit_position = status->commit_position;
    if (subscriber->position == commit_position) {
      if (live_position_ != commit_position) discard_live_cursor();
      live_position_ = commit_position;
      set_mode(*subscriber, Mode::kLive);
      co_return send_frame(*subscriber->channel, {.database_id = database_id_,
                                                  .from = commit_position,
                                                  .to = commit_position,
                                                  .is_live = true,
                                                  .idle_shard_ids = {subscriber->shard_id}});
    }
    if (is_congested(*subscriber)) {
      co_await subscriber->channel->wait_until_drained();
      continue;
    }
    const Result<StreamFrame> frame = co_await route_next_step(cursor, *subscriber);
    if (subscriber->mode != Mode::kCatchingUp) break;
    if (!frame) co_return end_stream(*subscriber, frame.error());
    send_frame(*subscriber->channel, *frame);
    catch_up_bytes.Increment(static_cast<double>(frame->to.lsn - frame->from.lsn));
    subscriber->position = frame->to;
    if (frame->map && has_ended(*frame->map, subscriber->shard_id)) {
      finish_stream(*subscriber, *frame->map);
    }
  }
}

Future<Result<std::vector<LogEntryPtr>>> DatabaseStreams::start_read(CatchUpCursor& cursor,
                                                                     const LogPosition& from) {
  // Large steps amortize the hand-offs between threads; small ones keep frames short near the end.
  const LogStatus* status = source_.find_status(database_id_);
  const uint64_t lag_bytes = status != nullptr ? status->commit_position.lsn - from.lsn : 0;
  const size_t step_bytes =
      std::clamp(lag_bytes / 64, options_.catch_up_step_bytes, 16 * options_.catch_up_step_bytes);
  return start_task(scheduler_, cursor.read_task,
                    source_.read_entries(database_id_, from.index + 1, step_bytes));
}

bool DatabaseStreams::is_congested(const Subscriber& subscriber) const {
  return subscriber.channel->get_queued_bytes() > options_.max_queued_bytes / 8;
}

// The frames of the earlier holders may have filled the channel, which is drained without the
// mutex.
Task<Semaphore::Permit> DatabaseStreams::wait_for_large_step(const Subscriber& subscriber) {
  while (true) {
    {
      Semaphore::Permit permit = co_await large_step_mutex_.acquire();
      if (subscriber.mode != Mode::kCatchingUp || !is_congested(subscriber)) co_return permit;
    }
    co_await subscriber.channel->wait_until_drained();
  }
}

Task<Result<StreamFrame>> DatabaseStreams::route_next_step(CatchUpCursor& cursor,
                                                           const Subscriber& subscriber) {
  if (!cursor.router) {
    cursor.router = std::make_shared<Router>(stripe_size_pages_);
    cursor.router->set_targets({&subscriber.range, 1});
  }
  const LogPosition from = subscriber.position;
  if (!cursor.next_entries) cursor.next_entries = start_read(cursor, from);
  CO_ASSIGN_OR_RETURN(auto entries, co_await *std::exchange(cursor.next_entries, std::nullopt));
  if (entries.empty() || entries.front()->start_cursor.end_lsn != from.lsn) {
    co_return make_error(ErrorCode::kUnavailable, "position={} of shard_id={} is not in this log",
                         from, subscriber.shard_id);
  }
  const size_t last_entry_bytes = truncate_after_large_entry(entries);
  std::optional<Semaphore::Permit> permit;
  if (last_entry_bytes >= kMinLargeEntryBytes) {
    permit.emplace(co_await wait_for_large_step(subscriber));
    if (subscriber.mode != Mode::kCatchingUp) co_return StreamFrame{};
  }
  // The last step runs on the event loop, so that no commit can come between it and going live.
  const LogStatus* status = source_.find_status(database_id_);
  const bool is_last_step = status != nullptr &&
                            entries.back()->position == status->commit_position &&
                            last_entry_bytes <= LiveCursor::kMaxEntryBytes;
  // Near the end, a read ahead would miss the commits during this step, and so would every next
  // one.
  const LogPosition& to = entries.back()->position;
  if (status != nullptr && !is_last_step &&
      (to.lsn == Lsn{} || status->commit_position.lsn - to.lsn > options_.catch_up_step_bytes)) {
    cursor.next_entries = start_read(cursor, to);
  }
  auto route = [router = cursor.router, entries = std::move(entries),
                shard_id = subscriber.shard_id, range = subscriber.range,
                frame = StreamFrame{.database_id = database_id_, .from = from}] {
    return route_stored_entries(*router, entries, shard_id, range, frame);
  };
  co_return is_last_step ? route() : co_await run_offloaded(scheduler_, std::move(route));
}

void DatabaseStreams::discard_live_cursor() { live_cursor_.reset(); }

void DatabaseStreams::update_live_targets() {
  if (std::exchange(are_live_targets_current_, true)) return;
  live_subscribers_.clear();
  live_ranges_.clear();
  for (const SubscriberPtr& subscriber : subscribers_) {
    if (subscriber->mode != Mode::kLive) continue;
    live_subscribers_.push_back(subscriber);
    // Replicas of one shard share a batch.
    subscriber->target_index =
        std::ranges::find(live_ranges_, subscriber->range) - live_ranges_.begin();
    if (subscriber->target_index == live_ranges_.size()) live_ranges_.push_back(subscriber->range);
  }
  std::ranges::sort(live_subscribers_, {}, [](const SubscriberPtr& entry) {
    return std::pair(entry->channel->get_id(), entry->shard_id);
  });
  // The cursor cannot route the prepared entries again, because it has learned sizes from them.
  if (get_prepared_count() > 0 || live_ranges_.empty()) discard_live_cursor();
  if (live_cursor_) live_cursor_->set_targets(live_ranges_);
}

void DatabaseStreams::prepare_entry(const LogEntryPtr& entry) {
  if (!live_cursor_) {
    live_cursor_ = std::make_unique<LiveCursor>(scheduler_, stripe_size_pages_,
                                                options_.min_parallel_entry_bytes);
    live_cursor_->set_targets(live_ranges_);
  }
  live_cursor_->add_entry(entry);
}

void DatabaseStreams::on_append(const LogEntryPtr& entry) {
  appended_end_.lsn = entry->position.lsn;
  if (const auto* append = std::get_if<AppendEntry>(&entry->body)) {
    appended_end_.byte_count += count_content_bytes(append->content);
  }
  update_live_targets();
  if (!live_subscribers_.empty() &&
      entry->position.index == live_position_.index + get_prepared_count() + 1) {
    prepare_entry(entry);
  }
}

void DatabaseStreams::on_commit(const std::vector<LogEntryPtr>& entries) {
  has_recent_commit_ = true;
  if (entries.empty()) {
    update_live_targets();
    for (const SubscriberPtr& subscriber : live_subscribers_) start_catch_up(subscriber);
  }
  for (const LogEntryPtr& entry : entries) {
    update_live_targets();
    if (live_subscribers_.empty()) return;
    if (entry->position.index != live_position_.index + 1) {
      for (const SubscriberPtr& subscriber : live_subscribers_) start_catch_up(subscriber);
      continue;
    }
    if (get_prepared_count() > 0 && live_cursor_->get_first_position() != entry->position) {
      discard_live_cursor();  // Another leader has replaced the prepared entries.
    }
    if (get_prepared_count() == 0) prepare_entry(entry);
    const Result<std::vector<RoutedBatch>> batches = live_cursor_->take_batches();
    if (!batches) {
      discard_live_cursor();
      if (batches.error().code != ErrorCode::kOverloaded) return end_all_streams(batches.error());
      for (const SubscriberPtr& subscriber : live_subscribers_) start_catch_up(subscriber);
      continue;
    }
    send_live_entry(*entry, *batches);
  }
}

void DatabaseStreams::send_live_entry(const LogEntry& entry,
                                      const std::vector<RoutedBatch>& batches) {
  StreamFrame frame{
      .database_id = database_id_, .from = live_position_, .to = entry.position, .is_live = true};
  if (const auto* map_entry = std::get_if<MapEntry>(&entry.body)) frame.map = map_entry->map;
  live_position_ = entry.position;
  for (size_t index = 0; index < live_subscribers_.size(); ++index) {
    const Subscriber& subscriber = *live_subscribers_[index];
    add_batch(frame, subscriber.shard_id, subscriber.range, batches[subscriber.target_index]);
    if (index + 1 == live_subscribers_.size() ||
        live_subscribers_[index + 1]->channel != subscriber.channel) {
      send_frame(*subscriber.channel, frame);
      frame.batches.clear();
      frame.idle_shard_ids.clear();
    }
  }
  for (const SubscriberPtr& subscriber : live_subscribers_) {
    if (frame.map && has_ended(*frame.map, subscriber->shard_id)) {
      finish_stream(*subscriber, *frame.map);
    } else if (subscriber->channel->get_queued_bytes() > options_.max_queued_bytes) {
      start_catch_up(subscriber);
    }
  }
}

bool DatabaseStreams::should_throttle() {
  const TimePoint now = scheduler_.get_time();
  return std::ranges::any_of(subscribers_, [&](const SubscriberPtr& subscriber) {
    return subscriber->writer_limit.is_exceeded(appended_end_, now);
  });
}

bool DatabaseStreams::release_idle_cursor() {
  if (!std::exchange(has_recent_commit_, false)) discard_live_cursor();
  return live_cursor_ == nullptr;
}

}  // namespace pagestore
