// One store's use of the newest-version cache: it supplies chains, and decides what is cached.
#pragma once

#include "storage/newest/stripe_updater.h"
#include "storage/read/chain_source.h"
#include "storage/read/version_reader.h"

namespace pagestore::storage {

class NewestSource final : public ChainSource {
 public:
  NewestSource(ReadContext& context, NewestCache& cache, const ShardIdentity& identity,
               const ShardVersionSet& versions, VersionReader& reader)
      : context_(context),
        cache_(cache),
        identity_(identity),
        versions_(versions),
        reader_(reader) {}

  [[nodiscard]] Lsn get_covered_lsn(const LayerSet& layers, const KeyQuery& query) override;
  Task<Result<LayerVersions>> read_versions(KeyQuery query) override;
  void record_miss(const KeyQuery& query, uint32_t device_read_count) override;

  [[nodiscard]] bool has_stripes() const { return !find_shard_stripes(cache_, identity_).empty(); }
  // As ShardStore::cache_stripes.
  Task<> cache_stripes(std::vector<PageKey> keys, Duration timeout);
  void remove_stripe(const PageKey& key);
  void on_layers_replaced(const LayerSet& previous);
  // As VersionReader::read_value, for compares_answers. If the cache has contributed, ends the
  // process unless the layers alone give the same value.
  Task<Result<ValuePtr>> read_compared_value(const LayerSet& layers, PageKey key, Lsn lsn);
  // Compares one random page of each stripe with the layers.
  Task<> scrub_stripes(ScrubPacer& pacer);

 private:
  using RunList = absl::InlinedVector<RunPtr, 8>;

  [[nodiscard]] StripeId get_stripe_id(const KeyQuery& query) const {
    return make_stripe_id(identity_.database_id, query.key, identity_.stripe_size_pages);
  }
  [[nodiscard]] bool is_cacheable(const KeyQuery& query) const;
  [[nodiscard]] StripeUpdater& get_updater();
  // Returns the key's stripe if `layers` have everything that has happened to it since.
  [[nodiscard]] CachedStripe* find_valid_stripe(const LayerSet& layers, const KeyQuery& query);
  // Returns true if the stripe of this miss is worth caching.
  bool count_uncached_miss(uint32_t device_read_count);
  // Returns true if misses queue, or if those of uncached stripes take much of the event loop.
  [[nodiscard]] bool is_overloaded_by_misses() const;
  // Returns true if the store misses so often that clients must be reading from it.
  bool count_recent_miss();
  Task<Result<LayerVersions>> read_runs(KeyQuery query);
  Task<Result<LayerVersions>> read_and_compare(KeyQuery query);
  // `cached` is the result of read_runs. Fails only if the layers contradict it.
  Task<Status> compare_with_layers(KeyQuery query, const LayerVersions& cached);

  ReadContext& context_;
  NewestCache& cache_;
  const ShardIdentity& identity_;
  const ShardVersionSet& versions_;
  VersionReader& reader_;
  uint32_t compared_answer_count_ = 0;
  uint32_t excess_read_count_ = 0;  // Until window_end_time_.
  TimePoint window_end_time_ = TimePoint::min();
  uint32_t recent_miss_count_ = 0;  // Until miss_window_end_time_.
  TimePoint miss_window_end_time_ = TimePoint::min();
  TimePoint build_end_time_ = TimePoint::min();
  std::unique_ptr<StripeUpdater> updater_;  // Null until it has work.
};

}  // namespace pagestore::storage
