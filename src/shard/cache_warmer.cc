#include "shard/cache_warmer.h"

namespace pagestore {
namespace {

constexpr Duration kHotKeysTimeout = 1s;
constexpr Duration kMaxWarmDuration = 5s;

}  // namespace

Task<> load_hot_pages(const WorkerContext& context, HostedDatabase& database, ShardId source_id,
                      HashRange range, ShardStore& store) {
  const ShardPlacement* source = database.get_route().find_placement(source_id);
  if (source == nullptr || source->replicas.empty()) co_return;
  const auto keys = co_await context.endpoint.call(
      source->replicas.front().address, GetHotKeysRequest{database.get_id(), source_id, range},
      kHotKeysTimeout);
  if (!keys) co_return;
  const TimePoint deadline = context.runtime.get_time() + kMaxWarmDuration;
  for (const PageKey& key : *keys) {
    if (context.runtime.get_time() >= deadline) break;
    if (is_dependent(key)) continue;
    std::ignore = co_await store.read_value(key, store.get_position().lsn);
    co_await yield_to_io(context.runtime);
  }
}

}  // namespace pagestore
