#include "client/database.h"

#include <algorithm>
#include <numeric>

#include "base/error_reason.h"
#include "client/leader_call.h"
#include "client/reply_check.h"
#include "protocol/audit_messages.h"
#include "protocol/horizon_messages.h"
#include "protocol/log_wait_messages.h"
#include "protocol/standby_messages.h"
#include "runtime/retry.h"
#include "sharding/logical_shard.h"
#include "sharding/partition_name.h"

namespace pagestore {
namespace {

// Requests of one call that are in flight together.
constexpr size_t kMaxConcurrentRequests = 64;
// A server sends one reply without interruption, so large ones would delay other readers.
constexpr size_t kPagesPerRequest = 16;
constexpr Page kZeroPage{};

// Leaves time for the reply, so that a refusal reaches the caller within kMaxReplayWait.
constexpr Duration kReplayWait = kMaxReplayWait - 200ms;

bool is_wrong_shard(ErrorCode code) { return code == ErrorCode::kWrongShard; }

// A read that timed out has already waited as long as it may.
bool can_retry_at_same_shard(ErrorCode code) {
  return is_transient(code) && code != ErrorCode::kTimeout && !is_wrong_shard(code);
}

template <typename Request, typename Item = typename Request::Item>
Result<std::vector<Item>> unwrap_items(const Request& request,
                                       std::vector<KeyResult<Item>> results) {
  if (results.size() != request.keys.size()) {
    return make_error(ErrorCode::kCorruption, "shard_id={} answered {} of {} keys",
                      request.target.shard_id, results.size(), request.keys.size());
  }
  std::vector<Item> items;
  items.reserve(results.size());
  for (KeyResult<Item>& result : results) {
    if (auto* error = std::get_if<Error>(&result)) return Failure(std::move(*error));
    RETURN_IF_ERROR(check_reply_item(request, items.size(), std::get<Item>(result)));
    items.push_back(std::move(std::get<Item>(result)));
  }
  return items;
}

Result<std::vector<ForkId>> unwrap_items(const ListForksRequest& /*request*/,
                                         std::vector<ForkId> fork_ids) {
  return fork_ids;
}

// A secondary cannot tell that a missing layer is lost for good, so its kUnavailable for a key does
// not replace the kCorruption of a replica that has answered before.
void prefer_corruption(Error& error, std::optional<Error>& corruption) {
  if (error.code == ErrorCode::kCorruption) {
    corruption = error;
  } else if (corruption && error.code == ErrorCode::kUnavailable && error.reason == ErrorReason{}) {
    error = *corruption;
  }
}

PageData make_page_data(PageReply reply) {
  if (reply.page.empty()) return {.bytes = Buffer(nullptr, kZeroPage), .is_present = false};
  return {.bytes = std::move(reply.page), .is_present = true};
}

}  // namespace

Database::Database(Runtime& runtime, RpcEndpoint& endpoint, DatabaseRoute route,
                   RouteCache::Fetcher fetch_route, Duration timeout, PeerMonitor* client_peers)
    : runtime_(runtime),
      endpoint_(endpoint),
      timeout_(timeout),
      routes_(runtime, endpoint, std::move(route), std::move(fetch_route)),
      own_peers_(client_peers == nullptr ? std::make_unique<PeerMonitor>(runtime, endpoint)
                                         : nullptr),
      context_{runtime, endpoint, own_peers_ ? *own_peers_ : *client_peers, routes_,
               /*is_nested=*/client_peers == nullptr},
      shard_caller_(context_) {}

ReadDeadlines Database::make_deadlines(TimePoint deadline) const {
  const TimePoint now = runtime_.get_time();
  return {.call = std::min(deadline, now + timeout_), .replay = now + kReplayWait};
}

ReadTarget Database::make_target(const ShardInfo& shard, Lsn lsn, Lsn not_modified_since) const {
  return {.database_id = get_route().database_id,
          .shard_id = shard.id,
          .range = shard.range,
          .map_version = get_route().map.version,
          .lsn = lsn,
          .not_modified_since = not_modified_since,
          .skips_range_check = skips_range_check_,
          .commit_proof = routes_.get_commit_proof()};
}

template <typename T>
Result<T> Database::unwrap_response(Result<ReadResponse<T>> response) {
  if (!response) return Failure(std::move(response.error()));
  auto* refusal = std::get_if<Refusal>(&response->result);
  if (refusal == nullptr) {
    // A nested client shares the route of its server, which only the controller may replace.
    if (!context_.is_nested)
      routes_.record_version({response->route_epoch, response->route_revision});
    return std::get<T>(std::move(response->result));
  }
  ++refusal_count_;
  if (refusal->map) {
    routes_.update_map(std::move(*refusal->map));
  } else {
    routes_.request_refresh();
  }
  return Failure(Error{ErrorCode::kWrongShard, std::move(refusal->message)});
}

template <typename Request, typename Output>
Task<Result<Output>> Database::read_from_shard(Request request, ReadDeadlines& deadlines) {
  std::optional<Error> corruption;  // Of a replica in the current ShardCall.
  const auto convert = [&](typename Request::Response response) -> Result<Output> {
    ASSIGN_OR_RETURN(auto results,
                     unwrap_response(Result<decltype(response)>(std::move(response))));
    Result<Output> output = unwrap_items(request, std::move(results));
    if (!output) [[unlikely]]
      prefer_corruption(output.error(), corruption);
    return output;
  };
  context_.budget.count_request();
  Retrier retrier(runtime_, {1ms, 50ms, deadlines.call, can_retry_at_same_shard});
  const ShardId shard_id = request.target.shard_id;
  bool is_fsm_read = false;
  if constexpr (requires { request.keys; }) is_fsm_read = has_fsm_key(request.keys);
  OverloadThrottle& throttle = is_fsm_read ? fsm_throttle_ : throttle_;
  if (!throttle.take_credit(shard_id) &&
      !co_await throttle.wait_for_credit(shard_id, deadlines.call)) [[unlikely]] {
    co_return make_error(ErrorCode::kOverloaded, "{} is refusing reads",
                         describe_partition(get_route().map, shard_id));
  }
  const PageKey* key = nullptr;
  if constexpr (std::is_same_v<Request, GetPagesRequest>) {
    if (request.keys.size() == 1) key = &request.keys.front();
  }
  std::optional<Error> refusal;  // The previous attempt's, if the server has given a reason.
  Backoff finding_backoff(runtime_, 20ms, 500ms);
  for (size_t retry_count = 0;;) {
    corruption.reset();
    Result<Output> output =
        co_await ShardCall(shard_caller_, request.target, key, deadlines).run(request, convert);
    if (output) [[likely]] {
      throttle.record_answer(shard_id);
      if (retry_count > 0) context_.budget.return_token();
      co_return output;
    }
    const ErrorCode code = output.error().code;
    // Requests can also queue in a socket, where the server cannot refuse them in time. The
    // deadline of a nested read is that of one client, which must not slow the others.
    const bool has_expired = code == ErrorCode::kTimeout && runtime_.get_time() >= deadlines.call;
    if (has_expired && refusal) co_return Failure(std::move(*refusal));
    refusal = output.error().reason != ErrorReason{} ? std::optional(output.error()) : std::nullopt;
    if (code == ErrorCode::kOverloaded ||
        (has_expired && !context_.is_nested && !context_.peers.has_outage())) {
      // Credits bound these retries, in place of the budget.
      throttle.record_refusal(shard_id);
      if (co_await throttle.wait_for_credit(shard_id, deadlines.call)) continue;
      co_return output;
    }
    if (retry_count == 0) throttle.record_answer(shard_id);
    // This wait takes seconds. Its retries would exhaust the budget, which other keys need.
    if (output.error().reason == ErrorReason::kPendingFinding) {
      const Duration delay = finding_backoff.take_delay();
      if (runtime_.get_time() + delay >= deadlines.call) co_return output;
      co_await sleep_for(runtime_, delay);
      continue;
    }
    // A replica that has found damage may have repaired it by now.
    const bool may_be_repaired = code == ErrorCode::kCorruption && retry_count == 0;
    if (!(may_be_repaired ? co_await retrier.wait_for_next_attempt()
                          : co_await retrier.wait_for_retry(code)) ||
        !co_await context_.budget.wait_for_token(may_be_repaired ? TimePoint() : deadlines.call)) {
      co_return output;
    }
    ++retry_count;
  }
}

// Makes one attempt for each of the first missing keys, and removes those that succeed.
template <typename Request>
Task<Status> Database::read_missing_items(const Request& request, size_t max_key_count,
                                          std::vector<size_t>& missing_indexes,
                                          Items<Request>& items, ReadDeadlines& deadlines) {
  const Lsn lsn = request.target.lsn;
  if (lsn < get_route().retention_lsn) co_await routes_.confirm_route(deadlines.call);
  CO_RETURN_IF_ERROR(routes_.check_readable(lsn));
  struct Group {
    const ShardInfo* owner;
    ReadDeadlines deadlines;
    std::vector<size_t> indexes;
  };
  std::vector<Group> groups;
  while (!missing_indexes.empty()) {
    const PageKey& key = request.keys[missing_indexes.back()];
    const ShardInfo* owner = get_route().map.find_owner(key, lsn);
    if (owner == nullptr) {
      co_return make_error(ErrorCode::kLsnTooOld, "the owner of key={} at lsn={} has been retired",
                           key, lsn);
    }
    auto group = std::ranges::find_if(groups, [&](const Group& candidate) {
      return candidate.owner == owner && candidate.indexes.size() < max_key_count;
    });
    if (group == groups.end()) {
      if (groups.size() == kMaxConcurrentRequests) break;
      group = groups.insert(group, {.owner = owner, .deadlines = deadlines});
    }
    group->indexes.push_back(missing_indexes.back());
    missing_indexes.pop_back();
  }

  std::vector<Task<Result<Items<Request>>>> tasks;
  for (Group& group : groups) {
    Request part{.target = make_target(*group.owner, lsn, request.target.not_modified_since)};
    if constexpr (requires { request.filter; }) part.filter = request.filter;
    for (const size_t index : group.indexes) part.keys.push_back(request.keys[index]);
    tasks.push_back(read_from_shard<Request, Items<Request>>(std::move(part), group.deadlines));
  }
  auto results = co_await wait_for_all(runtime_, std::move(tasks));

  Status status;
  for (size_t group_index = 0; group_index < groups.size(); ++group_index) {
    const std::vector<size_t>& indexes = groups[group_index].indexes;
    deadlines.replay = std::max(deadlines.replay, groups[group_index].deadlines.replay);
    if (auto& result = results[group_index]) {
      for (size_t index = 0; index < indexes.size(); ++index) {
        items[indexes[index]] = std::move((*result)[index]);
      }
    } else {
      missing_indexes.insert(missing_indexes.end(), indexes.rbegin(), indexes.rend());
      // A final error precedes a transient one, and only kWrongShard lets the call continue.
      const bool is_final = !is_transient(result.error().code);
      if (status || is_wrong_shard(status.error().code) ||
          (is_final && is_transient(status.error().code))) {
        status = Failure(std::move(result.error()));
      }
    }
  }
  co_return status;
}

template <typename Request>
Task<Result<Database::Items<Request>>> Database::read_keys(Request request, size_t max_key_count,
                                                           TimePoint deadline) {
  Items<Request> items(request.keys.size());
  std::vector<size_t> missing_indexes(request.keys.size());
  std::iota(missing_indexes.rbegin(), missing_indexes.rend(), 0);
  ReadDeadlines deadlines = make_deadlines(deadline);
  Retrier retrier(runtime_, {1ms, 50ms, deadlines.call, is_wrong_shard});
  while (!missing_indexes.empty()) {
    const uint64_t map_version = get_route().map.version;
    const Status status =
        co_await read_missing_items(request, max_key_count, missing_indexes, items, deadlines);
    if (status) {
      // The remaining keys may belong to shards that have not been waited for.
      if (!missing_indexes.empty()) deadlines = make_deadlines(deadlines.call);
      continue;
    }
    const ErrorCode code = status.error().code;
    if (is_wrong_shard(code) && get_route().map.version != map_version) continue;
    if (!co_await retrier.wait_for_retry(code)) co_return Failure(status.error());
  }
  co_return items;
}

Task<Result<PageData>> Database::get_page(PageKey key, Lsn lsn, Lsn not_modified_since,
                                          TimePoint deadline) {
  GetPagesRequest request{{.lsn = lsn, .not_modified_since = not_modified_since}, {key}};
  CO_ASSIGN_OR_RETURN(auto replies,
                      co_await read_keys(std::move(request), kMaxPagesPerRead, deadline));
  co_return make_page_data(std::move(replies.front()));
}

Task<Result<std::vector<PageData>>> Database::get_pages(std::vector<PageKey> keys, Lsn lsn,
                                                        Lsn not_modified_since,
                                                        TimePoint deadline) {
  GetPagesRequest request{{.lsn = lsn, .not_modified_since = not_modified_since}, std::move(keys)};
  CO_ASSIGN_OR_RETURN(auto replies,
                      co_await read_keys(std::move(request), kPagesPerRequest, deadline));
  std::vector<PageData> pages;
  pages.reserve(replies.size());
  for (PageReply& reply : replies) pages.push_back(make_page_data(std::move(reply)));
  co_return pages;
}

Task<Result<PageData>> Database::get_page_from_shard(ShardId shard_id, PageKey key, Lsn lsn,
                                                     Lsn not_modified_since) {
  const ShardMap map = get_route().map;
  const StripeHash hash = compute_stripe_hash(key, map.stripe_size_pages);
  const auto get_shard = [&]() -> ShardInfo {
    return get_route().map.get_logical_map().get_shard(shard_id);
  };
  const auto is_owner = [&] {
    return get_shard().range.contains(hash) && get_shard().owns_lsn(lsn);
  };
  const std::vector<const ShardInfo*> partitions = list_last_partitions(map, get_shard());
  if (get_shard().id != shard_id || partitions.empty()) {
    co_return make_error(ErrorCode::kNotFound, "database '{}' has no shard_id={}", get_route().name,
                         shard_id);
  }
  const ShardInfo* partition = is_owner() ? map.find_owner(key, lsn) : nullptr;
  if (partition == nullptr) partition = partitions.front();
  const RouteCache::AddressList addresses = routes_.get_replica_addresses(partition->id);
  if (addresses.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "shard_id={} has no server", shard_id);
  }
  const GetPagesRequest request{make_target(*partition, lsn, not_modified_since), {key}};
  const Duration timeout = std::min(timeout_, ShardCaller::kCallTimeout);
  auto results = unwrap_response(co_await endpoint_.call(*addresses.front(), request, timeout));
  if (!results && get_route().map.version > map.version && is_owner()) {
    // The partition has divided or rejoined.
    co_return co_await get_page_from_shard(shard_id, key, lsn, not_modified_since);
  }
  // One of several partitions can outlive the shard, whose end only the log then knows.
  if (results && partitions.size() > 1 && get_shard().state == ShardState::kActive) {
    CO_ASSIGN_OR_RETURN(LogStatus log, co_await get_log_status());
    routes_.update_map(std::move(log.map));
  }
  // The server's refusal describes a partition instead of the shard.
  if ((results || results.error().code == ErrorCode::kWrongShard) && !map.logical_shards->empty() &&
      !is_owner()) {
    co_return make_error(ErrorCode::kWrongShard,
                         "shard_id={} does not own key={} at lsn={}: state={} range={}", shard_id,
                         key, lsn, get_shard().state, to_string(get_shard().range));
  }
  CO_RETURN_IF_ERROR(results);
  CO_ASSIGN_OR_RETURN(auto replies, unwrap_items(request, std::move(*results)));
  co_return make_page_data(std::move(replies.front()));
}

