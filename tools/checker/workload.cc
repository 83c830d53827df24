#include "tools/checker/workload.h"

#include <spdlog/spdlog.h>

#include "protocol/admin_messages.h"
#include "protocol/merge_messages.h"

namespace pagestore::checker {

namespace {

constexpr size_t kMaxPendingAppendCount = 8;
constexpr size_t kRecentKeyCount = 8;
constexpr Duration kWriterPollInterval = 50ms;
constexpr Duration kAdministrationTimeout = 10s;

template <typename T>
Task<> discard_result(Task<T> task) {
  std::ignore = co_await task;
}

ImportChunk make_base_backup(const generator::Compute& compute) {
  ImportChunk backup{.lsn = compute.get_cursor().end_lsn};
  for (const ForkId& fork_id : compute.list_forks()) {
    const BlockNumber block_count = *compute.get_fork_size(fork_id);
    backup.sizes.push_back({fork_id, block_count});
    for (BlockNumber block = 0; block < block_count; ++block) {
      const PageKey key = make_page_key(fork_id, block);
      const Page page = compute.get_page(key);
      if (page != Page{}) backup.runs.push_back({key, Buffer::copy_from(page)});
    }
  }
  return backup;
}

}  // namespace

Workload::Workload(const std::vector<Runtime*>& runtimes, WorkloadOptions options)
    : options_(std::move(options)),
      runtime_(*runtimes.front()),
      random_(options_.compute.seed, 1000) {
  history_.guaranteed_retention =
      options_.database.retention_seconds * 1s - options_.max_clock_skew;
  history_.max_read_duration = options_.max_read_duration;
  history_.availability_limit = options_.availability_limit;
  for (Runtime* runtime : runtimes) {
    clients_.push_back(std::make_unique<RecordingClient>(*runtime, options_.client, history_));
  }
}

Task<Status> Workload::create_database() {
  CO_RETURN_IF_ERROR(co_await clients_.front()->create_database(options_.database));
  for (size_t index = 1; index < clients_.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await clients_[index]->open_database(options_.database.name));
  }
  co_return options_.base_backup_log_bytes == 0 ? Status() : co_await import_base_backup();
}

Task<Status> Workload::import_base_backup() {
  last_session_ = std::make_shared<Session>();
  last_session_->branch = std::make_unique<WalBranch>(options_.compute);
  const generator::Compute& compute = last_session_->branch->get_compute();
  for (size_t byte_count = 0; byte_count < options_.base_backup_log_bytes;) {
    byte_count +=
        last_session_->branch->generate_append(options_.max_append_bytes).chunk.bytes.size();
  }
  history_.base_backup = make_base_backup(compute);
  history_.base_cursor = compute.get_cursor();
  CO_ASSIGN_OR_RETURN(const auto writer, co_await choose_client().get_database().open_writer());
  const ImportChunk& backup = history_.base_backup;
  std::ignore = writer->append(ImportChunk{backup.lsn, backup.sizes});
  for (const ImportChunk::PageRun& run : backup.runs) {
    std::ignore = writer->append(ImportChunk{backup.lsn, {}, {run}});
  }
  CO_ASSIGN_OR_RETURN(history_.acknowledged_lsn,
                      co_await writer->append(ImportEnd{compute.get_cursor()}));
  acknowledged_lsns_.push_back(backup.lsn);
  co_return Status();
}

void Workload::start_load() {
  const Duration read_interval = options_.read_interval;
  history_.final_map.reset();
  tasks_.spawn(run_writers());
  tasks_.spawn(repeat_action(&Workload::read_through_client, read_interval,
                             options_.max_concurrent_read_count));
  tasks_.spawn(repeat_action(&Workload::read_directly, 4 * read_interval,
                             options_.max_concurrent_read_count));
  tasks_.spawn(repeat_action(&Workload::read_log_replica, 50 * read_interval, 1));
  tasks_.spawn(repeat_action(&Workload::split_shard, options_.split_interval, 2));
  tasks_.spawn(repeat_action(&Workload::merge_shards, options_.merge_interval, 2));
  tasks_.spawn(repeat_action(&Workload::read_around_cutover, 8 * read_interval,
                             options_.max_concurrent_read_count));
  tasks_.spawn(repeat_action(&Workload::migrate_shard, options_.migration_interval, 2));
  tasks_.spawn(repeat_action(&Workload::flush_shard, options_.flush_interval, 2));
  tasks_.spawn(repeat_action(&Workload::lease_lsn, options_.lease_interval, 2));
}

