// Reconstruction of one key at one LSN from the page cache and a set of layers.
#pragma once

#include "storage/read/cache_roller.h"
#include "storage/read/read_ahead.h"
#include "storage/shard_store.h"

namespace pagestore::storage {

// In every method, `layers` is loaded, holds all pieces up to lsn, and outlives the call and its
// result. They return kLsnTooOld below layers.oldest_lsn, and kNotFound if an object is missing.
class VersionReader {
 public:
  VersionReader(ReadContext& context, ShardStoreHost& host, DatabaseId database_id,
                uint32_t stripe_size_pages);
  VersionReader(const VersionReader&) = delete;
  ~VersionReader();

  // Takes over the pages that parent had cached before its first call of this. parent starts with
  // an empty cache, so that each cached page has one store, which knows its quarantine.
  void inherit_cache(VersionReader& parent);

  // As ShardStore::prefetch_value.
  void prefetch_value(const LayerSet& layers, const PageKey& key, size_t distance);
  // Returns the cached value if no layer can have changed it, and null otherwise.
  [[nodiscard]] ValuePtr find_current_value(const LayerSet& layers, const PageKey& key, Lsn lsn);
  // is_entry_end tells that lsn ends a log entry, so that a dependent key's value may be cached.
  // copy_source, if not null, is what key inherits through its last copy barrier.
  Task<Result<ValuePtr>> read_value(const LayerSet& layers, PageKey key, Lsn lsn, bool is_entry_end,
                                    ReadOptions options = {}, ValuePtr copy_source = nullptr);
  // The two steps of ShardStore::read_ahead, between which the caller loads the blocks.
  [[nodiscard]] BlockRuns plan_read_ahead(LayerSetPtr layers, std::span<const PageKey> keys,
                                          Lsn lsn);
  [[nodiscard]] ValuePtr try_read_value(BlockRuns& runs, size_t key_index);
  // Returns the stored versions, finished, without consulting the page cache. If buffer_layers is
  // not null, it receives the layer of each of the chain's buffers.
  Task<Result<Chain>> gather_chain(const LayerSet& layers, PageKey key, Lsn lsn,
                                   std::vector<const Layer*>* buffer_layers = nullptr);
  // Returns the highest LSN up to lsn at which the page cache has the value of key, or 0.
  [[nodiscard]] Lsn find_cached_lsn(const LayerSet& layers, const PageKey& key, Lsn lsn);
  // Returns a chain for replay_chain. key is not dependent.
  Task<Result<Chain>> load_chain(const LayerSet& layers, PageKey key, Lsn lsn);

  // Returns the chain from the cached value of key to lsn, if the in-memory layers have all of it.
  // If it has no pieces, the cached value becomes valid up to lsn.
  [[nodiscard]] std::optional<Chain> extend_cached_value(const LayerSet& layers, const PageKey& key,
                                                         Lsn lsn);
  [[nodiscard]] bool is_cached(const PageKey& key, const ValuePtr& value);
  // Has no effect if the key is cached at a higher LSN.
  void cache_value(const PageKey& key, CachedValue entry);
  void erase_cached_value(const PageKey& key);
  void record_read(const PageKey& key) { context_.recent_reads.add_read(cache_id_, key); }
  [[nodiscard]] std::vector<PageKey> list_read_keys(HashRange range, size_t max_count) const;

  std::unique_ptr<MissQueue> miss_queue;      // Null until the first read of a stored layer.
  std::unique_ptr<CacheRoller> cache_roller;  // Null until it has a key.
  // Called when a read replays at least dependent_image_piece_count pieces of a dependent key.
  absl::AnyInvocable<void(const PageKey&)> on_long_dependent_chain;
  // Called with the sealed value of a dependent key at a truncation that a read has resolved.
  absl::AnyInvocable<void(const PageKey&, Lsn, ValuePtr)> on_resolved_truncation;
  // Returns the store's present layers if they are loaded and reach the LSN, and null otherwise.
  absl::AnyInvocable<LayerSetPtr(Lsn)> find_current_layers;
  // Called with a version that has failed a check, here or in a background task of the store.
  absl::AnyInvocable<void(const PageKey&, Lsn)> on_suspect_version;
  // A value contradicts the piece just after last_lsn, which a read sees only while it is in
  // memory. The key has that value from first_wrong_lsn on.
  absl::AnyInvocable<void(FailedKey, Lsn first_wrong_lsn)> on_failed_version;
  // Called when Layer::merge_savings_bytes has grown by enough to plan merges again.
  Callback on_merge_savings;
  // Returns true once after a read has found that an image in an in-memory layer fails its CRC.
  [[nodiscard]] bool take_corrupt_image_flag() { return std::exchange(has_corrupt_image_, false); }

