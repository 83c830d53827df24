#include "shard/serving/read_service.h"

#include "base/error_reason.h"
#include "base/metrics.h"
#include "base/test_hook.h"
#include "base/trace.h"
#include "base/version.h"
#include "net/byte_stream.h"
#include "postgres/free_space_map.h"
#include "postgres/page_verification.h"
#include "protocol/read_access.h"
#include "runtime/concurrency.h"
#include "shard/serving/fsm_replay.h"
#include "shard/serving/page_reply_finisher.h"
#include "shard/validation_wait.h"
#include "storage/verification/evidence.h"

namespace pagestore {
namespace {

// Keys of one request whose reads overlap.
constexpr size_t kMaxConcurrentKeyCount = 32;
constexpr size_t kMaxConcurrentSearchCount = 3;  // The most stripes of default size in an FSM leaf.
constexpr size_t kMaxReplyBytesPerConnection = 8 * kMiB;
// Of all results of one request of several keys, if they grow with the history of a key.
constexpr size_t kMaxHistoryBytes = 4 * kMiB;
constexpr size_t kMaxKeyErrorBytes = 2 * kKiB;
// Beyond this many requests in progress, a server that is short of memory lets no more wait.
constexpr size_t kMinSheddingRequestCount = 1024;
// Requests of more keys, such as scans and FSM resolution, are a flow of their own.
constexpr size_t kMaxPointKeyCount = 4;
constexpr size_t kReadAheadKeyCount = 32;
// The device needs about as long for this many adjacent pages as for one random read.
constexpr size_t kReadAheadKeysPerSlot = 5;
// Clients start with a wait of up to 500 ms less than kMaxReplayWait, and end it up to 50 ms before
// the deadline.
constexpr Duration kMinClientDelay = 700ms;
constexpr Duration kMaxReplyMargin = 60ms;
// The client then tries the other replicas.
constexpr Duration kMaxLeaseWait = 1s;

// FSM updates are only the input of a page whose own shard has a lease.
template <typename Request>
constexpr bool kNeedsLease =
    std::is_same_v<Request, GetPagesRequest> || std::is_same_v<Request, GetSizesRequest>;

struct Metrics {
  Counter& keys = get_counter("shard_read_keys_total", "Keys read");
  Counter& failed_keys = get_counter("shard_failed_keys_total", "Keys whose read failed");
  Counter& abandoned =
      get_counter("shard_abandoned_reads_total",
                  "Queued reads dropped after their deadline or their connection's end");
  Counter& waits = get_counter("shard_replay_waits_total", "Reads that waited for their LSN");
};

Metrics process_metrics;
DurationHistogram read_durations("shard_read_seconds", "Time to answer a read request");

Metrics& get_metrics() { return process_metrics; }

template <typename Request>
Status check_keys(const Request& request) {
  constexpr bool kReadsPages = std::is_same_v<Request, GetPagesRequest>;
  constexpr size_t kMaxKeyCount = kReadsPages ? kMaxPagesPerRead : kMaxKeysPerRequest;
  if (request.keys.size() > kMaxKeyCount) {
    return make_error(ErrorCode::kInvalidArgument, "key_count={} exceeds the limit of {}",
                      request.keys.size(), kMaxKeyCount);
  }
  if (request.target.not_modified_since > request.target.lsn) {
    return make_error(ErrorCode::kInvalidArgument, "not_modified_since={} is above lsn={}",
                      request.target.not_modified_since, request.target.lsn);
  }
  for (const PageKey& key : request.keys) {
    const bool has_wrong_type = !std::is_same_v<Request, ExplainRequest> &&
                                key.is_size_key() != std::is_same_v<Request, GetSizesRequest>;
    if (has_wrong_type || key.fork > Fork::kInit) {
      return make_error(ErrorCode::kInvalidArgument, "key={} is not valid for this read", key);
    }
  }
  return {};
}

Duration get_max_replay_wait(const ShardReplica& replica, const ReadTarget& target) {
  // The client repeats such a read with no wait left, and would otherwise poll.
  if (target.max_replay_wait_ms == 0 && !target.is_hedge && replica.is_recovering_to(target.lsn)) {
    return 1s;
  }
  return std::min<Duration>(kMaxReplayWait, target.max_replay_wait_ms * 1ms);
}

// Returns true if the read has spent kMinClientDelay in its client, as the backlog of an overload
// has. A client deducts that time from the wait for replay, unless the deadline limits the wait.
bool was_delayed(Scheduler& scheduler, const ReadTarget& target, TimePoint deadline) {
  const Duration replay_wait = target.max_replay_wait_ms * 1ms;
  return replay_wait < kMaxReplayWait - kMinClientDelay &&
         scheduler.get_time() + replay_wait + kMaxReplyMargin < deadline;
}

// What the reads of one request's keys share.
struct ReadSource : ReadSnapshot {
  RpcChannel& channel;
  TimePoint deadline;
  bool is_delayed = false;                      // See was_delayed.
  const ReplyLimiter* reply_limiter = nullptr;  // Set if the request has a reservation.
  bool (*is_under_memory_pressure)() = nullptr;
  // Value::history_start_lsn of the FSM leaves that a client has read, for check_fsm_leaves.
  mutable std::vector<std::pair<PageKey, Lsn>> fsm_leaves;
};

// Call it after each wait in a queue, so that no work is spent on an answer that nobody receives.
Status check_caller_waits(const ReadSource& source, TimePoint now) {
  if (now < source.deadline && !source.channel.is_closed()) [[likely]]
    return {};
  get_metrics().abandoned.Increment();
  return make_error(ErrorCode::kOverloaded, "the read was still queued at its deadline");
}

Result<PageReply> make_page_reply(const ReadSource& source, const GetPagesRequest& request,
                                  const PageKey& key, const ValuePtr& value) {
  const Lsn lsn = request.target.lsn;
  if (value->orphan_delta_lsn != Lsn{}) {
    return make_error(ErrorCode::kCorruption, ErrorReason::kOrphanDelta,
                      "key={} at lsn={} has a delta at lsn={} but no page to apply it to", key, lsn,
                      value->orphan_delta_lsn);
  }
  if (value->page && postgres::is_invalid_page_marker(*value->page) &&
      !request.target.skips_range_check) [[unlikely]] {
    return postgres::make_invalid_page_error(key, lsn);
  }
  if (key.fork == Fork::kFsm && postgres::is_fsm_leaf_block(key.block) &&
      !request.target.skips_range_check) [[unlikely]] {
    source.fsm_leaves.emplace_back(key, value->history_start_lsn);
  }
  return PageReply{.page = value->page ? Buffer(value, *value->page) : Buffer(),
                   .crc = compute_reply_crc(value->page_crc, request.target.database_id, key, lsn)};
}

Task<Result<PageReply>> read_item(const ReadSource& source, const GetPagesRequest& request,
                                  PageKey key) {
  CO_ASSIGN_OR_RETURN(const ValuePtr value,
                      co_await source.store->read_value(key, source.lsn, source.deadline));
  co_return make_page_reply(source, request, key, value);
}

Task<Result<ForkSize>> read_item(const ReadSource& source, const GetSizesRequest& /*request*/,
                                 PageKey key) {
  CO_ASSIGN_OR_RETURN(const ValuePtr value,
                      co_await source.store->read_value(key, source.lsn, source.deadline));
  co_return co_await resolve_fork_size(
      {source.replica->get_database().get_client(), {source.deadline}}, key.get_fork_id(),
      value->size, value->candidate_block_count, source.lsn);
}

auto read_item(const ReadSource& source, const GetFsmUpdatesRequest& request, PageKey key) {
  return source.store->find_fsm_updates(key, request.filter, source.lsn);
}

auto read_item(const ReadSource& source, const ExplainRequest& /*request*/, PageKey key) {
  return source.store->explain(key, source.lsn);
}

// A client takes kTimeout for an LSN that is not replayed, and would not retry.
Error make_read_error(Error store_error) {
  if (store_error.code == ErrorCode::kTimeout) store_error.code = ErrorCode::kUnavailable;
  if (store_error.message.size() > kMaxKeyErrorBytes) {
    store_error.message.resize(kMaxKeyErrorBytes);
    store_error.message.shrink_to_fit();
  }
  return store_error;
}

template <typename Item>
KeyResult<Item> make_key_result(Result<Item> result) {
  if (result) return KeyResult<Item>(std::in_place_index<0>, std::move(*result));
  get_metrics().failed_keys.Increment();
  return make_read_error(std::move(result.error()));
}

// Replaces the result of each leaf whose check fails. Waits for other shards, so the caller must
// hold no slot of the scheduler.
template <typename Item>
Task<Result<bool>> check_fsm_leaves(Runtime& runtime, const ReadSource& source,
                                    std::span<const PageKey> keys,
                                    std::vector<KeyResult<Item>>& results) {
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): outlives its tasks.
  const auto check_leaf = [&](size_t leaf_index) -> Task<Status> {
    const auto [key, history_start_lsn] = source.fsm_leaves[leaf_index];
    const Status status = co_await check_fsm_leaf_evidence(
        {source.replica->get_database().get_client(), {source.deadline}}, key, history_start_lsn,
        source.lsn);
    for (size_t index = 0; index < keys.size() && !status; ++index) {
      if (keys[index] == key) results[index] = make_key_result<Item>(Failure(status.error()));
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(runtime, source.fsm_leaves.size(),
                                               kMaxConcurrentKeyCount, check_leaf));
  co_return true;
}

bool has_verification_failure(const auto& results) {
  return std::ranges::any_of(results, [](const auto& result) {
    const Error* const error = std::get_if<Error>(&result);
    return error != nullptr && storage::is_verification_failure(*error);
  });
}

// Only the primary repairs damage, and knows whether that is possible. kUnavailable makes a client
// refresh its route and read there.
Error defer_damage_to_primary(const ShardReplica& replica, Error error) {
  if (error.code == ErrorCode::kCorruption && !replica.is_primary() &&
      !storage::is_verification_failure(error)) {
    error.code = ErrorCode::kUnavailable;
  }
  return error;
}

// Returns the error of the whole request if a key is deferred. A C++ client would accept a key's
// kUnavailable as the answer, and discard the primary's kCorruption.
template <typename Item>
Status check_deferred_damage(const ShardReplica& replica,
                             const std::vector<KeyResult<Item>>& results) {
  if (replica.is_primary() || has_verification_failure(results)) return {};
  for (const KeyResult<Item>& result : results) {
    const Error* const error = std::get_if<Error>(&result);
    if (error != nullptr && error->code == ErrorCode::kCorruption) [[unlikely]] {
      return Failure(defer_damage_to_primary(replica, *error));
    }
  }
  return {};
}

// kCorruption tells a client that no replica serves the version any longer.
void defer_pending_finding(ShardReplica& replica, std::optional<PageKey> key, Error& error) {
  if (!storage::is_verification_failure(error) || replica.are_failures_final(key)) return;
  error.code = ErrorCode::kUnavailable;
  error.reason = ErrorReason::kPendingFinding;
  error.message.insert(0, "a finding is not final yet: ");
}

// The last step before a reply. Returns the error of the whole request, if it has one.
template <typename Request>
Status finish_results(const ReadSource& source, const Request& request,
                      std::vector<KeyResult<typename Request::Item>>& results) {
  RETURN_IF_ERROR(check_deferred_damage(*source.replica, results));
  bool has_value = false;
  for (size_t index = 0; index < results.size(); ++index) {
    Error* const error = std::get_if<Error>(&results[index]);
    has_value |= error == nullptr;
    if (error != nullptr) defer_pending_finding(*source.replica, request.keys[index], *error);
  }
  if (!kNeedsLease<Request> || !has_value) return {};
  return source.replica->get_read_lease().check_reply(source.lease);
}

template <typename T>
ReadResponse<T> make_response(ShardReplica& replica, T result) {
  const auto [epoch, revision] = replica.get_database().get_route().get_version();
  return {std::move(result), epoch, revision};
}

template <typename Request>
ReadScheduler::FlowId get_flow_id(const Request& request, const ReadSource& source) {
  return {request.target.database_id, request.keys.size() > kMaxPointKeyCount, source.is_delayed};
}

// Cached pages need none, because reads that wait for the object store can hold all permits.
template <typename Request>
bool needs_fsm_permit(const ReadSource& source, const Request& request) {
  return !request.target.skips_range_check &&
         std::ranges::any_of(request.keys, [&](const PageKey& key) {
           return key.fork == Fork::kFsm &&
                  (key.is_size_key() || !source.store->has_cached_value(key, source.lsn));
         });
}

Task<Status> acquire_fsm_permit(const ReadSource& source, const PageKey& first_key,
                                StoreOutageDetector& detector,
                                std::optional<FsmReadLimiter::Permit>& output) {
  HostedDatabase& database = source.replica->get_database();
  FsmReadLimiter& limiter = database.get_fsm_read_limiter(source.is_delayed);
  return limiter.acquire_permit({first_key, source.lsn, source.deadline}, detector,
                                database.get_client(), output);
}

template <typename T>
Task<T> run_in_slot(ReadScheduler::Slot slot, Task<T> task) {
  const ReadScheduler::Slot held_slot = std::move(slot);
  co_return co_await task;
}

// Returns true if at least half of keys follow their predecessor within two blocks.
bool is_scan(std::span<const PageKey> keys) {
  size_t adjacent_count = 0;
  for (size_t index = 1; index < keys.size(); ++index) {
    adjacent_count += keys[index].block - keys[index - 1].block <= 2;
  }
  return 2 * adjacent_count >= keys.size();
}

// A history has any size, and a search for FSM updates holds thousands of entries of each layer.
template <typename Request>
size_t get_max_concurrent_key_count(const Request& request) {
  if constexpr (requires { request.filter; }) {
    return request.filter.includes_overwritten ? 1 : kMaxConcurrentSearchCount;
  }
  return std::is_same_v<Request, ExplainRequest> ? 1 : kMaxConcurrentKeyCount;
}

// Adds the size of result to list_bytes if it is a list, and checks the sum.
template <typename Item>
Status count_list_bytes(const KeyResult<Item>& result, size_t key_count, size_t& list_bytes) {
  if constexpr (std::ranges::range<Item>) {
    if (const Item* list = std::get_if<Item>(&result)) list_bytes += std::span(*list).size_bytes();
  }
  if (list_bytes <= kMaxHistoryBytes) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the results of key_count={} keys exceed the limit of {} bytes; request one "
                    "key at a time",
                    key_count, kMaxHistoryBytes);
}

// Reads the keys of one request, each in its own turn.
template <typename Request, typename Item = typename Request::Item>
Task<Result<std::vector<KeyResult<Item>>>> read_each_key(Runtime& runtime, ReadScheduler& scheduler,
                                                         const ReadSource& source,
                                                         const Request& request) {
  const std::span<const PageKey> keys = request.keys;
  const ReadScheduler::FlowId flow_id = get_flow_id(request, source);
  std::unique_ptr<ValueBatch> batch;
  std::vector<KeyResult<Item>> results(keys.size());
  std::deque<std::pair<size_t, Future<Result<Item>>>> pending_reads;
  const size_t max_pending_count = get_max_concurrent_key_count(request);
  size_t list_bytes = 0;
  TaskGroup tasks;
  for (size_t index = 0; index < keys.size() || !pending_reads.empty();) {
    if (index == keys.size() || pending_reads.size() == max_pending_count) {
      KeyResult<Item>& result = results[pending_reads.front().first];
      result = make_key_result(co_await pending_reads.front().second);
      CO_RETURN_IF_ERROR(count_list_bytes<Item>(result, keys.size(), list_bytes));
      pending_reads.pop_front();
      continue;
    }
    if (std::is_same_v<Request, GetPagesRequest> && index % kReadAheadKeyCount == 0) {
      const auto next_keys = keys.subspan(index, std::min(kReadAheadKeyCount, keys.size() - index));
      batch.reset();
      if (is_scan(next_keys)) {
        ReadScheduler::Slot slot = co_await scheduler.wait_for_turn(flow_id);
        slot.set_weight(next_keys.size() / kReadAheadKeysPerSlot + 1);
        batch = co_await source.store->read_ahead(next_keys, source.lsn);
      }
    }
    ReadScheduler::Slot slot = co_await scheduler.wait_for_turn(flow_id);
    CO_RETURN_IF_ERROR(check_caller_waits(source, runtime.get_time()));
    // Each failure ends a reservation, so the last requests complete.
    if (source.reply_limiter != nullptr && source.reply_limiter->is_overcommitted() &&
        source.is_under_memory_pressure()) [[unlikely]] {
      co_return make_error(ErrorCode::kOverloaded,
                           "the memory budget is exceeded by the replies of many connections");
    }
    for (size_t distance = 1; distance <= ShardStore::kPrefetchDistance; ++distance) {
      if (index + distance < keys.size())
        source.store->prefetch_value(keys[index + distance], distance);
    }
    const ValuePtr value = batch ? batch->try_read_value(index % kReadAheadKeyCount) : nullptr;
    if (!value) {
      pending_reads.emplace_back(
          index, start_task(runtime, tasks,
                            run_in_slot(std::move(slot), read_item(source, request, keys[index]))));
    } else if constexpr (std::is_same_v<Request, GetPagesRequest>) {
      results[index] = make_key_result(make_page_reply(source, request, keys[index], value));
    }
    ++index;
  }
  co_return results;
}

static_assert(ReadScheduler::kPrefetchDistance == ShardStore::kPrefetchDistance);

}  // namespace

