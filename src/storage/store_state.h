// The state of one store, which its reads and its background tasks share: the position, the layers
// and their relation to the published pointer.
#pragma once

#include "storage/read/version_reader.h"

namespace pagestore::storage {

class StoreState {
 public:
  StoreState(StorageContext& context, const ShardIdentity& identity, ManifestPointer pointer,
             ShardStoreHost& host, uint64_t store_id);
  StoreState(const StoreState&) = delete;
  ~StoreState();

  [[nodiscard]] uint64_t get_store_id() const { return store_id_; }
  [[nodiscard]] const LayerSetPtr& get_layers() const { return layers_; }
  // Replaces the layers. Those that are omitted are released.
  // repair_source is reported for the damaged files among them.
  void set_layers(LayerSet layers, const std::string& repair_source = "compaction");
  // Loads the manifest unless that has been done.
  Task<Status> load_layers();
  // Runs `read` on the loaded layers. If an object has been collected, runs it again on those of
  // the current manifest.
  template <typename T, typename Read>
  Task<Result<T>> read_layers(Read read);
  Task<Result<ValuePtr>> read_value(PageKey key, Lsn lsn);
  template <typename T>
  Task<Result<T>> refuse_future_lsn(Lsn lsn) const {
    co_return make_error(ErrorCode::kUnavailable, "LSN is not ingested: lsn={} position={}", lsn,
                         to_string(position));
  }
  // Estimates the bytes of the shard's range in the layers that were loaded last.
  [[nodiscard]] uint64_t get_stored_bytes() const { return stored_bytes_; }

  // Returns the in-memory layer that receives pieces, creating it if necessary.
  [[nodiscard]] MemoryLayer& get_active_layer();
  [[nodiscard]] MemoryLayer* find_active_layer() const;
  void freeze_active_layer();
  // Accounts for the growth of the active layer, and freezes layers as the budgets require.
  void finish_insertion();
  // value is the sealed state of key at lsn. Has no effect outside [prepared_lsn, position.lsn].
  void add_image(const PageKey& key, Lsn lsn, ValuePtr value);
  [[nodiscard]] size_t get_buffered_bytes() const { return buffered_bytes_; }
  [[nodiscard]] bool has_orphan_layer() const {
    return !layers_->layers.empty() && layers_->layers.back().is_orphan;
  }
  [[nodiscard]] bool is_short_of_memory() const;

  // As ShardStore::quarantine_key.
  void quarantine_key(FailedKey failure);
  // Sets has_damage, which starts a primary's repair, if a read has found a layer to be damaged.
  void check_damage();
  // The pointer's manifest or one of its barrier files is corrupt or missing.
  void report_manifest_damage();

  // Loads the pointer from etcd. If another writer has published it, gives up writer_term and
  // adopts its manifest.
  Task<Status> refresh_pointer();
  // Drops everything that is not published, and returns to the position of the pointer.
  void rewind_to_pointer();
  // Returns true if a background task that started in `term` may go on.
  [[nodiscard]] bool is_writer(uint64_t term) const {
    return is_primary && term != 0 && term == writer_term;
  }
  // Wakes the waiters of `changed` and lets the store start background tasks.
  void notify_change();

  StorageContext& context;
  const ShardIdentity identity;
  ShardStoreHost& host;
  VersionReader reader;
  Signal changed;
  Callback on_change;
  Callback on_unload;

  LogPosition position;
  ManifestPointer pointer;  // The newest that is known.
  Lsn prepared_lsn;         // To be published with the layers.
  Lsn retention_lsn;
  Lsn target_lsn;
  bool is_primary = false;
  uint32_t promotion_count = 0;
  uint64_t writer_term = 0;  // Nonzero from a successful claim until another writer is seen.
  // These differ while the stored layers differ from those of the pointer's manifest.
  uint64_t layers_version = 0;
  uint64_t published_version = 0;
  // The manifest is not loaded, and has nothing that retention could still image or drop.
  bool is_settled = false;
  bool is_recently_used = false;
  bool has_damage = false;
  bool is_manifest_damaged = false;
  bool is_repair_failing =
      false;                     // The last attempt has failed, so reads do not wait for the next.
  size_t running_job_count = 0;  // Of tasks that need the manifest to stay loaded.
  // Reported to this store and not yet published by it. Every set of layers includes them.
  Quarantine reported_failures;

 private:
  // Returns true if a read of `layers` that has failed with error should run again.
  Task<Result<bool>> prepare_retry(LayerSetPtr layers, Error error, TimePoint repair_deadline);
  void add_reported_failures(LayerSet& layers) const;
  Task<Status> try_refresh_pointer();
  Task<Status> adopt_pointer(ManifestPointer newer);
  Task<Status> adopt_damaged_pointer(ManifestPointer newer, Error error);
  void report_repairs(const Layer& replaced, const LayerSet& layers, const std::string& source);
  // Appends to `layers` the unpublished layers that extend beyond the pointer.
  void append_uncovered_layers(LayerSet& layers);
  void update_buffered_bytes();
  void relieve_memory_pressure();
  void start_idle_timer();
  void unload_if_idle();

  uint64_t store_id_;
  LayerSetPtr layers_;
  size_t buffered_bytes_ = 0;
  uint64_t stored_bytes_ = 0;
  bool is_idle_timer_running_ = false;
  Semaphore load_mutex_;
  Timer idle_timer_;
};

template <typename T, typename Read>
Task<Result<T>> StoreState::read_layers(Read read) {
  constexpr int kAttemptCount = 4;
  is_recently_used = true;
  std::optional<TimePoint> repair_deadline;
  for (int attempt = 1;; ++attempt) {
    Status status;
    if (!layers_->is_loaded) status = co_await load_layers();
    const LayerSetPtr layers = layers_;
    Result<T> result = Failure(Error{});
    if (status) {
      result = co_await read(*layers);
      if (result) co_return result;
    }
    const Error& error = status ? result.error() : status.error();
    if (!repair_deadline)
      repair_deadline = context.runtime.get_time() + context.options.repair_wait;
    if (attempt < kAttemptCount) {
      CO_ASSIGN_OR_RETURN(const bool retries,
                          co_await prepare_retry(layers, error, *repair_deadline));
      if (retries) continue;
    }
    if (error.code != ErrorCode::kNotFound) co_return Failure(error);
    co_return make_error(ErrorCode::kUnavailable, "layer object is missing: {}", error.message);
  }
}

}  // namespace pagestore::storage