void Workload::stop_load() {
  tasks_.cancel_all();
  for (CallEvent& call : history_.calls) {
    if (!call.duration) call.duration = runtime_.get_time() - call.start_time;
  }
  if (last_session_ != nullptr) last_session_->writer.reset();
}

Task<> Workload::repeat_action(Action action, Duration mean_interval, size_t max_concurrency) {
  TaskGroup actions;
  while (mean_interval != 0s) {
    co_await sleep_randomly(mean_interval);
    if (actions.get_task_count() < max_concurrency) actions.spawn((this->*action)(choose_client()));
  }
}

// A quarter of the intervals are zero, which gives bursts.
Task<> Workload::sleep_randomly(Duration mean_interval) {
  const double factor = random_.draw_below(4) == 0 ? 0 : random_.draw_fraction() * 8 / 3;
  return sleep_for(runtime_, Duration(static_cast<int64_t>(mean_interval.count() * factor)));
}

RecordingClient& Workload::choose_client() {
  return *clients_[random_.draw_below(clients_.size())];
}

Task<> Workload::run_writers() {
  while (true) {
    const Result<SessionPtr> session = co_await open_session(choose_client());
    if (session) tasks_.spawn(run_session(*session));
    const double takeover_probability =
        options_.takeover_interval == 0s ? 0
                                         : 1.0 * kWriterPollInterval / options_.takeover_interval;
    do {
      co_await sleep_for(runtime_, kWriterPollInterval);
    } while (session && !(*session)->has_failed && random_.draw_fraction() >= takeover_probability);
  }
}

Task<Result<Workload::SessionPtr>> Workload::open_session(RecordingClient& client) {
  const auto session = std::make_shared<Session>();
  const size_t call_index = history_.start_call("open_writer", runtime_.get_time());
  auto writer = co_await client.get_database().open_writer();
  history_.finish_call(call_index, runtime_.get_time(), writer);
  CO_ASSIGN_OR_RETURN(session->writer, std::move(writer));
  const postgres::WalCursor& cursor = session->writer->get_initial_cursor();
  spdlog::debug("writer {} of {} is open: lsn={}", history_.sessions.size(), options_.database.name,
                cursor.end_lsn);
  session->index = history_.sessions.size();
  history_.sessions.push_back({cursor});
  session->branch = last_session_ == nullptr ? WalBranch(options_.compute).create_branch(cursor)
                                             : last_session_->branch->create_branch(cursor);
  if (session->branch == nullptr) {
    co_return make_error(ErrorCode::kCorruption, "no append ends at lsn={}", cursor.end_lsn);
  }
  last_session_ = session;
  co_return session;
}

Task<> Workload::run_session(SessionPtr session) {
  TaskGroup appends;
  while (!session->has_failed || appends.get_task_count() != 0) {
    if (!session->has_failed && appends.get_task_count() < kMaxPendingAppendCount) {
      appends.spawn(discard_result(append_once(*session)));
    }
    co_await sleep_randomly(options_.append_interval);
  }
}