Task<Result<ForkSize>> Database::get_size(ForkId fork_id, Lsn lsn, Lsn not_modified_since,
                                          TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const auto sizes,
                      co_await get_sizes({fork_id}, lsn, not_modified_since, deadline));
  co_return sizes.front();
}

Task<Result<std::vector<ForkSize>>> Database::get_sizes(std::vector<ForkId> fork_ids, Lsn lsn,
                                                        Lsn not_modified_since,
                                                        TimePoint deadline) {
  GetSizesRequest request{{.lsn = lsn, .not_modified_since = not_modified_since}};
  for (const ForkId& fork_id : fork_ids) request.keys.push_back(make_size_key(fork_id));
  return read_keys(std::move(request), kMaxPagesPerRead, deadline);
}

Task<Result<std::vector<VersionDescription>>> Database::explain(PageKey key, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(auto histories, co_await read_keys(ExplainRequest{{.lsn = lsn}, {key}}, 1));
  co_return std::move(histories.front());
}

Task<Result<std::vector<GetFsmUpdatesRequest::Item>>> Database::get_fsm_updates(
    std::vector<PageKey> keys, FsmUpdateFilter filter, Lsn lsn, TimePoint deadline) {
  // A server limits the total size of the histories of several keys.
  const size_t max_key_count = filter.includes_overwritten ? 1 : kMaxPagesPerRead;
  return read_keys(GetFsmUpdatesRequest{{.lsn = lsn}, std::move(keys), std::move(filter)},
                   max_key_count, deadline);
}

