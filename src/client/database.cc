#include "client/database.h"

#include <algorithm>
#include <numeric>

namespace pagestore {
namespace {

// Requests of one call that are in flight together.
constexpr size_t kMaxConcurrentRequests = 64;
// A server sends one reply without interruption, so large ones would delay other readers.
constexpr size_t kPagesPerRequest = 16;
constexpr Page kZeroPage{};

// Decides whether and when a failed operation is tried again.
class CallRetrier {
 public:
  CallRetrier(Scheduler& scheduler, Duration timeout)
      : scheduler_(scheduler),
        deadline_(scheduler.get_time() + timeout),
        backoff_(scheduler, 1ms, 50ms) {}

  [[nodiscard]] bool allows_retry(const Error& error) const {
    return is_transient(error.code) && scheduler_.get_time() < deadline_;
  }
  // A read that timed out has already waited as long as it may.
  [[nodiscard]] bool allows_read_retry(const Error& error) const {
    return error.code != ErrorCode::kTimeout && allows_retry(error);
  }
  Task<> sleep() { return backoff_.sleep(); }

 private:
  Scheduler& scheduler_;
  TimePoint deadline_;
  Backoff backoff_;
};

template <typename Request>
Status check_item(const Request& /*request*/, size_t /*index*/,
                  const typename Request::Item& /*item*/) {
  return {};
}

Status check_item(const GetPagesRequest& request, size_t index, const PageReply& reply) {
  const PageKey& key = request.keys[index];
  const uint32_t crc = compute_reply_crc(compute_crc32c(reply.page), request.target.database_id,
                                         key, request.target.lsn);
  if (crc == reply.crc && (reply.page.empty() || reply.page.size() == kPageSize)) return {};
  return make_error(ErrorCode::kCorruption,
                    "reply checksum mismatch: key={} lsn={} shard_id={} crc={:08x} "
                    "expected_crc={:08x}",
                    key, request.target.lsn, request.target.shard_id, crc, reply.crc);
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
    RETURN_IF_ERROR(check_item(request, items.size(), std::get<Item>(result)));
    items.push_back(std::move(std::get<Item>(result)));
  }
  return items;
}

PageData make_page_data(PageReply reply) {
  if (reply.page.empty()) return {.bytes = Buffer(nullptr, kZeroPage), .is_present = false};
  return {.bytes = std::move(reply.page), .is_present = true};
}

}  // namespace

Database::Database(Runtime& runtime, RpcEndpoint& endpoint, DatabaseRoute route,
                   RouteCache::Fetcher fetch_route, Duration retry_timeout)
    : runtime_(runtime),
      endpoint_(endpoint),
      retry_timeout_(retry_timeout),
      routes_(runtime, endpoint, std::move(route), std::move(fetch_route)),
      shard_caller_(runtime, endpoint, routes_) {}

ReadTarget Database::make_target(const ShardInfo& shard, Lsn lsn, Lsn not_modified_since) const {
  return {.database_id = get_route().database_id,
          .shard_id = shard.id,
          .range = shard.range,
          .map_version = get_route().map.version,
          .lsn = lsn,
          .not_modified_since = not_modified_since,
          .skips_range_check = skips_range_check_};
}

Status Database::check_readable(Lsn lsn) const {
  if (lsn < get_route().retention_lsn) {
    return make_error(ErrorCode::kLsnTooOld, "lsn={} is below retention_lsn={} of database '{}'",
                      lsn, get_route().retention_lsn, get_route().name);
  }
  return routes_.check_exists();
}

template <typename T>
Result<T> Database::unwrap_response(Result<ReadResponse<T>> response) {
  if (!response) return Failure(std::move(response.error()));
  auto* refusal = std::get_if<Refusal>(&*response);
  if (refusal == nullptr) return std::get<T>(std::move(*response));
  ++refusal_count_;
  if (refusal->map) {
    routes_.update_map(std::move(*refusal->map));
  } else {
    routes_.request_refresh();
  }
  return Failure(Error{ErrorCode::kWrongShard, std::move(refusal->message)});
}