ReadService::ReadService(const WorkerContext& context, ShardReplicaTable& replicas,
                         const StorageOptions& options)
    : context_(context),
      replicas_(replicas),
      scheduler_(context.runtime, {}),
      serves_above_cutover_(is_test_hook_active("defect.shard.serve_above_cutover")),
      reply_limiter_(context.runtime, kMaxReplyBytesPerConnection, options.reply_buffer_bytes),
      canceller_(context.runtime, options.max_running_read_count),
      is_under_memory_pressure_(options.is_under_memory_pressure) {
  const auto handle_keys = [&]<typename Request>(std::type_identity<Request>) {
    handlers_.handle_request<Request>(tasks_,
                                      std::bind_front(&ReadService::read_keys<Request>, this));
  };
  handlers_.handle_request<GetPagesRequest>(tasks_,
                                            std::bind_front(&ReadService::read_pages, this));
  handle_keys(std::type_identity<GetSizesRequest>());
  handle_keys(std::type_identity<GetFsmUpdatesRequest>());
  handle_keys(std::type_identity<ExplainRequest>());
  handlers_.handle_request<ListForksRequest>(tasks_,
                                             std::bind_front(&ReadService::list_forks, this));
  handlers_.handle_request<GetReadLatenciesRequest>(
      tasks_, std::bind_front(&ReadService::get_latencies, this));
}

