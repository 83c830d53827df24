// Reconstruction of one key at one LSN from the page cache and a set of layers.
#pragma once

#include "storage/read/cache_roller.h"
#include "storage/read/copy_resolver.h"
#include "storage/read/read_ahead.h"
#include "storage/read/read_event.h"
#include "storage/shard_store.h"

namespace pagestore::storage {

// Returns kLsnTooOld below layers.oldest_lsn.
Status check_history(const LayerSet& layers, const PageKey& key, Lsn lsn);

// The state of one read between its steps.
struct VersionRead {
  PageKey key;
  Lsn lsn;
  // Set by gather_versions.
  CachedValue cached;
  Chain chain;
  // Set by prepare_replay.
  bool has_cached_base = false;
  bool is_cacheable = true;
  size_t piece_count = 0;
  Lsn first_lsn;  // The key has the result from here to lsn.
};

struct PageVersion {
  PageKey key;
  Lsn lsn;
};

struct ChainBatch {
  std::vector<std::optional<Chain>> chains;  // Finished; one for each version.
  size_t device_read_count = 0;
};

// In every method, `layers` is loaded, holds all pieces up to lsn, and outlives the call and its
// result. They return kLsnTooOld below layers.oldest_lsn, and kNotFound if an object is missing.
class VersionReader final : public CopySourceReader {
 public:
  VersionReader(ReadContext& context, ReadEventSink& events, DatabaseId database_id,
                uint32_t stripe_size_pages);
  VersionReader(const VersionReader&) = delete;
  ~VersionReader() override;

  // Takes over the pages that parent had cached before its first call of this. parent starts with
  // an empty cache, so that each cached page has one store, which knows its quarantine.
  void inherit_cache(VersionReader& parent);

  // As ShardStore::prefetch_value.
  void prefetch_value(const LayerSet& layers, const PageKey& key, size_t distance);
  // Returns the cached value if no layer can have changed it, and null otherwise.
  [[nodiscard]] ValuePtr find_current_value(const LayerSet& layers, const PageKey& key, Lsn lsn);
  // key is not dependent.
  Task<Result<ValuePtr>> read_value(const LayerSet& layers, PageKey key, Lsn lsn) {
    return read_copied_value(layers, key, lsn, nullptr);
  }
  Task<Result<ValuePtr>> read_copied_value(const LayerSet& layers, PageKey key, Lsn lsn,
                                           ValuePtr copy_source) override;
  Task<Result<CopyLink>> find_copy_link(const LayerSet& layers, PageKey key, Lsn lsn) override;

  // The steps of read_value, for a caller that replays the chain itself. Unless is_long, the first
  // can leave the chain partial, and must then be repeated with is_long and a ChainBudget::Permit.
  Task<Status> gather_versions(const LayerSet& layers, bool is_long, VersionRead& read);
  // Concurrent readers of a long chain would each replay it, and delay the images that they lack.
  Task<StoreKeyMutexes::Lock> acquire_replay_lock(const PageKey& key, Lsn lsn) {
    return context_.replay_mutexes.acquire_lock({cache_id_, key}, lsn);
  }
  // Returns the result if it needs no replay, and null otherwise.
  [[nodiscard]] ValuePtr prepare_replay(const LayerSet& layers, VersionRead& read);
  // Checks and caches the result of the replay. Returns null if the read must start again, because
  // its cached base was corrupt.
  Result<ValuePtr> finish_read(const LayerSet& layers, const VersionRead& read,
                               Result<ValuePtr> value);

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
  // As load_chain, or without uses_page_cache as gather_chain, for a background job. Reads adjacent
  // blocks together, and decodes them on the thread pool. Leaves to those two methods each version
  // that has an error, a block that is not local, a database copy or a very long chain.
  Task<ChainBatch> load_chains(LayerSetPtr layers, std::span<const PageVersion> versions,
                               bool uses_page_cache, IoClass io_class = IoClass::kBackground);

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

 private:
  // What the read of a long chain holds until the end of its replay. Each can be null.
  struct LongReadResources {
    StoreKeyMutexes::Lock lock;
    std::unique_ptr<ChainBudget::Permit> permit;
    std::unique_ptr<ChainBudget::Account> account;  // Of a hedge's chain.
  };

  [[nodiscard]] PageCacheKey make_cache_key(const PageKey& key, uint64_t key_hash) const {
    return {key_hash ^ cache_hash_, cache_id_, key};
  }
  void set_cache_id(uint64_t cache_id);
  MissQueue& get_miss_queue();
  [[nodiscard]] KeyQuery make_query(const PageKey& key, Lsn lsn) const;
  // Returns the cache's entry if it can be the base of a read at lsn.
  CachedValue* find_cached_base(const LayerSet& layers, const PageCacheKey& cache_key, Lsn lsn);
  void evict_corrupt_value(const PageKey& key);
  // As cache_value, for the result of a read that has replayed piece_count pieces. Below the cached
  // version, it becomes the key's older version.
  void cache_replayed_value(const PageKey& key, CachedValue entry, size_t piece_count);
  void insert_cached_value(const PageCacheKey& cache_key, CachedValue entry);
  Status collect_from_memory(const LayerSet& layers, const PageKey& key, uint64_t key_hash, Lsn lsn,
                             Chain& chain) const;
  // Adds every version above chain.after_lsn, and finishes the chain. With is_metered, it
  // instead sets chain.is_partial if the ChainBudget refuses, and the caller must start again.
  // read_lsn is the LSN of the whole read, which exceeds lsn in its later steps.
  Task<Status> complete_chain(const LayerSet& layers, PageKey key, Lsn lsn, Lsn read_lsn,
                              Chain& chain, std::vector<const Layer*>* buffer_layers,
                              bool is_metered = false);
  // As complete_chain in short steps, for a chain of any length.
  Task<Status> complete_chain_in_steps(const LayerSet& layers, PageKey key, Lsn lsn, Chain& chain);
  // Follows a first attempt that has left read.chain partial. Runs gather_in_turn, and if that is
  // slow, gather_at_once beside it. The first complete chain is the result.
  Task<Status> gather_long_chain(const LayerSet& layers, VersionRead& read,
                                 LongReadResources& resources);
  // Takes the key's lock and, unless a cached version shortens the chain, a permit.
  Task<Status> gather_in_turn(const LayerSet& layers, VersionRead& read,
                              LongReadResources& resources);
  // Reads all layers concurrently. Leaves read.chain partial if the ChainBudget refuses.
  Task<Status> gather_at_once(const LayerSet& layers, VersionRead& read);
  [[nodiscard]] bool can_start_hedge() const;
  // Checks value, which key has from version_lsn to lsn, against its next piece if that is in
  // memory.
  Status check_next_piece(const LayerSet& layers, const PageKey& key, Lsn version_lsn, Lsn lsn,
                          const Value& value);
  // Returns the chain with which read_value starts, and sets cached to its base, if any.
  [[nodiscard]] Chain start_chain(const LayerSet& layers, const PageKey& key, Lsn lsn,
                                  CachedValue& cached);
  Task<Result<ValuePtr>> replay_long_chain(const LayerSet& layers, PageKey key, Chain chain);

  ReadContext& context_;
  ReadEventSink& events_;
  DatabaseId database_id_;
  uint32_t stripe_size_pages_;
  bool corrupts_cached_pages_;
  bool ignores_barriers_;
  bool ignores_summary_lsns_;
  uint64_t cache_id_ = 0;
  uint64_t cache_hash_ = 0;
  uint64_t child_cache_id_ = 0;  // 0 until a child inherits the cache.
};

}  // namespace pagestore::storage