template <typename Request>
Task<Result<Database::Items<Request>>> Database::read_from_shard(Request request) {
  CO_ASSIGN_OR_RETURN(auto results, unwrap_response(co_await shard_caller_.call(request)));
  Result<Items<Request>> items = unwrap_items(request, std::move(results));
  if (items || items.error().code != ErrorCode::kCorruption) co_return items;
  // Each replica has its own memory and disk. The first may also have repaired itself by now.
  std::vector<Address> addresses;
  for (const Address* address : routes_.get_replica_addresses(request.target.shard_id)) {
    addresses.push_back(*address);
  }
  for (const Address& address : addresses) {
    auto response =
        unwrap_response(co_await endpoint_.call(address, request, ShardCaller::kCallTimeout));
    if (!response) continue;
    if (auto other_items = unwrap_items(request, std::move(*response))) co_return other_items;
  }
  co_return items;
}

// Makes one attempt for each of the first missing keys, and removes those that succeed.
template <typename Request>
Task<Status> Database::read_missing_items(const Request& request, size_t max_key_count,
                                          std::vector<size_t>& missing_indexes,
                                          Items<Request>& items) {
  const Lsn lsn = request.target.lsn;
  CO_RETURN_IF_ERROR(check_readable(lsn));
  struct Group {
    const ShardInfo* owner;
    std::vector<size_t> indexes;
  };
  std::vector<Group> groups;
  while (!missing_indexes.empty()) {
    const PageKey& key = request.keys[missing_indexes.back()];
    const ShardInfo* owner = get_route().map.find_owner(key, lsn);
    if (owner == nullptr) {
      co_return make_error(ErrorCode::kCorruption, "no shard owns key={} at lsn={}", key, lsn);
    }
    auto group = std::ranges::find_if(groups, [&](const Group& candidate) {
      return candidate.owner == owner && candidate.indexes.size() < max_key_count;
    });
    if (group == groups.end()) {
      if (groups.size() == kMaxConcurrentRequests) break;
      group = groups.insert(group, {.owner = owner});
    }
    group->indexes.push_back(missing_indexes.back());
    missing_indexes.pop_back();
  }

  std::vector<Task<Result<Items<Request>>>> tasks;
  for (const Group& group : groups) {
    Request part{.target = make_target(*group.owner, lsn, request.target.not_modified_since)};
    if constexpr (requires { request.after_lsn; }) part.after_lsn = request.after_lsn;
    for (const size_t index : group.indexes) part.keys.push_back(request.keys[index]);
    tasks.push_back(read_from_shard(std::move(part)));
  }
  auto results = co_await wait_for_all(runtime_, std::move(tasks));

  Status status;
  for (size_t group_index = 0; group_index < groups.size(); ++group_index) {
    const std::vector<size_t>& indexes = groups[group_index].indexes;
    if (auto& result = results[group_index]) {
      for (size_t index = 0; index < indexes.size(); ++index) {
        items[indexes[index]] = std::move((*result)[index]);
      }
    } else {
      missing_indexes.insert(missing_indexes.end(), indexes.rbegin(), indexes.rend());
      if (status || is_transient(status.error().code)) status = Failure(std::move(result.error()));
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
  CallRetrier retry(runtime_, std::min(retry_timeout_, deadline - runtime_.get_time()));
  while (!missing_indexes.empty()) {
    const uint64_t map_version = get_route().map.version;
    const Status status =
        co_await read_missing_items(request, max_key_count, missing_indexes, items);
    if (status) continue;
    if (!retry.allows_read_retry(status.error())) co_return Failure(status.error());
    if (get_route().map.version == map_version) co_await retry.sleep();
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
  const ShardInfo* shard = get_route().map.find_shard(shard_id);
  if (shard == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "database '{}' has no shard_id={}", get_route().name,
                         shard_id);
  }
  const RouteCache::AddressList addresses = routes_.get_replica_addresses(shard_id);
  if (addresses.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "shard_id={} has no server", shard_id);
  }
  const GetPagesRequest request{make_target(*shard, lsn, not_modified_since), {key}};
  CO_ASSIGN_OR_RETURN(auto results, unwrap_response(co_await endpoint_.call(
                                        *addresses.front(), request, ShardCaller::kCallTimeout)));
  CO_ASSIGN_OR_RETURN(auto replies, unwrap_items(request, std::move(results)));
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

Task<Result<std::vector<FsmUpdateReply>>> Database::get_fsm_updates(std::vector<PageKey> keys,
                                                                    Lsn after_lsn, Lsn lsn,
                                                                    TimePoint deadline) {
  return read_keys(GetFsmUpdatesRequest{{.lsn = lsn}, std::move(keys), after_lsn}, kMaxPagesPerRead,
                   deadline);
}

// The owners at lsn according to one map cover the hash space, and each one confirms its part.
Task<Result<std::vector<ForkId>>> Database::list_candidate_forks(Lsn lsn) {
  CO_RETURN_IF_ERROR(check_readable(lsn));
  std::vector<ListForksRequest> requests;
  for (const ShardInfo& shard : get_route().map.shards) {
    if (shard.owns_lsn(lsn)) requests.push_back({make_target(shard, lsn)});
  }
  std::vector<Task<Result<ListForksRequest::Response>>> tasks;
  tasks.reserve(requests.size());
  for (const ListForksRequest& request : requests) tasks.push_back(shard_caller_.call(request));
  std::vector<ForkId> fork_ids;
  for (auto& response : co_await wait_for_all(runtime_, std::move(tasks))) {
    CO_ASSIGN_OR_RETURN(const auto part, unwrap_response(std::move(response)));
    fork_ids.insert(fork_ids.end(), part.begin(), part.end());
  }
  std::ranges::sort(fork_ids);
  fork_ids.erase(std::unique(fork_ids.begin(), fork_ids.end()), fork_ids.end());
  co_return fork_ids;
}

Task<Result<std::vector<ForkListing>>> Database::list_forks(Lsn lsn, postgres::ForkScope scope) {
  CallRetrier retry(runtime_, retry_timeout_);
  Result<std::vector<ForkId>> fork_ids = co_await list_candidate_forks(lsn);
  while (!fork_ids) {
    if (!retry.allows_read_retry(fork_ids.error())) co_return Failure(fork_ids.error());
    co_await retry.sleep();
    fork_ids = co_await list_candidate_forks(lsn);
  }
  std::erase_if(*fork_ids, [&](const ForkId& fork_id) { return !is_in_scope(fork_id, scope); });
  CO_ASSIGN_OR_RETURN(const auto sizes, co_await get_sizes(*fork_ids, lsn));
  std::vector<ForkListing> listings;
  for (size_t index = 0; index < sizes.size(); ++index) {
    if (sizes[index].exists) listings.push_back({(*fork_ids)[index], sizes[index].block_count});
  }
  co_return listings;
}

template <typename Request>
Task<Result<typename Request::Response>> Database::call_leader(Request request,
                                                               Duration first_timeout) {
  CallRetrier retry(runtime_, retry_timeout_);
  Duration timeout = first_timeout;
  while (true) {
    CO_RETURN_IF_ERROR(routes_.check_exists());
    const Result<Address> address = routes_.get_leader_address();
    Result<typename Request::Response> response = Failure(Error{});
    if (address) {
      response = co_await endpoint_.call(*address, request, timeout);
    } else {
      response = Failure(address.error());
    }
    if (response || !is_transient(response.error().code)) co_return response;
    routes_.request_refresh();  // Also after the last attempt, for the next call.
    if (!retry.allows_retry(response.error())) co_return response;
    if (response.error().code == ErrorCode::kTimeout) {
      timeout *= 2;
      // A retry that leaves before the refresh has returned waits for a paused leader again.
      const TimePoint deadline = runtime_.get_time() + 100ms;
      while (routes_.get_leader_address().value_or("") == *address &&
             runtime_.get_time() < deadline) {
        co_await sleep_for(runtime_, 2ms);
      }
    }
    co_await retry.sleep();
  }
}

Task<Result<std::unique_ptr<Writer>>> Database::open_writer() {
  CO_ASSIGN_OR_RETURN(auto opened,
                      co_await call_leader(OpenWriterRequest{get_route().database_id}, 2s));
  routes_.update_map(std::move(opened.map));
  co_return std::make_unique<Writer>(runtime_, endpoint_, routes_, opened.writer_epoch,
                                     opened.cursor, retry_timeout_);
}

Task<Result<LogStatus>> Database::get_log_status() {
  CO_ASSIGN_OR_RETURN(LogStatus status,
                      co_await call_leader(GetLogStatusRequest{get_route().database_id}, 1s));
  routes_.update_map(status.map);
  co_return status;
}

Task<Result<std::vector<LogEntry>>> Database::read_log(uint64_t first_index, size_t max_bytes) {
  return call_leader(ReadLogRequest{get_route().database_id, first_index, max_bytes}, 10s);
}

}  // namespace pagestore