Task<Result<RecentLatencies>> ReadService::get_latencies(GetReadLatenciesRequest request,
                                                         RpcChannelPtr /*channel*/) {
  co_return latencies_.get_latencies(request.database_id);
}

void ReadService::sample_channel(const RpcChannelPtr& channel) {
  constexpr size_t kMaxSampleCount = 128;  // Each costs a system call in detect_stalled_reply.
  if (sampled_channels_.size() < kMaxSampleCount && !sampled_channels_.contains(channel.get())) {
    sampled_channels_.emplace(channel.get(), ChannelSample{channel, context_.runtime.get_time()});
  }
}

bool ReadService::detect_stalled_reply() {
  constexpr Duration kSampleDuration = 2s;  // Exceeds two retransmission timeouts.
  const bool is_stalled = std::ranges::any_of(sampled_channels_, [](const auto& entry) {
    const RpcChannelPtr channel = entry.second.channel.lock();
    ByteStream* const stream = channel ? find_byte_stream(*channel) : nullptr;
    return stream != nullptr && stream->is_send_stalled();
  });
  const TimePoint now = context_.runtime.get_time();
  absl::erase_if(sampled_channels_, [&](const auto& entry) {
    return now >= entry.second.start_time + kSampleDuration;
  });
  return is_stalled;
}