// The owners at lsn according to one map cover the hash space, and each one confirms its part.
Task<Result<std::vector<ForkId>>> Database::list_candidate_forks(Lsn lsn,
                                                                 ReadDeadlines& deadlines) {
  if (lsn < get_route().retention_lsn) co_await routes_.confirm_route(deadlines.call);
  CO_RETURN_IF_ERROR(routes_.check_readable(lsn));
  if (!get_route().map.covers_lsn(lsn)) {
    co_return make_error(ErrorCode::kLsnTooOld, "an owner of lsn={} has been retired", lsn);
  }
  std::vector<ListForksRequest> requests;
  for (const ShardInfo& shard : get_route().map.shards) {
    if (shard.owns_lsn(lsn)) requests.push_back({make_target(shard, lsn)});
  }
  std::vector<ReadDeadlines> request_deadlines(requests.size(), deadlines);
  std::vector<Task<Result<std::vector<ForkId>>>> tasks;
  tasks.reserve(requests.size());
  for (size_t index = 0; index < requests.size(); ++index) {
    tasks.push_back(read_from_shard<ListForksRequest, std::vector<ForkId>>(
        requests[index], request_deadlines[index]));
  }
  auto responses = co_await wait_for_all(runtime_, std::move(tasks));
  for (const ReadDeadlines& part : request_deadlines)
    deadlines.replay = std::max(deadlines.replay, part.replay);
  std::vector<ForkId> fork_ids;
  for (auto& response : responses) {
    CO_ASSIGN_OR_RETURN(const auto part, std::move(response));
    fork_ids.insert(fork_ids.end(), part.begin(), part.end());
  }
  std::ranges::sort(fork_ids);
  fork_ids.erase(std::unique(fork_ids.begin(), fork_ids.end()), fork_ids.end());
  co_return fork_ids;
}

