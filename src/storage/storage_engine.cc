#include "storage/cache_erasure.h"
#include "storage/compaction/compaction_policy.h"
#include "storage/compaction/merged_shard_builder.h"
#include "storage/layered_store.h"

namespace pagestore {
namespace {

// Compaction pressure rises from 0 to kMaxCompactionPressure between these multiples of
// StorageOptions::max_layer_count.
constexpr double kMinDebtFactor = 2;
constexpr double kMaxDebtFactor = 4;
constexpr double kMaxCompactionPressure = 0.75;

const storage::StoreState& get_state(const ShardStore& store) {
  return static_cast<const storage::LayeredStore&>(store).get_state();
}

class LayeredEngine final : public StorageEngine {
 public:
  LayeredEngine(Runtime& runtime, ObjectStore& object_store, StorageOptions options)
      : context_(runtime, object_store, std::move(options)) {}

  std::unique_ptr<ShardStore> open_store(const ShardIdentity& identity, ManifestPointer pointer,
                                         ShardStoreHost& host) override {
    return std::make_unique<storage::LayeredStore>(context_, parsed_pieces_, identity,
                                                   std::move(pointer), host, ++last_store_id_);
  }

  [[nodiscard]] bool is_write_buffer_full(const ShardStore& store) const override {
    const storage::WriteBuffer& buffer = context_.write_buffer;
    return store.is_tail_dropped() ||
           (buffer.is_full() && buffer.has_large_share(get_state(store)));
  }

  Task<Result<ManifestPointer>> build_merged_shard(const MergePlan& plan) override {
    return storage::build_merged_shard(context_, ++last_store_id_, plan);
  }

  Task<> evict_closed_stores() override {
    constexpr size_t kBucketsPerStep = 256;
    const auto is_closed = [this](const storage::PageCacheKey& key) {
      return key.blocks.byte_count == 0 && !context_.used_cache_ids.contains(key.cache_id);
    };
    for (size_t index = 0; context_.page_cache.erase_if(index, kBucketsPerStep, is_closed);
         index += kBucketsPerStep) {
      co_await yield_to_io(context_.runtime);
    }
  }

  void evict_unscrubbed_files(TimePoint start_time) override {
    context_.disk_cache.evict_unscrubbed_files(start_time);
    context_.manifest_cache.remove_unused_copies(start_time);
  }

  Task<> erase_deleted_databases(DeletionCheck is_deleted) override {
    return storage::erase_deleted_databases(context_, std::move(is_deleted));
  }

  [[nodiscard]] uint64_t get_io_failure_count() const override {
    return context_.disk_cache.get_io_failure_count();
  }

  [[nodiscard]] uint64_t get_append_failure_count() const override {
    return context_.disk_cache.get_append_failure_count();
  }

  [[nodiscard]] Duration get_pending_io_duration() const override {
    return context_.disk_cache.get_pending_io_duration();
  }

  void set_peer_source(PeerSource& peers) override { context_.disk_cache.set_peer_source(peers); }

  Task<Result<Buffer>> read_cached_range(ReadCachedRangeRequest request) override {
    return context_.disk_cache.read_cached_range(std::move(request));
  }

  Task<bool> has_manifest_copy(DatabaseId database_id, ShardId shard_id,
                               ManifestPointer pointer) override {
    const std::optional<Buffer> copy =
        co_await context_.manifest_cache.find_copy({database_id, shard_id}, std::move(pointer));
    co_return copy.has_value();
  }

  Task<std::vector<FileCacheState>> get_file_cache_states(DatabaseId database_id, ShardId shard_id,
                                                          ManifestPointer pointer) override {
    const std::optional<Buffer> copy =
        co_await context_.manifest_cache.find_copy({database_id, shard_id}, pointer);
    if (!copy) co_return {};
    const auto manifest = co_await storage::parse_manifest(context_.runtime, pointer, *copy);
    if (!manifest) co_return {};
    std::vector<FileCacheState> states;
    for (const storage::LayerInfo* const layer : storage::list_live_layers(*manifest)) {
      layer->visit_files([&](const storage::FileInfo& file) {
        states.push_back(context_.disk_cache.get_file_state(file.name, file.byte_count));
      });
    }
    co_return states;
  }

  [[nodiscard]] MemoryAccount& get_memory_account() override { return context_.memory; }

  [[nodiscard]] FindingLog& get_findings() override { return context_.findings; }

  [[nodiscard]] double get_write_pressure(const ShardStore& store) const override {
    if (!is_write_buffer_full(store)) return 0;
    return store.is_tail_dropped() ? 1 : context_.write_buffer.get_pressure();
  }

  [[nodiscard]] double get_compaction_pressure(const ShardStore& store) const override {
    const double factor = storage::compute_layer_limit_ratio(
        *get_state(store).get_layers(), get_state(store).identity.range,
        storage::choose_merge_limits(context_.options));
    const double debt =
        std::clamp((factor - kMinDebtFactor) / (kMaxDebtFactor - kMinDebtFactor), 0.0, 1.0);
    const auto& miss_queue = get_state(store).reader.miss_queue;
    return kMaxCompactionPressure * std::max(debt, miss_queue ? miss_queue->get_pressure() : 0);
  }

 private:
  storage::StorageContext context_;
  std::vector<storage::ParsedPiece> parsed_pieces_;
  uint64_t last_store_id_ = 0;
};

}  // namespace

std::unique_ptr<StorageEngine> StorageEngine::create(Runtime& runtime, ObjectStore& object_store,
                                                     StorageOptions options) {
  CHECK(!options.cache_directory.empty() && options.compaction_fanout >= 2 &&
        options.image_delta_count >= 2 && options.fetch_chunk_bytes > 0 &&
        options.max_open_file_count > 0 && options.target_file_bytes <= 2 * kGiB);
  return std::make_unique<LayeredEngine>(runtime, object_store, std::move(options));
}

}  // namespace pagestore