template <typename T>
Task<Result<T>> ReadService::run_while_attached(const ReadTarget& target, Task<Result<T>> read) {
  constexpr Duration kCheckInterval = 250ms;
  std::optional<Result<T>> result;
  Signal finished(context_.runtime);
  TaskGroup tasks;
  tasks.spawn(store_result(std::move(read), result, finished));
  while (!result) {
    co_await finished.wait_until(context_.runtime.get_time() + kCheckInterval);
    if (!result && replicas_.find_pointer({target.database_id, target.shard_id}) == nullptr) {
      co_return make_error(ErrorCode::kUnavailable, "shard_id={} has left this server",
                           target.shard_id);
    }
  }
  co_return std::move(*result);
}

Status ReadService::check_request_count() const {
  if (tasks_.get_task_count() <= kMinSheddingRequestCount || !is_under_memory_pressure_())
    return {};
  return make_error(ErrorCode::kOverloaded,
                    "the memory budget is exceeded with request_count={} in progress",
                    tasks_.get_task_count());
}

Task<Result<ReadDecision>> ReadService::admit(const ReadTarget& target,
                                              std::span<const PageKey> keys, bool needs_lease,
                                              TimePoint request_deadline) {
  CO_ASSIGN_OR_RETURN(const ShardReplicaTable::ReplicaPtr replica,
                      replicas_.get_replica(target.database_id, target.shard_id));
  replica->advance_for_read(target);
  const ReadCheckOptions options{needs_lease, serves_above_cutover_};
  Result<ReadDecision> decision = check_readable(replica, target, keys, options);
  const bool is_refused = decision && std::holds_alternative<Refusal>(*decision);
  if (target.is_hedge && !is_refused && !replica->accepts_hedge(target.lsn)) [[unlikely]] {
    co_return make_error(ErrorCode::kUnavailable, "shard_id={} is catching up or cold",
                         target.shard_id);
  }
  // A failback needs a counted read. This one can wait for the manifest before it is counted, or
  // be a read of another shard, which is no load.
  if (replica->get_read_count() == 0 && lacks_stored_layers(*replica)) replica->count_reads(1);
  std::optional<TimePoint> deadline;
  TimePoint max_lease_deadline = request_deadline - kMaxReplyMargin;
  while (const ReadWait* const wait = decision ? std::get_if<ReadWait>(&*decision) : nullptr) {
    CO_RETURN_IF_ERROR(check_request_count());
    const TimePoint now = context_.runtime.get_time();
    max_lease_deadline = std::min(max_lease_deadline, now + kMaxReplayWait);  // Of the first wait.
    if (*wait == ReadWait::kLease) {
      CO_RETURN_IF_ERROR(co_await replica->get_read_lease().wait_until_valid(
          std::min(max_lease_deadline, now + kMaxLeaseWait)));
      // The reply checks the lease again.
      co_return co_await admit(target, keys, /*needs_lease=*/false, request_deadline);
    }
    if (!deadline) deadline = now + get_max_replay_wait(*replica, target);
    if (*wait == ReadWait::kValidation) {
      CO_RETURN_IF_ERROR(
          co_await wait_until_readable(replica->get_database(), target.lsn, *deadline));
    } else {
      get_metrics().waits.Increment();
      CO_RETURN_IF_ERROR(co_await replica->wait_until_decidable(
          target.lsn, get_replay_lsn(*replica, target, keys), *deadline));
    }
    decision = check_readable(replica, target, keys, options);
  }
  co_return decision;
}