Task<Result<std::vector<ForkId>>> Database::list_fork_ids(Lsn lsn, postgres::ForkScope scope) {
  ReadDeadlines deadlines = make_deadlines();
  CO_ASSIGN_OR_RETURN(std::vector<ForkId> fork_ids,
                      co_await retry(runtime_, {1ms, 50ms, deadlines.call, is_wrong_shard},
                                     [&] { return list_candidate_forks(lsn, deadlines); }));
  std::erase_if(fork_ids, [&](const ForkId& fork_id) { return !is_in_scope(fork_id, scope); });
  co_return fork_ids;
}

Task<Result<std::vector<ForkListing>>> Database::list_forks(Lsn lsn, postgres::ForkScope scope) {
  const TimePoint deadline = make_deadlines().call;
  CO_ASSIGN_OR_RETURN(const auto fork_ids, co_await list_fork_ids(lsn, scope));
  CO_ASSIGN_OR_RETURN(const auto sizes, co_await get_sizes(fork_ids, lsn, {}, deadline));
  co_return select_existing_forks(fork_ids, sizes);
}

std::vector<ForkListing> select_existing_forks(std::span<const ForkId> fork_ids,
                                               std::span<const ForkSize> sizes) {
  std::vector<ForkListing> listings;
  for (size_t index = 0; index < sizes.size(); ++index) {
    if (sizes[index].exists) listings.push_back({fork_ids[index], sizes[index].block_count});
  }
  return listings;
}

