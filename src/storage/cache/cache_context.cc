#include "storage/cache/cache_context.h"

#include <algorithm>

#include "base/test_hook.h"
#include "runtime/concurrency.h"

namespace pagestore::storage {
namespace {

constexpr size_t kTypicalIndexBlockBytes = 2 * kKiB;
constexpr Duration kCleanupDelay = 100ms;

// Makes the merges of a small database write summary layers.
StorageOptions force_summaries(StorageOptions options) {
  options.page_cache_bytes = 4 * kMiB;
  options.flush_threshold_bytes = 1 * kMiB;
  options.uses_direct_io = true;
  options.compaction_fanout = 2;
  options.max_plain_merge_flush_count = 0;
  return options;
}

}  // namespace

CacheContext::CacheContext(Runtime& runtime, ObjectStore& object_store, StorageOptions options)
    : runtime(runtime),
      object_store(object_store),
      options(is_test_hook_active("force.storage.summaries") ? force_summaries(std::move(options))
                                                             : std::move(options)),
      disk_cache(runtime, object_store, this->options, metrics, findings),
      index_cache(this->options.block_cache_bytes, kTypicalIndexBlockBytes),
      page_cache(this->options.page_cache_bytes, sizeof(Value)),
      cleanup_timer_(runtime) {}

void CacheContext::retire(std::shared_ptr<const void> object) {
  if (object.use_count() == 1) {
    destroy_on_thread_pool(runtime, std::move(object));
  } else if (std::ranges::count(retired_objects_, object) == 0) {
    retired_objects_.push_back(std::move(object));
  }
  schedule_cleanup();
}

void CacheContext::trim_caches() {
  if (!cache_sizer_.needs_update()) return;
  const TimePoint now = runtime.get_time();
  cache_sizer_.update_capacities(now);
  page_cache.set_capacity(cache_sizer_.get_page_cache_bytes(), now);
  index_cache.set_capacity(cache_sizer_.get_index_cache_bytes(), now);
}

void CacheContext::schedule_cleanup() {
  if (std::exchange(is_cleanup_scheduled_, true)) return;
  cleanup_timer_.start(kCleanupDelay, [this] { run_cleanup(); });
}

void CacheContext::run_cleanup() {
  is_cleanup_scheduled_ = false;
  for (std::shared_ptr<const void>& object : retired_objects_) {
    if (object.use_count() == 1) destroy_on_thread_pool(runtime, std::move(object));
  }
  std::erase(retired_objects_, nullptr);
  if (disk_cache.remove_unused_files() || !retired_objects_.empty()) schedule_cleanup();
}

}  // namespace pagestore::storage
