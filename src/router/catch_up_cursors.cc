#include "router/catch_up_cursors.h"

#include <algorithm>

#include "base/metrics.h"
#include "base/test_hook.h"
#include "log/leader/append_validation.h"
#include "router/live_cursor.h"

namespace pagestore {
namespace {

Counter& routed_bytes =
    get_counter("stream_catch_up_bytes_total", "Log bytes routed by catch-up cursors");
Counter& distinct_bytes = get_counter("stream_catch_up_distinct_bytes_total",
                                      "Log bytes routed by catch-up cursors, without repetitions");

// The catch-up cursors of a worker route such entries one at a time, which bounds their memory.
constexpr size_t kMinLargeEntryBytes = 2 * kMiB;
constexpr Duration kPollInterval = 1ms;
// The subscriber of a channel that stays congested for longer has probably stopped.
constexpr Duration kMaxAwaitedCongestion = 100ms;
// Parts of one step, which are routed concurrently. One thread alone is slower than a disk. The
// batches of a part stay below kMaxCompressedBatchBytes.
constexpr size_t kMaxPartCount = 8;
constexpr size_t kMaxRoutedRangeCount = 16;

// Removes the entries after the first that is large, changes the map, is a finding or has
// last_index, or after about LiveCursor::kMaxEntryBytes of records, which compressed entries can
// exceed.
void truncate_step(std::vector<LogEntryPtr>& entries, uint64_t last_index) {
  size_t total_bytes = 0;
  const auto last = std::ranges::find_if(entries, [&](const LogEntryPtr& entry) {
    const size_t byte_count = count_decoded_wal_bytes(*entry);
    total_bytes += byte_count;
    return byte_count >= kMinLargeEntryBytes || total_bytes >= LiveCursor::kMaxEntryBytes ||
           std::holds_alternative<MapEntry>(entry->body) || entry->has_finding() ||
           entry->position.index >= last_index;
  });
  if (last != entries.end()) entries.erase(last + 1, entries.end());
}

// Returns consecutive parts with equal entry counts, and on average min_part_bytes or more.
std::vector<std::vector<LogEntryPtr>> divide_step(const std::vector<LogEntryPtr>& entries,
                                                  size_t min_part_bytes) {
  size_t byte_count = 0;
  for (const LogEntryPtr& entry : entries) byte_count += count_decoded_wal_bytes(*entry);
  std::vector<std::vector<LogEntryPtr>> parts(
      std::clamp<size_t>(byte_count / min_part_bytes, 1, std::min(kMaxPartCount, entries.size())));
  for (size_t index = 0; index < entries.size(); ++index) {
    parts[index * parts.size() / entries.size()].push_back(entries[index]);
  }
  return parts;
}

// The LSN of a log is 0 until its first WAL or the end of its import, which have no bytes below
// them.
Lsn find_first_lsn(const std::vector<LogEntryPtr>& entries) {
  for (const LogEntryPtr& entry : entries) {
    if (const auto* chunk = entry->find_content<WalChunk>()) return chunk->start_lsn;
  }
  return entries.back()->position.lsn;
}

Result<std::vector<RoutedBatch>> route_entries(Router& router,
                                               const std::vector<LogEntryPtr>& entries,
                                               bool compresses) {
  for (const LogEntryPtr& entry : entries) RETURN_IF_ERROR(router.add_entry(*entry));
  std::vector<RoutedBatch> batches = router.take_batches();
  if (compresses) compress_batches(batches);
  return batches;
}

}  // namespace

void CatchUpCursors::Cursor::remove_ended_subscribers() {
  std::erase_if(subscribers, [](const SubscriberPtr& subscriber) {
    return subscriber->mode == Subscriber::Mode::kEnded;
  });
}

bool CatchUpCursors::Cursor::has_primary() const {
  return !std::ranges::all_of(subscribers, &Subscriber::is_secondary);
}

CatchUpCursors::CatchUpCursors(StreamContext& context, CatchUpObserver& observer)
    : context_(context),
      observer_(observer),
      keeps_stale_targets_(is_test_hook_active("defect.router.keep_stale_targets")) {}

void CatchUpCursors::add_subscriber(SubscriberPtr subscriber) {
  const auto cursor = std::ranges::find_if(cursors_, [&](const Cursor& other) {
    return other.can_merge() && other.position == subscriber->position;
  });
  if (cursor != cursors_.end()) return cursor->subscribers.push_back(std::move(subscriber));
  start_cursor({std::move(subscriber)});
}

CatchUpCursors::Cursor& CatchUpCursors::start_cursor(std::vector<SubscriberPtr> subscribers) {
  const auto cursor = cursors_.emplace(cursors_.end());
  cursor->position = subscribers.front()->position;
  cursor->subscribers = std::move(subscribers);
  tasks_.spawn(run_cursor(cursor));
  return *cursor;
}

Task<> CatchUpCursors::run_cursor(CursorIterator cursor) {
  // on_commit may be running, in which case the live position is not yet the commit position.
  co_await yield_to_io(context_.scheduler);
  cursor->congestion_time.reset();
  for (cursor->remove_ended_subscribers(); !cursor->subscribers.empty();
       cursor->remove_ended_subscribers()) {
    const Status status = co_await advance_cursor(*cursor);
    if (status) continue;
    cursor->remove_ended_subscribers();
    for (const SubscriberPtr& subscriber : cursor->subscribers) {
      observer_.end_stream(*subscriber, status.error());
    }
  }
  cursors_.erase(cursor);
}

Task<Status> CatchUpCursors::advance_cursor(Cursor& cursor) {
  if (cursor.position == context_.log.get_commit_position()) {
    for (const SubscriberPtr& subscriber : std::exchange(cursor.subscribers, {})) {
      observer_.make_live(*subscriber);
    }
    co_return {};
  }
  const SideChannelPtr channel = cursor.subscribers.front()->channel;
  const bool has_congestion =
      std::ranges::any_of(cursor.subscribers, std::bind_front(&CatchUpCursors::is_congested, this));
  if (has_congestion && std::ranges::count(cursor.subscribers, channel, &Subscriber::channel) ==
                            std::ssize(cursor.subscribers)) {
    co_await wait_until_drained(cursor);
    co_return {};
  }
  const TimePoint start_time = context_.scheduler.get_time();
  if (cursor.wait_budget > 0s && (has_congestion || has_cursor_to_await(cursor))) {
    co_await sleep_for(context_.scheduler, kPollInterval);
    cursor.wait_budget -= context_.scheduler.get_time() - start_time;
    co_return {};
  }
  if (has_congestion) {
    detach_congested_channel(cursor);
    co_return {};
  }
  if (!cursor.next_step) co_await start_read_in_turn(cursor);
  if (!cursor.next_step) co_return {};
  absorb_equal_cursors(cursor);
  cursor.is_routing = true;
  const Status status = co_await route_step(cursor);
  cursor.is_routing = false;
  if (cursor.wait_budget > 0s) cursor.wait_budget += context_.scheduler.get_time() - start_time;
  co_return status;
}

Task<> CatchUpCursors::wait_until_drained(Cursor& cursor) {
  cursor.congestion_time = context_.scheduler.get_time();
  co_await cursor.subscribers.front()->channel->wait_until_drained();
  cursor.congestion_time.reset();
}

void CatchUpCursors::absorb_equal_cursors(Cursor& cursor) {
  if (!cursor.can_merge()) return;
  for (Cursor& other : cursors_) {
    if (&other == &cursor || !other.can_merge() || other.position != cursor.position) continue;
    std::ranges::move(std::exchange(other.subscribers, {}), std::back_inserter(cursor.subscribers));
  }
}

bool CatchUpCursors::has_cursor_to_await(const Cursor& cursor) const {
  const Lsn commit_lsn = context_.log.get_commit_position().lsn;
  const uint64_t lag_bytes = commit_lsn - cursor.position.lsn;
  if (!cursor.can_merge() || lag_bytes <= context_.options.catch_up_step_bytes) return false;
  const TimePoint now = context_.scheduler.get_time();
  const bool has_primary = cursor.has_primary();
  return std::ranges::any_of(cursors_, [&](const Cursor& other) {
    return other.position.index < cursor.position.index && !other.is_exclusive() &&
           !other.subscribers.empty() && (!has_primary || other.has_primary()) &&
           now - other.congestion_time.value_or(now) < kMaxAwaitedCongestion &&
           commit_lsn - other.position.lsn < kMaxLagRatio * lag_bytes;
  });
}

uint64_t CatchUpCursors::find_merge_index(const Cursor& cursor) const {
  uint64_t merge_index = std::numeric_limits<uint64_t>::max();
  for (const Cursor& other : cursors_) {
    if (other.can_merge() && other.position.index > cursor.position.index) {
      merge_index = std::min(merge_index, other.position.index);
    }
  }
  return merge_index;
}

bool CatchUpCursors::is_congested(const SubscriberPtr& subscriber) const {
  return subscriber->channel->get_queued_bytes() > context_.options.max_queued_bytes / 8;
}

void CatchUpCursors::detach_congested_channel(Cursor& cursor) {
  const SideChannelPtr channel =
      (*std::ranges::find_if(cursor.subscribers,
                             std::bind_front(&CatchUpCursors::is_congested, this)))
          ->channel;
  std::vector<SubscriberPtr> detached;
  for (SubscriberPtr& subscriber : std::exchange(cursor.subscribers, {})) {
    (subscriber->channel == channel ? detached : cursor.subscribers)
        .push_back(std::move(subscriber));
  }
  // congestion_time keeps cursor from absorbing them again.
  start_cursor(std::move(detached)).congestion_time = context_.scheduler.get_time();
}

void CatchUpCursors::make_exclusive(Cursor& cursor, uint64_t end_index) {
  cursor.exclusive_end_index = end_index;
  cursor.next_step.reset();
  for (; cursor.subscribers.size() > 1; cursor.subscribers.pop_back()) {
    start_cursor({cursor.subscribers.back()}).exclusive_end_index = end_index;
  }
}

// A step has a fixed cost in hand-offs between threads. With a fraction of the lag in each, a
// cursor would settle at the lag whose step takes as long as the log needs to grow by it. The
// factor leaves room for the commits during the read.
size_t CatchUpCursors::choose_step_bytes(const LogPosition& from) const {
  const uint64_t lag_bytes = context_.log.get_commit_position().lsn - from.lsn;
  const size_t min_bytes = context_.options.catch_up_step_bytes;
  return std::clamp(2 * lag_bytes, min_bytes, 16 * min_bytes);
}

Task<LogReadEstimate> CatchUpCursors::estimate_step(const LogPosition& from) {
  return context_.log.estimate_read(from.index + 1, choose_step_bytes(from));
}

void CatchUpCursors::start_read(Cursor& cursor, const LogPosition& from,
                                ByteSemaphore::Permit permit) {
  auto read = context_.log.read_entries(from.index + 1, choose_step_bytes(from));
  cursor.next_step.emplace(
      Step{start_task(context_.scheduler, cursor.read_task, std::move(read)), std::move(permit)});
}

Task<> CatchUpCursors::start_read_in_turn(Cursor& cursor) {
  const auto [read_class, byte_count] = co_await estimate_step(cursor.position);
  const auto grant = context_.limits.get_step_bytes(read_class).acquire_bytes(byte_count);
  const bool has_waited = !grant.is_ready();
  ByteSemaphore::Permit permit = co_await grant;
  // An entry that has left the journal meanwhile could hold this permit throughout an outage of the
  // object store.
  if (has_waited && read_class != LogReadClass::kArchived &&
      (co_await estimate_step(cursor.position)).read_class == LogReadClass::kArchived) {
    co_return;
  }
  // A cursor behind this one may have started, and the earlier holders may have filled a channel.
  if (cursor.wait_budget > 0s && has_cursor_to_await(cursor)) co_return;
  cursor.remove_ended_subscribers();
  if (!cursor.subscribers.empty() &&
      std::ranges::none_of(cursor.subscribers,
                           std::bind_front(&CatchUpCursors::is_congested, this))) {
    start_read(cursor, cursor.position, std::move(permit));
  }
}

Task<Result<std::vector<LogEntryPtr>>> CatchUpCursors::read_step_entries(const Cursor& cursor,
                                                                         const Step& step) {
  CO_ASSIGN_OR_RETURN(auto entries, co_await step.entries);
  if (entries.empty() || entries.front()->start_cursor.end_lsn != cursor.position.lsn) {
    co_return make_error(ErrorCode::kUnavailable, "position={} is not in this log",
                         cursor.position);
  }
  truncate_step(entries, find_merge_index(cursor));
  co_return entries;
}

// Returns without progress if the step has to be repeated with other subscribers, or later.
Task<Status> CatchUpCursors::route_step(Cursor& cursor) {
  const Step step = std::move(*cursor.next_step);
  cursor.next_step.reset();
  CO_ASSIGN_OR_RETURN(auto entries, co_await read_step_entries(cursor, step));
  const LogEntryPtr& last_entry = entries.back();
  const LogPosition& to = last_entry->position;
  const size_t last_entry_bytes = count_decoded_wal_bytes(*last_entry);
  // Near the end, a read ahead would miss the commits during this step, and so would every next
  // one.
  std::optional<LogReadEstimate> next_estimate;
  if (const LogPosition end = context_.log.get_commit_position();
      to != end && (to.lsn == Lsn{} || end.lsn - to.lsn > context_.options.get_retained_bytes())) {
    next_estimate = co_await estimate_step(to);
  }
  if (last_entry_bytes > LiveCursor::kMaxEntryBytes) make_exclusive(cursor, to.index);
  std::optional<Semaphore::Permit> permit;
  if (last_entry_bytes >= kMinLargeEntryBytes) {
    std::optional<Semaphore::Permit> granted = co_await wait_for_large_step(cursor);
    if (!granted) co_return {};
    permit.emplace(std::move(*granted));
  }
  cursor.remove_ended_subscribers();
  if (cursor.subscribers.empty()) co_return {};

  // The last step runs on the event loop, so that no commit can come between it and going live. A
  // long one does so only if commits have already overtaken such a step on the thread pool.
  const bool reaches_end = to == context_.log.get_commit_position();
  const bool is_short = entries.size() == 1 ||
                        context_.log.is_retained(cursor.position.index + 1) ||
                        to.lsn - cursor.position.lsn <= context_.options.catch_up_step_bytes;
  const bool is_last_step = reaches_end && (is_short || cursor.has_reached_end) &&
                            last_entry_bytes <= LiveCursor::kMaxEntryBytes;
  cursor.has_reached_end = reaches_end;
  if (next_estimate) {
    const auto [read_class, byte_count] = *next_estimate;
    // The cursor keeps this permit while it waits for a congested channel.
    if (auto spare =
            context_.limits.get_step_bytes(read_class).try_acquire_spare_bytes(byte_count)) {
      start_read(cursor, to, std::move(*spare));
    }
  }
  const SubscriberGroup group(cursor.subscribers);
  std::vector<std::pair<LogEntryPtr, Future<Result<std::vector<RoutedBatch>>>>> parts;
  for (const std::vector<LogEntryPtr>& part :
       divide_step(entries, context_.options.catch_up_step_bytes)) {
    // A router cannot skip entries, so only the first part continues with the previous one.
    if (!parts.empty()) cursor.router = nullptr;
    parts.emplace_back(part.back(), start_routing(cursor, group, part, is_last_step));
  }
  const Lsn first_lsn = find_first_lsn(entries);
  for (auto& [part_end, routing] : parts) {
    const Result<std::vector<RoutedBatch>> batches = co_await routing;
    if (batches) {
      count_routed_range(std::clamp(first_lsn, cursor.position.lsn, part_end->position.lsn),
                         part_end->position.lsn);
      // The children of a sealed subscriber join this cursor.
      cursor.is_routing = part_end != last_entry;
      finish_part(cursor, group, *part_end, *batches);
      continue;
    }
    cursor.router = nullptr;
    if (batches.error().code != ErrorCode::kOverloaded || group.get_ranges().size() == 1) {
      co_return Failure(batches.error());
    }
    make_exclusive(cursor, to.index);
    break;
  }
  co_return {};
}

// The frames of the earlier holders may have filled the channel of an exclusive cursor, which is
// drained without the mutex. Returns nothing if that takes long, since other cursors can be waiting
// for the memory of the step.
Task<std::optional<Semaphore::Permit>> CatchUpCursors::wait_for_large_step(Cursor& cursor) {
  std::optional<TimePoint> deadline;
  while (true) {
    {
      Semaphore::Permit permit = co_await context_.limits.large_step_mutex.acquire();
      cursor.remove_ended_subscribers();
      if (cursor.subscribers.size() != 1 || !is_congested(cursor.subscribers.front())) {
        co_return permit;
      }
    }
    const TimePoint now = context_.scheduler.get_time();
    if (!deadline) deadline = now + kMaxAwaitedCongestion;
    if (now >= *deadline) co_return std::nullopt;
    co_await sleep_for(context_.scheduler, kPollInterval);
  }
}

Future<Result<std::vector<RoutedBatch>>> CatchUpCursors::start_routing(
    Cursor& cursor, const SubscriberGroup& group, std::vector<LogEntryPtr> entries,
    bool runs_inline) const {
  if (!cursor.router) {
    cursor.router = std::make_shared<Router>(context_.stripe_size_pages);
    cursor.router_ranges.clear();
  }
  if (cursor.router_ranges != group.get_ranges()) {
    std::vector<HashRange> targets = group.get_ranges();
    if (is_defect_enabled(keeps_stale_targets_) && !cursor.router_ranges.empty()) {
      std::ranges::replace_if(
          targets,
          [&](HashRange range) { return !std::ranges::count(cursor.router_ranges, range); },
          HashRange{0, 0});
    }
    cursor.router->set_targets(targets);
    cursor.router_ranges = group.get_ranges();
  }
  auto route = [router = cursor.router, entries = std::move(entries),
                compresses = context_.log.is_link_limited()] {
    return route_entries(*router, entries, compresses);
  };
  return runs_inline ? make_ready_future(route())
                     : run_offloaded(context_.scheduler, std::move(route));
}

void CatchUpCursors::finish_part(Cursor& cursor, const SubscriberGroup& group,
                                 const LogEntry& last_entry,
                                 const std::vector<RoutedBatch>& batches) {
  StreamFrame frame{.database_id = context_.database_id,
                    .from = cursor.position,
                    .to = last_entry.position,
                    .delegation = context_.log.get_delegation()};
  add_control_entry(last_entry, frame);
  group.send_frames(frame, batches);
  cursor.position = frame.to;
  for (const SubscriberPtr& subscriber : group.get_subscribers()) {
    if (subscriber->mode == Subscriber::Mode::kEnded) continue;
    subscriber->position = frame.to;
    if (frame.map && subscriber->is_ended_by(*frame.map)) {
      observer_.finish_stream(*subscriber, *frame.map);
    }
  }
}

void CatchUpCursors::count_routed_range(Lsn from, Lsn to) {
  routed_bytes.Increment(static_cast<double>(to - from));
  uint64_t known_bytes = 0;
  for (auto range = routed_ranges_.lower_bound(from);
       range != routed_ranges_.end() && range->second <= to; range = routed_ranges_.erase(range)) {
    known_bytes += range->first - range->second;
    from = std::min(from, range->second);
    to = std::max(to, range->first);
  }
  distinct_bytes.Increment(static_cast<double>(to - from - known_bytes));
  routed_ranges_.emplace(to, from);
  if (routed_ranges_.size() > kMaxRoutedRangeCount) routed_ranges_.erase(routed_ranges_.begin());
}

}  // namespace pagestore