Task<Status> Workload::append_once(Session& session) {
  const size_t max_bytes = options_.max_append_bytes >> random_.draw_below(4);
  const generator::Append append =
      session.branch->generate_append(random_.draw_between(1, max_bytes));
  for (const std::vector<generator::Probe>& probes : append.probes.by_kind) {
    for (const generator::Probe& probe : probes) probed_keys_.push_back(probe.key);
  }
  last_sent_lsn_ = append.end_lsn;
  const size_t append_index = history_.sessions[session.index].appends.size();
  history_.sessions[session.index].appends.push_back(
      {append.chunk, session.branch->get_compute().get_cursor(), runtime_.get_time()});

  const size_t call_index = history_.start_call("append", runtime_.get_time());
  const Result<Lsn> lsn = co_await session.writer->append(append.chunk);
  history_.finish_call(call_index, runtime_.get_time(), lsn);
  spdlog::debug("append of writer {} of {} up to lsn={}: {}", session.index, options_.database.name,
                append.end_lsn, lsn ? "acknowledged" : to_string(lsn.error()));
  session.has_failed |= !lsn;
  AppendEvent& event = history_.sessions[session.index].appends[append_index];
  if (!lsn) {
    event.error_code = lsn.error().code;
    co_return Failure(lsn.error());
  }
  event.acknowledged_lsn = *lsn;
  acknowledged_lsns_.push_back(append.end_lsn);
  history_.acknowledged_lsn = std::max(history_.acknowledged_lsn, *lsn);
  co_return Status();
}

// Some LSN has been acknowledged.
Lsn Workload::choose_lsn(RecordingClient& client) {
  const std::vector<ShardInfo>& shards = client.get_database().get_route().map.shards;
  const Lsn first_lsn = acknowledged_lsns_.front();
  switch (random_.draw_below(10)) {
    case 0:
      return last_sent_lsn_;
    case 1:
      return last_sent_lsn_ + random_.draw_below(options_.max_append_bytes);
    case 2:
      return std::max(first_lsn, shards[random_.draw_below(shards.size())].start_lsn) +
             random_.draw_below(2);
    case 3:
      return acknowledged_lsns_[random_.draw_below(acknowledged_lsns_.size())];
    case 4:
      return {random_.draw_between(first_lsn.value, history_.acknowledged_lsn.value)};
    case 5:
      return std::max(first_lsn, client.get_database().get_route().retention_lsn);
    default:
      return history_.acknowledged_lsn;
  }
}

// One read in four has a hint, which is often wrong.
Lsn Workload::choose_hint(Lsn lsn) {
  constexpr size_t kMaxAppendDistance = 64;
  if (acknowledged_lsns_.empty() || random_.draw_below(4) != 0) return {};
  const size_t distance =
      random_.draw_below(std::min(acknowledged_lsns_.size(), kMaxAppendDistance));
  return std::min(lsn, *(acknowledged_lsns_.rbegin() + distance));
}

PageKey Workload::choose_key() {
  const size_t candidate_count = random_.draw_below(2) == 0
                                     ? probed_keys_.size()
                                     : std::min(probed_keys_.size(), kRecentKeyCount);
  return probed_keys_[probed_keys_.size() - 1 - random_.draw_below(candidate_count)];
}

Task<> Workload::read_through_client(RecordingClient& client) {
  if (probed_keys_.empty() || acknowledged_lsns_.empty()) co_return;
  if (random_.draw_below(50) == 0)
    co_return co_await discard_result(client.list_forks(choose_lsn(client)));
  std::vector<PageKey> keys(random_.draw_between(1, 3));
  for (PageKey& key : keys) key = choose_key();
  const Lsn lsn = choose_lsn(client);
  std::ignore = co_await client.read_keys(std::move(keys), lsn, choose_hint(lsn));
}

Task<> Workload::read_directly(RecordingClient& client) {
  if (probed_keys_.empty() || acknowledged_lsns_.empty()) co_return;
  const PageKey key = choose_key();
  const Lsn lsn = choose_lsn(client);
  co_await client.read_from_all_shards(key, lsn, choose_hint(lsn));
}

Task<> Workload::read_log_replica(RecordingClient& client) {
  const Result<LogStatus> status = co_await client.fetch_log_status();
  if (!status || status->first_index > status->commit_position.index) co_return;
  const uint64_t index = random_.draw_between(status->first_index, status->commit_position.index);
  const LogMember& voter = status->voters[random_.draw_below(status->voters.size())];
  std::ignore = co_await client.read_stored_log(voter.location.address, index, index);
}