bool Database::has_unreachable_primary() {
  const auto is_unreachable = [this](const ShardPlacement& placement) {
    return !placement.replicas.empty() &&
           context_.peers.find_outage(placement.replicas.front().address) != nullptr;
  };
  return context_.peers.has_outage() && std::ranges::any_of(get_route().shards, is_unreachable);
}

template <typename Request>
Task<Result<typename Request::Response>> Database::call_leader(Request request) {
  co_return co_await LeaderCall(context_, runtime_.get_time() + timeout_).run(request);
}

template Task<Result<WatchWriterRequest::Response>> Database::call_leader(WatchWriterRequest);
template Task<Result<TakeOverRequest::Response>> Database::call_leader(TakeOverRequest);
template Task<Result<EmptyResponse>> Database::call_leader(ShareCachedPagesRequest);
template Task<Result<GetCachedPagesRequest::Response>> Database::call_leader(GetCachedPagesRequest);
template Task<Result<EmptyResponse>> Database::call_leader(ReportHorizonRequest);
template Task<Result<GetHorizonRequest::Response>> Database::call_leader(GetHorizonRequest);

Task<Result<std::unique_ptr<Writer>>> Database::open_writer(std::optional<uint64_t> replaced_epoch,
                                                            bool is_marked) {
  const TimePoint deadline = runtime_.get_time() + timeout_;
  OpenWriterRequest::Response response;
  while (!response.is_opened) {
    const OpenWriterRequest request{get_route().database_id,
                                    replaced_epoch.value_or(response.writer_epoch)};
    const OpenMarkedWriterRequest marked_request{request.database_id, *request.replaced_epoch};
    LeaderCall call(context_, deadline);
    auto task = is_marked ? call.run(marked_request) : call.run(request);
    Result<OpenWriterRequest::Response> result = co_await task;
    if (call.get_attempt_count() > (result ? 1 : 0))
      unconfirmed_writer_epoch_ = std::max(unconfirmed_writer_epoch_, *request.replaced_epoch + 1);
    CO_ASSIGN_OR_RETURN(response, std::move(result));
    if (replaced_epoch && !response.is_opened) {
      co_return make_error(ErrorCode::kFenced, "the log has writer_epoch={}, not replaced_epoch={}",
                           response.writer_epoch, *replaced_epoch);
    }
  }
  co_return make_writer(std::move(response));
}

