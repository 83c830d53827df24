#include "router/stream_server.h"

namespace pagestore {
namespace {

constexpr Duration kCursorIdleInterval = 30s;
constexpr Duration kMaxDelegateWait = 50ms;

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

StreamServer::StreamServer(Scheduler& scheduler, RpcEndpoint& endpoint, LogSource& source,
                           StreamOptions options)
    : scheduler_(scheduler), handlers_(endpoint), source_(source), options_(options) {
  handlers_.handle_request<SubscribeRequest>(tasks_,
                                             std::bind_front(&StreamServer::subscribe, this));
  handlers_.handle_request<WatchLogsRequest>(tasks_,
                                             std::bind_front(&StreamServer::watch_logs, this));
  handlers_.handle_request<ProbeStreamRequest>(
      tasks_, std::bind_front(&StreamServer::get_commit_index, this));
  handlers_.handle_notification<StreamDemand>(
      [this](const StreamDemand& demand, const RpcChannelPtr& channel) {
        if (DatabaseStreams* streams = find_streams(demand.database_id)) {
          streams->record_demand(channel, demand);
        }
      });
  handlers_.handle_notification<Unsubscribe>(
      [this](const Unsubscribe& request, const RpcChannelPtr& channel) {
        if (!request.is_temporary) {
          source_.remove_progress(request.database_id, channel->get_id(), request.shard_id);
        }
        if (DatabaseStreams* streams = find_streams(request.database_id)) {
          streams->unsubscribe(*channel, request.shard_id);
          if (streams->is_unused()) databases_.erase(request.database_id);
        }
      });
  handlers_.handle_notification<StreamProgress>(
      [this](const StreamProgress& report, const RpcChannelPtr& channel) {
        if (source_.find_status(report.database_id) == nullptr) return;
        attach_channel(report.database_id, channel);
        source_.apply_progress(channel->get_id(), report);
        if (DatabaseStreams* streams = find_streams(report.database_id)) {
          streams->mark_primary(*channel, report.shard_id);
        }
      });
}

DatabaseStreams* StreamServer::find_streams(DatabaseId database_id) {
  const auto iterator = databases_.find(database_id);
  return iterator != databases_.end() ? iterator->second.get() : nullptr;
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
  if (response.is_referred) co_return response;
  channel->allow_parallel_writes();
  attach_channel(request.database_id, channel);
  std::unique_ptr<DatabaseStreams>& streams = databases_[request.database_id];
  if (!streams) {
    streams = std::make_unique<DatabaseStreams>(StreamContext{scheduler_, source_, options_,
                                                              catch_up_limits_, request.database_id,
                                                              request.stripe_size_pages});
  }
  streams->subscribe(request, channel);
  co_return response;
}

void StreamServer::attach_channel(DatabaseId database_id, const RpcChannelPtr& channel) {
  const auto [entry, is_new_channel] = database_ids_by_channel_.try_emplace(channel->get_id());
  entry->second.insert(database_id);
  if (is_new_channel) tasks_.spawn(remove_channel_on_close(channel));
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
  const auto entry = database_ids_by_channel_.extract(channel->get_id());
  for (const DatabaseId database_id : entry.mapped()) {
    source_.remove_progress(database_id, channel->get_id(), std::nullopt);
    if (DatabaseStreams* streams = find_streams(database_id)) streams->remove_channel(*channel);
  }
}

void StreamServer::on_append(DatabaseId database_id, const LogEntryPtr& entry) {
  if (DatabaseStreams* streams = find_streams(database_id)) streams->on_append(entry);
}

void StreamServer::on_unretained_append(DatabaseId database_id, const LogEntry& entry) {
  if (DatabaseStreams* streams = find_streams(database_id)) streams->on_unretained_append(entry);
}

void StreamServer::on_commit(DatabaseId database_id, const std::vector<LogEntryPtr>& entries) {
  watches_.check_tails(database_id);
  DatabaseStreams* streams = find_streams(database_id);
  if (streams == nullptr) return;
  streams->on_commit(entries);
  active_database_ids_.insert(database_id);
  if (release_task_.get_task_count() == 0) release_task_.spawn(release_idle_cursors());
}

bool StreamServer::needs_entries(DatabaseId database_id) {
  return find_streams(database_id) != nullptr;
}

void StreamServer::on_remove(DatabaseId database_id) {
  watches_.remove_database(database_id);
  if (DatabaseStreams* streams = find_streams(database_id)) {
    streams->end_all_streams({ErrorCode::kUnavailable, "the log replica has been removed"});
    databases_.erase(database_id);
  }
}

Task<> StreamServer::release_idle_cursors() {
  while (!active_database_ids_.empty()) {
    co_await sleep_for(scheduler_, kCursorIdleInterval);
    absl::erase_if(active_database_ids_, [this](DatabaseId database_id) {
      DatabaseStreams* streams = find_streams(database_id);
      return streams == nullptr || streams->release_idle_cursor();
    });
  }
}

}  // namespace pagestore
