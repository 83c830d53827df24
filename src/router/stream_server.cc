#include "router/stream_server.h"

#include "base/metrics.h"

namespace pagestore {
namespace {

constexpr Duration kMaxDelegateWait = 50ms;
constexpr size_t kUpdateOverheadBytes = 256;

Counter& stream_overruns = get_counter(
    "router_stream_overruns_total",
    "Times that a log's streams started a catch-up because the stream loop was behind.");

// On the commit loop's own thread, routing would delay the commits.
StreamOptions adapt_options(StreamOptions options, bool shares_thread) {
  constexpr size_t kMinParallelEntryBytes = 16 * kKiB;  // A smaller one does not repay the wakeup.
  if (shares_thread) options.min_parallel_entry_bytes = kMinParallelEntryBytes;
  return options;
}

Status check_subscription(const SubscribeRequest& request, const LogStatus* status) {
  const ShardInfo* shard = status != nullptr ? status->map.find_shard(request.shard_id) : nullptr;
  if (shard == nullptr || request.position.index > status->commit_position.index) {
    return make_error(ErrorCode::kUnavailable,
                      "this log replica of database_id={} has not committed shard_id={} and "
                      "position={}",
                      request.database_id, request.shard_id, request.position);
  }
  if (shard->range != request.range || status->map.stripe_size_pages != request.stripe_size_pages) {
    return make_error(ErrorCode::kInvalidArgument,
                      "shard_id={} has range={} and stripe_size_pages={}, not range={} and "
                      "stripe_size_pages={}",
                      shard->id, shard->range, status->map.stripe_size_pages, request.range,
                      request.stripe_size_pages);
  }
  return {};
}

}  // namespace

StreamServer::StreamServer(Scheduler& scheduler, SideLoop& stream_loop, RpcEndpoint& endpoint,
                           LogSource& source, StreamOptions options)
    : scheduler_(scheduler),
      stream_loop_(stream_loop),
      handlers_(endpoint),
      source_(source),
      options_(adapt_options(options, &stream_loop.get_side_scheduler() == &scheduler)),
      table_(stream_loop, source, options_, [this](DatabaseId database_id, uint64_t number) {
        stream_loop_.post_to_owner(
            [this, database_id, number] { forget_database(database_id, number); });
      }) {
  handlers_.handle_request<SubscribeRequest>(tasks_,
                                             std::bind_front(&StreamServer::subscribe, this));
  handlers_.handle_request<WatchLogsRequest>(tasks_,
                                             std::bind_front(&StreamServer::watch_logs, this));
  handlers_.handle_request<ProbeStreamRequest>(
      tasks_, std::bind_front(&StreamServer::get_commit_index, this));
  handlers_.handle_notification<StreamDemand>(
      [this](const StreamDemand& demand, const RpcChannelPtr& channel) {
        post_update(demand.database_id, [id = channel->get_id(), demand](DatabaseStreams& streams) {
          streams.record_demand(id, demand);
        });
      });
  handlers_.handle_notification<Unsubscribe>(std::bind_front(&StreamServer::unsubscribe, this));
  handlers_.handle_notification<SharedStreamState>(
      std::bind_front(&StreamServer::set_shared_state, this));
  handlers_.handle_notification<StreamProgress>(
      std::bind_front(&StreamServer::apply_progress, this));
}

template <typename Update>
void StreamServer::post_update(DatabaseId database_id, Update update, size_t entry_bytes) {
  if (!subscription_numbers_.contains(database_id)) return;
  const size_t byte_count = kUpdateOverheadBytes + entry_bytes;
  backlog_bytes_ += byte_count;
  stream_loop_.post_to_side([this, database_id, update = std::move(update), byte_count] {
    table_.update_streams(database_id, update);
    backlog_bytes_ -= byte_count;
  });
}

bool StreamServer::accept_event(DatabaseId database_id) {
  if (!subscription_numbers_.contains(database_id) || skipped_database_ids_.contains(database_id)) {
    return false;
  }
  if (backlog_bytes_ <= options_.max_queued_bytes) return true;
  if (skipped_database_ids_.empty()) {
    stream_loop_.post_to_side(
        [this] { stream_loop_.post_to_owner([this] { resume_skipped_databases(); }); });
  }
  stream_overruns.Increment();
  skipped_database_ids_.insert(database_id);
  return false;
}

void StreamServer::resume_skipped_databases() {
  for (const DatabaseId id : std::exchange(skipped_database_ids_, {})) post_commit(id, {});
}

void StreamServer::forget_database(DatabaseId database_id, uint64_t subscription_number) {
  const auto entry = subscription_numbers_.find(database_id);
  if (entry != subscription_numbers_.end() && entry->second == subscription_number) {
    subscription_numbers_.erase(entry);
  }
}

LogHead StreamServer::get_head(DatabaseId database_id) const {
  const LogStatus* status = source_.find_status(database_id);
  return {status != nullptr ? status->commit_position : LogPosition{},
          source_.get_delegation(database_id)};
}

// A shard that moves from the leader to a delegate can be ahead of the delegate.
Task<> StreamServer::wait_for_delegated_commit(DatabaseId database_id, uint64_t index) {
  if (!source_.get_delegation(database_id).has_delegate()) co_return;
  const TimePoint deadline = scheduler_.get_time() + kMaxDelegateWait;
  while (scheduler_.get_time() < deadline) {
    const LogStatus* status = source_.find_status(database_id);
    if (status == nullptr || status->commit_position.index >= index) break;
    co_await sleep_for(scheduler_, 1ms);
  }
}

Task<Result<SubscribeRequest::Response>> StreamServer::subscribe(SubscribeRequest request,
                                                                 RpcChannelPtr channel) {
  co_await wait_for_delegated_commit(request.database_id, request.position.index);
  const LogStatus* status = source_.find_status(request.database_id);
  CO_RETURN_IF_ERROR(check_subscription(request, status));
  SubscribeRequest::Response response{.map = status->map};
  const ShardInfo& shard = *response.map.find_shard(request.shard_id);
  if (shard.state == ShardState::kAborted || request.position.lsn >= shard.end_lsn) {
    co_return response;
  }
  response.is_referred =
      request.accepts_referral &&
      status->commit_position.lsn > request.position.lsn + options_.max_leader_catch_up_bytes;
  if (response.is_referred || channel->is_closed()) co_return response;
  const DatabaseId database_id = request.database_id;
  attach_channel(channel).insert(database_id);
  channels_.move_channel(*channel);
  if (skipped_database_ids_.erase(database_id) != 0) post_commit(database_id, {});
  const uint64_t number = subscription_numbers_[database_id] = ++last_subscription_number_;
  // The response is posted in the same callback, and so precedes the first frame.
  stream_loop_.post_to_side(
      [this, request, id = channel->get_id(), head = get_head(database_id), number] {
        table_.subscribe(request, channels_.find_side_channel(id), head, number);
      });
  co_return response;
}

void StreamServer::unsubscribe(const Unsubscribe& request, const RpcChannelPtr& channel) {
  const uint64_t id = channel->get_id();
  if (!request.is_temporary) source_.remove_progress(request.database_id, id, request.shard_id);
  post_update(request.database_id, [id, shard_id = request.shard_id](DatabaseStreams& streams) {
    streams.unsubscribe(id, shard_id);
  });
}

void StreamServer::apply_progress(const StreamProgress& report, const RpcChannelPtr& channel) {
  if (source_.find_status(report.database_id) == nullptr) return;
  const uint64_t id = channel->get_id();
  attach_channel(channel).insert(report.database_id);
  source_.apply_progress(id, report);
  post_update(report.database_id, [id, shard_id = report.shard_id](DatabaseStreams& streams) {
    streams.mark_primary(id, shard_id);
  });
}

void StreamServer::set_shared_state(const SharedStreamState& state, const RpcChannelPtr& channel) {
  attach_channel(channel);
  channels_.move_channel(*channel);
  stream_loop_.post_to_side([this, state, id = channel->get_id()] {
    table_.get_senders().set_shared_state(channels_.find_side_channel(id), state.token,
                                          state.is_enabled);
  });
}

absl::btree_set<DatabaseId>& StreamServer::attach_channel(const RpcChannelPtr& channel) {
  CHECK(!channel->is_closed(), "channel_id={}", channel->get_id());
  const auto [entry, is_new_channel] = database_ids_by_channel_.try_emplace(channel->get_id());
  if (is_new_channel) tasks_.spawn(remove_channel_on_close(channel));
  return entry->second;
}

Task<Result<uint64_t>> StreamServer::get_commit_index(ProbeStreamRequest request,
                                                      RpcChannelPtr /*channel*/) {
  const LogStatus* status = source_.find_status(request.database_id);
  co_return status != nullptr ? status->commit_position.index : 0;
}

Task<Result<WatchLogsRequest::Response>> StreamServer::watch_logs(WatchLogsRequest request,
                                                                  RpcChannelPtr channel) {
  WatchLogsRequest::Response lengths;
  for (const WatchLogsRequest::Item& item : request.items) {
    lengths.push_back(watches_.add_watch(item, channel));
  }
  co_return lengths;
}

Task<> StreamServer::remove_channel_on_close(RpcChannelPtr channel) {
  co_await channel->wait_until_closed();
  const uint64_t id = channel->get_id();
  const auto entry = database_ids_by_channel_.extract(id);
  for (const DatabaseId database_id : entry.mapped()) {
    source_.remove_progress(database_id, id, std::nullopt);
    post_update(database_id, [id](DatabaseStreams& streams) { streams.remove_channel(id); });
  }
  stream_loop_.post_to_side([this, id] { table_.get_senders().remove_channel(id); });
}

void StreamServer::on_append(DatabaseId database_id, const LogEntryPtr& entry) {
  if (!accept_event(database_id)) return;
  post_update(
      database_id, [entry](DatabaseStreams& streams) { streams.on_append(entry); },
      count_entry_bytes(*entry));
}

void StreamServer::on_unretained_append(DatabaseId database_id, const LogEntry& entry) {
  if (!accept_event(database_id)) return;
  post_update(database_id, [index = entry.position.index](DatabaseStreams& streams) {
    streams.drop_uncommitted_entries(index);
  });
}

void StreamServer::on_commit(DatabaseId database_id, const std::vector<LogEntryPtr>& entries) {
  watches_.check_tails(database_id);
  if (accept_event(database_id)) post_commit(database_id, entries);
}

void StreamServer::post_commit(DatabaseId database_id, std::vector<LogEntryPtr> entries) {
  size_t byte_count = 0;
  for (const LogEntryPtr& entry : entries) byte_count += count_entry_bytes(*entry);
  post_update(
      database_id,
      [head = get_head(database_id), entries = std::move(entries)](DatabaseStreams& streams) {
        streams.on_commit(head, entries);
      },
      byte_count);
}

bool StreamServer::needs_entries(DatabaseId database_id) {
  return subscription_numbers_.contains(database_id) &&
         !skipped_database_ids_.contains(database_id);
}

void StreamServer::on_remove(DatabaseId database_id) {
  watches_.remove_database(database_id);
  post_update(database_id, [](DatabaseStreams& streams) {
    streams.end_all_streams({ErrorCode::kUnavailable, "the log replica has been removed"});
  });
  subscription_numbers_.erase(database_id);
  skipped_database_ids_.erase(database_id);
}

}  // namespace pagestore
