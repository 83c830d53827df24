#include "storage/storage_context.h"

#include <algorithm>

#include "storage/version/memory_layer.h"

namespace pagestore::storage {
namespace {

constexpr size_t kTypicalIndexBlockBytes = 4 * kKiB;
constexpr size_t kConcurrentFlushCount = 4;
constexpr size_t kConcurrentMergeCount = 2;
constexpr Duration kCleanupDelay = 100ms;

}  // namespace

StorageContext::StorageContext(Runtime& runtime, ObjectStore& object_store, StorageOptions options)
    : runtime(runtime),
      object_store(object_store),
      options(std::move(options)),
      disk_cache(runtime, object_store, this->options, metrics, findings),
      index_cache(this->options.block_cache_bytes, kTypicalIndexBlockBytes),
      page_cache(this->options.page_cache_bytes, sizeof(Value)),
      flush_permits(runtime, kConcurrentFlushCount),
      small_merge_permits(runtime, kConcurrentMergeCount),
      large_merge_permits(runtime, kConcurrentMergeCount),
      prefetch_permits(runtime, 1),
      cleanup_timer_(runtime) {}

void StorageContext::retire(std::shared_ptr<const void> object) {
  if (std::ranges::count(retired_objects_, object) == 0)
    retired_objects_.push_back(std::move(object));
  schedule_cleanup();
}

void StorageContext::add_buffered_bytes(int64_t increase) {
  buffered_bytes += increase;
  metrics.write_buffer_bytes.Increment(static_cast<double>(increase));
}

void StorageContext::add_layer_holder(const MemoryLayer& layer) {
  add_buffered_bytes(-repeated_bytes_.emplace(&layer, layer.get_byte_count())->second);
}

void StorageContext::remove_layer_holder(const MemoryLayer& layer) {
  if (const auto entry = repeated_bytes_.extract(&layer)) add_buffered_bytes(entry.mapped());
}

void StorageContext::schedule_cleanup() {
  if (std::exchange(is_cleanup_scheduled_, true)) return;
  cleanup_timer_.start(kCleanupDelay, [this] { run_cleanup(); });
}

void StorageContext::run_cleanup() {
  is_cleanup_scheduled_ = false;
  for (std::shared_ptr<const void>& object : retired_objects_) {
    if (object.use_count() > 1) continue;
    runtime.offload([object = std::move(object)]() mutable { object.reset(); }, [] {});
  }
  std::erase(retired_objects_, nullptr);
  if (disk_cache.remove_unused_files() || !retired_objects_.empty()) schedule_cleanup();
}

}  // namespace pagestore::storage