template <typename Request>
Task<Result<typename Request::Response>> ReadService::read_keys(Request request,
                                                                RpcChannelPtr channel,
                                                                TimePoint deadline) {
  using Response = typename Request::Response;
  const DurationObserver observer(read_durations, context_.runtime);
  const auto database_observer = latencies_.observe_read(request.target.database_id);
  constexpr bool kReadsPages = std::is_same_v<Request, GetPagesRequest>;
  trace_read(TraceEvent::kReadReceived, request);
  CO_RETURN_IF_ERROR(check_keys(request));
  CO_ASSIGN_OR_RETURN(ReadDecision decision,
                      co_await admit(request.target, request.keys, kNeedsLease<Request>, deadline));
  if (auto* refusal = std::get_if<Refusal>(&decision)) co_return Response(std::move(*refusal));
  trace_read(TraceEvent::kReadAdmitted, request);
  ReadSource source{std::move(std::get<ReadSnapshot>(decision)), *channel, deadline};
  ShardReplica& replica = *source.replica;
  CO_RETURN_IF_ERROR(check_read_access(replica.get_database().get_route(), *channel));
  if (kReadsPages && replica.get_read_lease().needs_key_checks() && !request.keys.empty())
      [[unlikely]] {
    CO_RETURN_IF_ERROR(co_await replica.get_read_lease().check_keys(request.keys));
  }
  if (is_stopped_) [[unlikely]] {
    // The exit comes first. Unlike a refusal, a closed connection takes no retry token.
    co_await sleep_for(context_.runtime, 2s);
    co_return make_error(ErrorCode::kUnavailable, "the server is stopping");
  }
  source.is_delayed = was_delayed(context_.runtime, request.target, deadline);
  // The controller splits and replicates for the counted reads, which omit those of replay.
  if (!request.target.skips_range_check) replica.count_reads(request.keys.size());
  get_metrics().keys.Increment(static_cast<double>(request.keys.size()));
  if (kReadsPages) sample_channel(channel);
  const bool is_single = request.keys.size() == 1;
  ReplyLimiter::Reservation reservation;
  if (kReadsPages && !is_single) {
    if (channel->get_queued_bytes() > 0 || reply_limiter_.is_overcommitted()) {
      CO_RETURN_IF_ERROR(check_request_count());
    }
    source.reply_limiter = &reply_limiter_;
    source.is_under_memory_pressure = is_under_memory_pressure_;
    CO_ASSIGN_OR_RETURN(reservation, co_await reply_limiter_.reserve_bytes(
                                         channel, request.keys.size() * kPageSize, deadline));
  }
  std::optional<Semaphore::Permit> listing_permit;
  if constexpr (std::ranges::range<typename Request::Item>) {
    CO_ASSIGN_OR_RETURN(
        auto permit,
        co_await replica.get_database().get_listing_limiter().acquire_permit(channel, deadline));
    if (permit) listing_permit.emplace(std::move(*permit));
  }
  // Other clients need this permit, so it is never held during a wait for the connection.
  std::optional<FsmReadLimiter::Permit> fsm_permit;
  bool needs_permit = needs_fsm_permit(source, request);
  if (needs_permit) [[unlikely]] {
    CO_RETURN_IF_ERROR(
        co_await acquire_fsm_permit(source, request.keys.front(), outage_detector_, fsm_permit));
  }
  const ReadScheduler::FlowId flow_id = get_flow_id(request, source);
  CO_ASSIGN_OR_RETURN(AdmissionQueue::Entry entry, scheduler_.admit_request(flow_id, deadline));
  std::optional slot =
      co_await scheduler_.wait_for_turn(flow_id, [&source, &request](size_t distance) {
        if (request.keys.size() == 1) source.store->prefetch_value(request.keys.front(), distance);
      });
  entry.reset();
  if (kReadsPages && is_single && reply_limiter_.is_queue_full(*channel)) [[unlikely]] {
    slot.reset();
    fsm_permit.reset();
    CO_ASSIGN_OR_RETURN(reservation,
                        co_await reply_limiter_.reserve_bytes(channel, kPageSize, deadline));
    needs_permit = needs_fsm_permit(source, request);
    if (needs_permit) {
      CO_RETURN_IF_ERROR(
          co_await acquire_fsm_permit(source, request.keys.front(), outage_detector_, fsm_permit));
    }
    slot.emplace(co_await scheduler_.wait_for_turn(flow_id));
  }
  CO_RETURN_IF_ERROR(check_caller_waits(source, context_.runtime.get_time()));
  ReadCanceller& canceller = needs_permit && !fsm_permit ? outage_canceller_ : canceller_;
  if (!is_single) {
    slot.reset();
    auto read = read_each_key(context_.runtime, scheduler_, source, request);
    if (lacks_stored_layers(replica)) read = run_while_attached(request.target, std::move(read));
    auto results = co_await canceller.run_until(deadline, std::move(read));
    if (results && !source.fsm_leaves.empty()) {
      fsm_permit.reset();
      const auto checked = co_await canceller_.run_until(
          deadline, check_fsm_leaves(context_.runtime, source, request.keys, *results));
      if (!checked) results = Failure(checked.error());
    }
    if (results) {
      CO_RETURN_IF_ERROR(finish_results(source, request, *results));
      co_return make_response(replica, std::move(*results));
    }
    if (results.error().code != ErrorCode::kUnavailable) co_return Failure(results.error());
    // As the error of the request, this would tell the client to avoid the replica.
    co_return make_response(replica, std::vector<KeyResult<typename Request::Item>>(
                                         request.keys.size(), results.error()));
  }
  trace_read(TraceEvent::kReadStarted, request);
  auto read = read_item(source, request, request.keys.front());
  if (lacks_stored_layers(replica)) read = run_while_attached(request.target, std::move(read));
  std::vector<KeyResult<typename Request::Item>> results;
  results.push_back(make_key_result(co_await canceller.run_until(deadline, std::move(read))));
  if (!source.fsm_leaves.empty()) [[unlikely]] {
    slot.reset();
    fsm_permit.reset();
    const auto checked = co_await canceller_.run_until(
        deadline, check_fsm_leaves(context_.runtime, source, request.keys, results));
    if (!checked) results.front() = make_read_error(checked.error());
  }
  CO_RETURN_IF_ERROR(finish_results(source, request, results));
  trace_read(TraceEvent::kReadFinished, request);
  co_return make_response(replica, std::move(results));
}