 private:
  [[nodiscard]] PageCacheKey make_cache_key(const PageKey& key, uint64_t key_hash) const {
    return {key_hash ^ cache_hash_, cache_id_, key};
  }
  void set_cache_id(uint64_t cache_id);
  [[nodiscard]] KeyQuery make_query(const PageKey& key, Lsn lsn) const;
  // Returns the cache's entry if it can be the base of a read at lsn.
  CachedValue* find_cached_base(const LayerSet& layers, const PageCacheKey& cache_key, Lsn lsn);
  void evict_corrupt_value(const PageKey& key);
  // As cache_value, for the result of a read that has replayed piece_count pieces. Below the cached
  // version, it becomes the key's older version.
  void cache_replayed_value(const PageKey& key, CachedValue entry, size_t piece_count);
  void insert_cached_value(const PageCacheKey& cache_key, CachedValue entry);
  void collect_from_memory(const LayerSet& layers, const PageKey& key, uint64_t key_hash, Lsn lsn,
                           Chain& chain) const;
  // Adds every version above chain.after_lsn, and finishes the chain. With is_metered, it
  // instead sets chain.is_partial if the ChainBudget refuses, and the caller must start again.
  Task<Status> complete_chain(const LayerSet& layers, PageKey key, Lsn lsn, Chain& chain,
                              std::vector<const Layer*>* buffer_layers, bool is_metered = false);
  // Adds to layer what a read would have saved if it had found all newer pieces there.
  void add_merge_savings(const Layer& layer, uint32_t byte_count);
  // As complete_chain in short steps, for a chain of any length.
  Task<Status> complete_chain_in_steps(const LayerSet& layers, PageKey key, Lsn lsn, Chain& chain);
  // Checks value, which key has from version_lsn to lsn, against its next piece if that is in
  // memory.
  Status check_next_piece(const LayerSet& layers, const PageKey& key, Lsn version_lsn, Lsn lsn,
                          const Value& value);
  // Replaces a copy barrier by the value that the key inherits.
  Task<Status> resolve_copy(const LayerSet& layers, PageKey key, Chain& chain,
                            ValuePtr source = nullptr);
  struct CopyLink {
    std::optional<Barrier> copy;  // Set if a read of the version needs the source of this copy.
    bool needs_replay = false;  // The key has pieces after that copy, to apply or to check against.
  };
  Task<Result<CopyLink>> find_copy_link(const LayerSet& layers, PageKey key, Lsn lsn);
  // Returns the value that a copy of key at lsn inherits.
  Task<Result<ValuePtr>> read_copy_source(const LayerSet& layers, PageKey key, Lsn lsn);
  Task<Result<ValuePtr>> replay_dependent_chain(PageKey key, Lsn lsn, const Chain& chain,
                                                ReadOptions options);
  // Returns the chain with which read_value starts, and sets cached to its base, if any.
  [[nodiscard]] Chain start_chain(const LayerSet& layers, const PageKey& key, Lsn lsn,
                                  CachedValue& cached);
  // Starts and completes the chain of a dependent key. Its replay can wait long for other shards,
  // so the chain keeps no layer alive.
  Task<Status> load_dependent_chain(const LayerSet& layers, PageKey key, Lsn lsn, bool is_long,
                                    Chain& chain, CachedValue& cached);
  Task<Result<ValuePtr>> replay_long_chain(const LayerSet& layers, PageKey key, Chain chain);

  ReadContext& context_;
  ShardStoreHost& host_;
  DatabaseId database_id_;
  uint32_t stripe_size_pages_;
  bool corrupts_cached_pages_;
  bool has_corrupt_image_ = false;
  bool ignores_barriers_;
  uint32_t unreported_savings_bytes_ = 0;
  uint64_t cache_id_ = 0;
  uint64_t cache_hash_ = 0;
  uint64_t child_cache_id_ = 0;  // 0 until a child inherits the cache.
};

}  // namespace pagestore::storage
