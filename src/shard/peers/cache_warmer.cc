#include "shard/peers/cache_warmer.h"

#include "base/metrics.h"
#include "base/test_hook.h"
#include "storage/format/layer_key.h"

namespace pagestore {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr Duration kFirstReportDelay = 1s;
constexpr Duration kReportInterval = 20s;
constexpr Duration kHotKeysTimeout = 1s;
constexpr uint64_t kWarmUpReadCount = 4096;
constexpr Duration kMaxWarmUpDuration = 2s;
// Following takes at most kMaxRoundDuration of the event loop for each pause of kRoundInterval.
constexpr uint64_t kRoundReadCount = 1024;
constexpr Duration kMaxRoundDuration = 15ms;
constexpr Duration kRoundInterval = 50ms;
constexpr Duration kIdleRoundInterval = 1s;
// A key is hot if it recurs within about this many others.
constexpr size_t kKeyHistorySize = 16384;
// A hot page is replayed at most once in this time. Its later pieces are mostly in memory.
constexpr Duration kReloadInterval = 1s;

Counter& loaded_pages =
    get_counter("shard_warmed_pages_total", "Pages loaded because a primary had read them");

Task<> prefetch_layers(std::shared_ptr<ShardStore> store) {
  std::ignore = co_await store->prefetch_layers();
}

}  // namespace

void CacheWarmer::start() {
  if (task_.get_task_count() == 0) task_.spawn(run());
}

void CacheWarmer::stop() {
  task_.cancel_all();
  is_warm_ = false;
  known_read_count_ = 0;
}

Task<> CacheWarmer::run() {
  while (!is_warm_ && (!get_state_().is_caught_up || is_test_hook_active("hold.shard.warm_up"))) {
    co_await sleep_for(context_.runtime, kPollInterval);
  }
  if (!is_warm_) {
    co_await prefetch_until_available();
    std::vector<PageKey> keys = co_await fetch_read_keys(kWarmUpReadCount);
    co_await load_pages(std::move(keys), kMaxWarmUpDuration);
    is_warm_ = true;
  }
  if (get_state_().is_standby && !is_test_hook_active("defect.shard.ignore_hot_keys")) {
    co_await follow_primary();
  }
}

Task<> CacheWarmer::prefetch_until_available() {
  TimePoint report_time = context_.runtime.get_time() + kFirstReportDelay;
  bool is_lost = false;
  TaskGroup report_task;
  for (Backoff backoff(context_.runtime, 50ms, 1s);; co_await backoff.sleep()) {
    const std::shared_ptr<ShardStore> store = get_state_().store;
    const Status status = co_await store->prefetch_layers();
    is_prefetch_failing_ = !status && is_transient(status.error().code) && !is_lost;
    if (!is_prefetch_failing_) co_return;
    if (context_.runtime.get_time() < report_time) continue;
    report_time = context_.runtime.get_time() + kReportInterval;
    report_task.spawn(report_unreadable_layers(is_lost));
  }
}

// Only the primary repairs, and it does not read an object that it has cached.
Task<> CacheWarmer::report_unreadable_layers(bool& is_lost) {
  const std::optional<Address> address = find_remote_primary();
  if (!address) co_return;
  const auto response = co_await context_.endpoint.call(
      *address, FindMissingObjectsRequest{database_.get_id(), shard_id_}, kReportInterval);
  is_lost = !response && response.error().code == ErrorCode::kCorruption;
}

std::optional<Address> CacheWarmer::find_remote_primary() const {
  const ShardPlacement* placement = database_.get_route().find_placement(shard_id_);
  if (placement == nullptr || placement->replicas.empty() ||
      context_.is_at(placement->replicas.front())) {
    return std::nullopt;
  }
  return placement->replicas.front().address;
}

// Keys that are read once would only double the device reads of a shard that exceeds the memory.
Task<> CacheWarmer::follow_primary() {
  struct KeyState {
    uint32_t tag = 0;
    uint32_t load_period = 0;  // In units of kReloadInterval; 0 if the key has not been loaded.
  };
  std::vector<KeyState> key_history(kKeyHistorySize);
  const auto should_skip = [&](const PageKey& key) {
    const uint64_t hash = storage::compute_key_hash(key);
    const auto tag = static_cast<uint32_t>(hash >> 32);
    KeyState& state = key_history[hash % kKeyHistorySize];
    if (state.tag != tag) {
      state = {tag};
      return true;
    }
    // The tag spreads the reloads over the interval.
    const Duration time = context_.runtime.get_time().time_since_epoch() + Duration(tag);
    const auto period = static_cast<uint32_t>(time / kReloadInterval + 1);
    return std::exchange(state.load_period, period) == period;
  };
  std::string manifest_name;
  TaskGroup prefetch_task;
  Duration idle_duration{};  // A busy shard also has single rounds without reads.
  while (get_state_().is_standby) {
    std::vector<PageKey> keys;
    if (get_state_().is_caught_up) {
      const std::string name = get_state_().store->get_pointer().object_name;
      if (prefetch_task.get_task_count() == 0 && std::exchange(manifest_name, name) != name) {
        prefetch_task.spawn(prefetch_layers(get_state_().store));
      }
      keys = co_await fetch_read_keys(kRoundReadCount);
    }
    if (!keys.empty()) idle_duration = {};
    const Duration interval = std::clamp(idle_duration / 4, kRoundInterval, kIdleRoundInterval);
    idle_duration += interval;
    std::erase_if(keys, should_skip);
    if (get_state_().is_standby) co_await load_pages(std::move(keys), kMaxRoundDuration);
    co_await sleep_for(context_.runtime, interval);
  }
}

Task<std::vector<PageKey>> CacheWarmer::fetch_read_keys(uint64_t max_read_count) {
  const std::optional<Address> address = find_remote_primary();
  if (!address) co_return {};
  auto response = co_await context_.endpoint.call(
      *address, GetHotKeysRequest{database_.get_id(), shard_id_, known_read_count_, max_read_count},
      kHotKeysTimeout);
  if (!response) co_return {};
  known_read_count_ = response->read_count;
  co_return std::move(response->keys);
}

Task<> CacheWarmer::load_pages(std::vector<PageKey> keys, Duration max_duration) {
  const std::shared_ptr<ShardStore> store = get_state_().store;
  const TimePoint deadline = context_.runtime.get_time() + max_duration;
  for (const PageKey& key : keys) {
    if (is_dependent(key)) continue;
    if (context_.runtime.get_time() >= deadline) break;
    if (co_await store->read_value(key, store->get_position().lsn)) loaded_pages.Increment();
    co_await yield_to_io(context_.runtime);
  }
}

}  // namespace pagestore