Task<Result<ShardInfo>> Workload::choose_active_shard(RecordingClient& client) {
  CO_ASSIGN_OR_RETURN(const DatabaseRoute route, co_await client.fetch_route());
  std::vector<ShardInfo> shards = route.map.get_logical_map().shards;
  std::erase_if(shards, [](const ShardInfo& shard) { return shard.state != ShardState::kActive; });
  co_return random_.draw_below(3) == 0 ? shards.back() : shards[random_.draw_below(shards.size())];
}

Task<> Workload::split_shard(RecordingClient& client) {
  const Result<ShardInfo> shard = co_await choose_active_shard(client);
  if (!shard) co_return;
  SplitShardRequest request{.name = options_.database.name, .shard_id = shard->id};
  if (random_.draw_below(2) == 0) {
    request.cut_hash = random_.draw_between(shard->range.first, shard->range.last);
  }
  while (client.get_database().get_route().map.shards.size() < options_.max_shard_count) {
    const auto response = co_await client.get_client().split_shard(request);
    spdlog::debug("split of shard_id={} of {}: {}", request.shard_id, request.name,
                  response ? to_string(response->cutover_lsn) : to_string(response.error()));
    if (response) client.record_map(response->route.map);
    if (!response || random_.draw_below(3) != 0) break;
    client.get_database().get_route_cache().update_route(response->route);
    request = {.name = request.name, .shard_id = response->right_id};  // A child splits at once.
  }
}

Task<> Workload::merge_shards(RecordingClient& client) {
  const Result<ShardInfo> shard = co_await choose_active_shard(client);
  if (!shard) co_return;
  const HashRange range = shard->range;
  const StripeHash adjacent_hash = range.first > 0 ? range.first - 1 : range.last + 1;
  MergeShardsRequest request{random_.draw_bits(), options_.database.name, shard->id};
  for (const ShardInfo& other : client.get_database().get_route().map.shards) {
    if (other.owns_lsn(kMaxLsn) && other.range.contains(adjacent_hash))
      request.adjacent_id = other.get_logical_id();
  }
  const auto response =
      co_await client.get_client().call_controller(request, kMaxShardOperationTime);
  spdlog::debug("merge of shard_id={} of {}: {}", request.shard_id, request.name,
                response ? to_string(response->shard.start_lsn) : to_string(response.error()));
  if (response) client.record_map(response->route.map);
}

Task<> Workload::migrate_shard(RecordingClient& client) {
  const Result<ShardInfo> shard = co_await choose_active_shard(client);
  const DatabaseRoute& route = client.get_database().get_route();
  if (!shard) co_return;
  const ShardId partition_id =
      route.map.find_shard_by_hash(shard->range.first, ShardState::kActive)->id;
  const ShardPlacement* placement = route.find_placement(partition_id);
  if (placement == nullptr || placement->replicas.empty()) co_return;
  const MigrateShardRequest request{route.database_id, partition_id,
                                    placement->replicas[0].node_name};
  std::ignore = co_await client.get_client().call_controller(request, kAdministrationTimeout);
}

Task<> Workload::flush_shard(RecordingClient& client) {
  const DatabaseRoute& route = client.get_database().get_route();
  const ShardPlacement& placement = route.shards[random_.draw_below(route.shards.size())];
  if (placement.replicas.empty()) co_return;
  std::ignore = co_await client.get_endpoint().call(
      placement.replicas.front().address, FlushShardRequest{route.database_id, placement.shard_id},
      kAdministrationTimeout);
}

Task<> Workload::lease_lsn(RecordingClient& client) {
  if (acknowledged_lsns_.empty()) co_return;
  const LeaseLsnRequest request{client.get_database().get_route().database_id,
                                acknowledged_lsns_[random_.draw_below(acknowledged_lsns_.size())],
                                random_.draw_between(1, 5)};
  const TimePoint expiry_time =
      runtime_.get_time() + request.duration_seconds * 1s - options_.max_clock_skew;
  if (co_await client.get_client().call_controller(request)) {
    history_.leases.push_back(
        {request.lsn, expiry_time, std::min(metadata_recovery_time_, runtime_.get_time())});
  }
}

}  // namespace pagestore::checker
