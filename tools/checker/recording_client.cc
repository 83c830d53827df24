#include "tools/checker/recording_client.h"

#include "client/reply_check.h"
#include "postgres/page_mask.h"

namespace pagestore::checker {

namespace {

constexpr Duration kLogReadTimeout = 5s;
constexpr size_t kLogReadBytes = 256 * kKiB;

Result<KeyValueDigest> digest_page(const PageKey& key, const Buffer& bytes) {
  if (!bytes.empty() && bytes.size() != kPageSize) {
    return make_error(ErrorCode::kCorruption, "the page has byte_count={}", bytes.size());
  }
  return postgres::compute_page_digest(key.fork, bytes.empty() ? Page{} : load<Page>(bytes.data()));
}

Result<KeyValueDigest> digest_item(const PageKey& key, const PageData& page) {
  return digest_page(key, page.bytes);
}

Result<KeyValueDigest> digest_item(const PageKey& key, const PageReply& reply) {
  return digest_page(key, reply.page);
}

Result<KeyValueDigest> digest_item(const PageKey& /*key*/, const ForkSize& size) {
  return size.exists ? KeyValueDigest(size.block_count) : std::nullopt;
}

template <typename Request, typename Item = typename Request::Item>
Result<std::vector<Item>> unwrap_only_item(const Request& request,
                                           Result<typename Request::Response> response) {
  if (!response) return Failure(response.error());
  if (const auto* refusal = std::get_if<Refusal>(&response->result)) {
    return Failure(Error{ErrorCode::kWrongShard, refusal->message});
  }
  std::vector<KeyResult<Item>>& results = std::get<0>(response->result);
  if (results.size() != 1) {
    return make_error(ErrorCode::kCorruption, "one key got {} results", results.size());
  }
  if (const auto* error = std::get_if<Error>(&results.front())) return Failure(*error);
  RETURN_IF_ERROR(check_reply_item(request, 0, std::get<Item>(results.front())));
  return std::vector{std::get<Item>(results.front())};
}

}  // namespace

RecordingClient::RecordingClient(Runtime& runtime, ClientOptions options, History& history)
    : runtime_(runtime),
      history_(history),
      endpoint_(RpcEndpoint::create(runtime)),
      client_(runtime, *endpoint_, std::move(options)) {}

Task<Status> RecordingClient::create_database(CreateDatabaseRequest request) {
  CO_ASSIGN_OR_RETURN(database_, co_await client_.create_database(std::move(request)));
  co_return Status();
}

Task<Status> RecordingClient::open_database(std::string name) {
  CO_ASSIGN_OR_RETURN(database_, co_await client_.open_database(std::move(name)));
  co_return Status();
}

template <typename Item>
Status RecordingClient::record_reads(const std::vector<PageKey>& keys, const ReadTarget& target,
                                     TimePoint start_time, const Result<std::vector<Item>>& items) {
  const TimePoint now = runtime_.get_time();
  const auto record_read = [&](const PageKey& key, Result<KeyValueDigest> result) {
    history_.reads.push_back({key, target.lsn, target.shard_id, now, std::move(result),
                              now - start_time, target.not_modified_since});
  };
  if (!items) {
    record_read(keys[0], Failure(items.error()));
    return Failure(items.error());
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    record_read(keys[index], digest_item(keys[index], items->at(index)));
  }
  return {};
}

template <typename T>
Task<Result<T>> RecordingClient::record_call(const char* operation, Lsn lsn, Task<Result<T>> read) {
  if (lsn > history_.acknowledged_lsn) co_return co_await read;
  const size_t call_index = history_.start_call(operation, runtime_.get_time());
  Result<T> result = co_await read;
  history_.finish_call(call_index, runtime_.get_time(), result);
  co_return result;
}

Task<Status> RecordingClient::read_keys(std::vector<PageKey> keys, Lsn lsn,
                                        Lsn not_modified_since) {
  const ReadTarget target{.lsn = lsn, .not_modified_since = not_modified_since};
  std::vector<PageKey> page_keys;
  std::vector<PageKey> size_keys;
  std::vector<ForkId> fork_ids;
  for (const PageKey& key : keys) {
    (key.is_size_key() ? size_keys : page_keys).push_back(key);
    if (key.is_size_key()) fork_ids.push_back(key.get_fork_id());
  }
  if (!page_keys.empty()) {
    const TimePoint start_time = runtime_.get_time();
    const auto pages = co_await record_call(
        "get_pages", lsn, database_->get_pages(page_keys, lsn, not_modified_since));
    CO_RETURN_IF_ERROR(record_reads(page_keys, target, start_time, pages));
  }
  if (size_keys.empty()) co_return Status();
  const TimePoint start_time = runtime_.get_time();
  const auto sizes = co_await record_call("get_sizes", lsn,
                                          database_->get_sizes(fork_ids, lsn, not_modified_since));
  co_return record_reads(size_keys, target, start_time, sizes);
}

template <typename Request>
Task<Status> RecordingClient::call_replica(Address address, Request request) {
  const TimePoint start_time = runtime_.get_time();
  auto response = co_await endpoint_->call(address, request, ShardCaller::kCallTimeout);
  co_return record_reads(request.keys, request.target, start_time,
                         unwrap_only_item(request, std::move(response)));
}

Task<Status> RecordingClient::read_from_replica(Address address, ShardInfo shard, PageKey key,
                                                Lsn lsn, Lsn not_modified_since) {
  const DatabaseRoute& route = database_->get_route();
  const ReadTarget target{route.database_id, shard.id, shard.range,
                          route.map.version, lsn,      not_modified_since};
  if (key.is_size_key()) return call_replica(std::move(address), GetSizesRequest{target, {key}});
  return call_replica(std::move(address), GetPagesRequest{target, {key}});
}

Task<size_t> RecordingClient::read_from_all_shards(PageKey key, Lsn lsn, Lsn not_modified_since) {
  const ShardMap& map = database_->get_route().map;
  record_map(map);
  for (const ShardInfo& shard : map.shards) {
    seen_shards_.emplace(shard.id, shard);
    for (const Address* address : database_->get_route_cache().get_replica_addresses(shard.id)) {
      seen_replicas_.emplace(shard.id, *address);
    }
  }
  std::vector<Task<Status>> reads;
  reads.reserve(seen_replicas_.size());
  for (const auto& [shard_id, address] : seen_replicas_) {
    const ShardInfo& shard = seen_shards_.at(shard_id);
    if (map.find_shard(shard_id) == nullptr &&
        !shard.range.contains(compute_stripe_hash(key, map.stripe_size_pages))) {
      continue;
    }
    reads.push_back(read_from_replica(address, shard, key, lsn, not_modified_since));
  }
  co_return std::ranges::count_if(co_await wait_for_all(runtime_, std::move(reads)),
                                  &Status::has_value);
}

Task<Result<std::vector<ForkListing>>> RecordingClient::list_forks(Lsn lsn) {
  CO_ASSIGN_OR_RETURN(std::vector<ForkListing> forks,
                      co_await record_call("list_forks", lsn, database_->list_forks(lsn)));
  ListingEvent& event = history_.listings.emplace_back(lsn);
  for (const ForkListing& fork : forks) event.fork_ids.push_back(fork.fork_id);
  co_return forks;
}

Task<Status> RecordingClient::read_stored_log(Address address, uint64_t first_index,
                                              uint64_t last_index) {
  ReadLogRequest request{database_->get_route().database_id, first_index, kLogReadBytes};
  while (request.first_index <= last_index) {
    CO_ASSIGN_OR_RETURN(const std::vector<LogEntry> entries,
                        co_await endpoint_->call(address, request, kLogReadTimeout));
    if (entries.empty() || entries.front().position.index != request.first_index) {
      co_return make_error(ErrorCode::kUnavailable, "address={} lacks index={}", address,
                           request.first_index);
    }
    for (const LogEntry& entry : entries) {
      if (const auto* chunk = entry.find_content<WalChunk>())
        history_.stored_chunks.push_back(*chunk);
    }
    request.first_index += entries.size();
  }
  co_return Status();
}

Task<Result<DatabaseRoute>> RecordingClient::fetch_route() {
  CO_ASSIGN_OR_RETURN(DatabaseRoute route, co_await client_.call_controller(
                                               GetRouteRequest{database_->get_route().name}));
  record_map(route.map);
  database_->get_route_cache().update_route(route);
  co_return route;
}

Task<Result<LogStatus>> RecordingClient::fetch_log_status() {
  CO_ASSIGN_OR_RETURN(LogStatus status, co_await database_->get_log_status());
  record_map(status.map);
  co_return status;
}

void RecordingClient::record_map(const ShardMap& map) {
  if (std::ranges::find(history_.maps, map) == history_.maps.end()) history_.maps.push_back(map);
}

}  // namespace pagestore::checker