Task<Result<GetPagesRequest::Response>> ReadService::read_pages(GetPagesRequest request,
                                                                RpcChannelPtr channel,
                                                                TimePoint deadline) {
  const PageReplyFinisher finisher(context_.runtime, request.target);
  auto response = co_await read_keys(std::move(request), std::move(channel), deadline);
  if (response) finisher.finish_response(*response);
  co_return response;
}

Task<Result<ListForksRequest::Response>> ReadService::list_forks(ListForksRequest request,
                                                                 RpcChannelPtr channel,
                                                                 TimePoint deadline) {
  using Response = ListForksRequest::Response;
  CO_ASSIGN_OR_RETURN(ReadDecision decision,
                      co_await admit(request.target, {}, /*needs_lease=*/false, kNoDeadline));
  if (auto* refusal = std::get_if<Refusal>(&decision)) co_return Response(std::move(*refusal));
  const ReadSnapshot& snapshot = std::get<ReadSnapshot>(decision);
  ShardReplica& replica = *snapshot.replica;
  CO_ASSIGN_OR_RETURN(
      const auto permit,
      co_await replica.get_database().get_listing_limiter().acquire_permit(channel, deadline));
  Result<std::vector<ForkId>> fork_ids = co_await snapshot.store->list_forks(request.target.lsn);
  if (!fork_ids) {
    defer_pending_finding(replica, std::nullopt, fork_ids.error());
    co_return Failure(defer_damage_to_primary(replica, make_read_error(fork_ids.error())));
  }
  co_return make_response(replica, std::move(*fork_ids));
}

}  // namespace pagestore