std::unique_ptr<Writer> Database::make_writer(OpenWriterRequest::Response response) {
  CHECK(response.is_opened);
  routes_.update_map(std::move(response.map));
  return std::make_unique<Writer>(runtime_, endpoint_, routes_, response.writer_epoch,
                                  response.cursor, timeout_);
}

Task<Result<EmptyResponse>> Database::announce_writer(uint64_t marked_epoch) {
  if (marked_epoch == 0) return call_leader(AnnounceWriterRequest{get_route().database_id});
  return call_leader(AnnounceMarkedWriterRequest{get_route().database_id, marked_epoch});
}

Task<> Database::close_writer(uint64_t marked_epoch) {
  if (marked_epoch == 0) co_return;
  while (true) {
    const auto result =
        co_await call_leader(CloseMarkedWriterRequest{get_route().database_id, marked_epoch});
    if (result || !is_transient(result.error().code)) co_return;
    co_await sleep_for(runtime_, kWriterAnnouncementInterval);
  }
}

Task<Result<bool>> Database::announce_follower(uint64_t follower_id, TimePoint start_time) {
  const auto uptime_ms = static_cast<uint64_t>((runtime_.get_time() - start_time) / 1ms);
  const AnnounceFollowerRequest request{get_route().database_id, follower_id, uptime_ms};
  CO_ASSIGN_OR_RETURN(const auto response, co_await call_leader(request));
  co_return response.has_successor;
}

Task<Result<AnnounceComputeRequest::Response>> Database::announce_compute(
    uint64_t writer_epoch, uint64_t exited_server_id) {
  return call_leader(
      AnnounceComputeRequest{get_route().database_id, writer_epoch, {exited_server_id}});
}

Task<Result<LogStatus>> Database::get_log_status() {
  CO_ASSIGN_OR_RETURN(LogStatus status,
                      co_await call_leader(GetLogStatusRequest{get_route().database_id}));
  routes_.update_map(status.map);
  co_return status;
}

Task<Result<WalPosition>> Database::get_wal_position() {
  return call_leader(GetWalPositionRequest{get_route().database_id});
}

Task<Result<bool>> Database::append_finding(LogFinding finding) {
  return call_leader(AppendFindingRequest{get_route().database_id, std::move(finding)});
}

Task<Result<ComputeFiles>> Database::get_compute_files() {
  return call_leader(GetComputeFilesRequest{get_route().database_id});
}

Task<Result<EmptyResponse>> Database::save_compute_files(uint64_t writer_epoch,
                                                         ComputeFiles files) {
  return call_leader(
      SaveComputeFilesRequest{get_route().database_id, writer_epoch, std::move(files)});
}

Task<Result<std::vector<LogEntry>>> Database::await_log(uint64_t first_index, size_t max_bytes) {
  return call_leader(AwaitLogRequest{get_route().database_id, first_index, max_bytes});
}

Task<Result<std::vector<LogEntry>>> Database::read_log(uint64_t first_index, size_t max_bytes) {
  return call_leader(ReadLogRequest{get_route().database_id, first_index, max_bytes});
}

}  // namespace pagestore
