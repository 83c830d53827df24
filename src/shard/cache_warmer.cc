#include "shard/cache_warmer.h"

namespace pagestore {
namespace {

constexpr Duration kHotKeysTimeout = 1s;
constexpr Duration kMaxWarmDuration = 2s;
// Hides the object store's latency. More readers would delay the other shards of the worker.
constexpr size_t kReaderCount = 4;
// Leaves most of the event loop's time to the reads of other shards.
constexpr Duration kReadInterval = 2ms;

// Reads from the front of keys, which it shares with concurrent calls.
Task<Status> read_keys(Runtime& runtime, ShardStore& store, std::span<const PageKey>& keys,
                       TimePoint deadline) {
  while (!keys.empty() && runtime.get_time() < deadline) {
    const PageKey key = std::exchange(keys, keys.subspan(1)).front();
    if (is_dependent(key)) continue;
    std::ignore = co_await store.read_value(key, store.get_position().lsn);
    co_await sleep_for(runtime, kReadInterval);
  }
  co_return {};
}

}  // namespace

Task<> load_hot_pages(const WorkerContext& context, HostedDatabase& database, ShardId shard_id,
                      ShardStore& store) {
  const ShardPlacement* source = database.get_route().find_placement(shard_id);
  if (source == nullptr || source->replicas.empty()) co_return;
  const HashRange range = database.get_map().get_shard(shard_id).range;
  const auto keys = co_await context.endpoint.call(
      source->replicas.front().address, GetHotKeysRequest{database.get_id(), shard_id, range},
      kHotKeysTimeout);
  if (!keys) co_return;
  const TimePoint deadline = context.runtime.get_time() + kMaxWarmDuration;
  std::span<const PageKey> remaining_keys = *keys;
  std::vector<Task<Status>> readers;
  while (readers.size() < kReaderCount) {
    readers.push_back(read_keys(context.runtime, store, remaining_keys, deadline));
  }
  co_await wait_for_all(context.runtime, std::move(readers));
}

}  // namespace pagestore
