// What the reads and the background tasks of one store share. Performs the I/O that its
// ShardVersionSet needs, and releases the resources of the layers that it drops.
#pragma once

#include <absl/cleanup/cleanup.h>

#include "storage/read/version_reader.h"
#include "storage/repair/damage_state.h"
#include "storage/storage_context.h"
#include "storage/version/version_set.h"

namespace pagestore::storage {

class Verifier;

// The progress of verification/recheck.h.
struct QuarantineCheck {
  enum class Stage : uint8_t { kUnchecked, kConfirmed, kRechecked };  // It only advances.

  Stage stage = Stage::kUnchecked;
  Lsn expired_lsn;    // The history below it had expired at the last recheck.
  Lsn gc_cutoff_lsn;  // Of the oldest layer at the last recheck.
};

class StoreState final : public ReadEventSink {
 public:
  StoreState(StorageContext& context, const ShardIdentity& identity, ManifestPointer pointer,
             ShardStoreHost& host, uint64_t store_id);
  StoreState(const StoreState&) = delete;
  ~StoreState() override;

  [[nodiscard]] uint64_t get_store_id() const { return store_id_; }
  [[nodiscard]] const LayerSetPtr& get_layers() const { return versions.get_layers(); }
  [[nodiscard]] const LogPosition& get_position() const { return versions.get_position(); }
  [[nodiscard]] const ManifestPointer& get_pointer() const { return versions.get_pointer(); }
  // As in ShardVersionSet. They discard the output of a refused edit.
  Status apply_edit(uint64_t term, const VersionEdit& edit);
  Status apply_orphan_edit(uint32_t generation, const VersionEdit& edit);
  // As ShardStore::inherit_versions.
  bool inherit_versions(StoreState& parent);
  // Loads the manifest unless that has been done.
  Task<Status> load_layers();
  // Runs `read` on the loaded layers. If an object has been collected, runs it again on those of
  // the current manifest. A slow read also starts again if SnapshotTracker cancels it, and
  // cache_flushed_version then precedes it if it reads only `page`.
  template <typename T, typename Read>
  Task<Result<T>> read_layers(Read read, bool omits_memory_layers = false,
                              std::optional<PageVersion> page = {});
  Task<Result<ValuePtr>> read_value(PageKey key, Lsn lsn, TimePoint deadline = kNoDeadline);
  // One attempt of read_value on `layers`. is_entry_end tells that lsn ends a log entry, so that a
  // dependent key's value may be cached.
  Task<Result<ValuePtr>> read_version(const LayerSet& layers, PageKey key, Lsn lsn,
                                      bool is_entry_end, ReadOptions options = {});
  // Returns true if the present layers are loaded and hold all pieces up to lsn.
  [[nodiscard]] bool can_read_at(Lsn lsn) const {
    return get_layers()->is_loaded && lsn <= get_position().lsn;
  }
  // Background tasks also report the versions that fail their checks.
  void report_event(ReadEvent event) override;
  // Returns false if the page cache and the in-memory layers suffice for read_value.
  [[nodiscard]] bool needs_stored_layers(const PageKey& key, Lsn lsn);
  template <typename T>
  Task<Result<T>> refuse_future_lsn(Lsn lsn) const {
    co_return make_error(ErrorCode::kUnavailable, "LSN is not ingested: lsn={} position={}", lsn,
                         get_position());
  }
  // Estimates the bytes of the shard's range in the layers that were loaded last.
  [[nodiscard]] uint64_t get_stored_bytes() const { return stored_bytes_; }

  // Accounts for the growth of the active layer, and freezes layers as the budgets require.
  void finish_insertion();
  // value is the sealed state of key at lsn. Has no effect outside [prepared_lsn, position.lsn].
  void add_image(const PageKey& key, Lsn lsn, ValuePtr value);
  [[nodiscard]] size_t get_buffered_bytes() const { return buffered_bytes_; }
  [[nodiscard]] bool defers_compaction() const {
    return is_sealed && retention_lsn < get_position().lsn;
  }
  [[nodiscard]] bool is_under_memory_pressure() const;
  // Returns false for a secondary that may write no further orphan. Only a manifest or drop_tail
  // then frees its memory.
  [[nodiscard]] bool can_flush() const;
  // Returns true if another writer has published images that dependent keys need.
  [[nodiscard]] bool lacks_retention_images() const {
    return get_layers()->is_loaded && versions.get_prepared_lsn() < retention_lsn;
  }

  [[nodiscard]] Verifier& get_verifier();
  // Returns null while the store has had nothing to verify.
  [[nodiscard]] Verifier* find_verifier() const { return verifier_.get(); }
  // As ShardStore::quarantine_key.
  void quarantine_key(FailedKey failure);
  // As ShardStore::add_failures.
  void add_failures(const Quarantine& reported);
  // Updates `damage`, which starts a primary's repair, if a read has found a layer to be damaged.
  // Removes the summaries that a read has found to be damaged.
  void check_damage();
  // Returns true if an object is damaged that no repair has examined.
  [[nodiscard]] bool has_new_damage() const;
  // Returns true if objects are damaged, and the last repair of each has found no source.
  [[nodiscard]] bool is_repair_impossible() const;
  // The pointer's manifest or one of its barrier files is corrupt or missing.
  void report_manifest_damage();

  // Loads the pointer from etcd. If another writer has published it, gives up the writer term and
  // adopts its manifest. Returns kUnavailable if the pointer has been deleted.
  Task<Status> refresh_pointer();
  // Releases the cached files that edits have replaced, if those are now published or discarded.
  void release_replaced_files();
  // Returns true if a layer that the pointer does not name has no intact copy, or if the
  // spill file has lost barriers of any layer. rewind_to_pointer ends both states.
  [[nodiscard]] bool has_lost_layer() const;
  // Drops everything that is not published, and returns to the position of the pointer.
  void rewind_to_pointer();
  // The same for a secondary that cannot flush, and whose memory another store needs.
  void drop_tail();
  // As in ShardStore.
  [[nodiscard]] bool is_tail_dropped() const {
    return awaits_manifest_ && !versions.is_primary() &&
           context.runtime.get_time() < drop_time_ + kMaxDroppedTailDuration;
  }
  // Wakes the waiters of `changed` and lets the store start background tasks.
  void notify_change();

  StorageContext& context;
  const ShardIdentity identity;
  ShardStoreHost& host;
  ShardVersionSet versions;
  VersionReader reader;
  Signal changed;
  Callback on_change;
  Callback on_unload;
  ReadEventSink* event_sink = nullptr;  // Null if the store has no background tasks.

  Lsn retention_lsn;
  Lsn target_lsn;
  // The manifest is not loaded, and has nothing that retention could still image or drop.
  bool is_settled = false;
  bool is_sealed = false;  // See ShardStore::seal.
  bool is_recently_used = false;
  DamageState damage;
  uint32_t image_discard_count = 0;  // Each such repair restarts a running prepare_retention.
  size_t running_job_count = 0;      // Of tasks that need the manifest to stay loaded.
  QuarantineCheck quarantine_check;

 private:
  static constexpr Duration kMaxDroppedTailDuration = 30s;

  // The published manifest can name `file` until edit_count is published. The reference defers the
  // deletion of the local copy, which a restarted store would read. It stays evictable.
  struct ReplacedFile {
    LayerFilePtr file;
    uint64_t edit_count = 0;
  };

  // Returns the outcome for each damaged layer, or for the manifest, whose repair precedes theirs.
  [[nodiscard]] std::vector<std::optional<DamageState::RepairFailure>> list_repair_failures() const;
  // Returns the time from which a new manifest ends the effect of drop_tail.
  [[nodiscard]] TimePoint get_earliest_resume_time() const;
  Task<Result<ValuePtr>> reconstruct_value(PageKey key, Lsn lsn, TimePoint deadline);
  // Does the slow part of a read without any in-memory layer, so that nothing cancels it. Otherwise
  // a read that outlasts a few flushes would repeat its device reads for as long as the log grows.
  Task<> cache_flushed_version(PageVersion page);
  Task<Result<ValuePtr>> reconstruct_in_turn(PageKey key, Lsn lsn, TimePoint deadline);
  // Returns true if a read of `layers` that has failed with error should run again.
  Task<Result<bool>> prepare_retry(LayerSetPtr layers, Error error, TimePoint repair_deadline);
  // A client retries kUnavailable until its deadline, and then reports no cause. Requires that
  // refresh_pointer has succeeded after the miss, and that the store still references the object.
  [[nodiscard]] ErrorCode get_missing_object_code() const {
    return is_repair_impossible() && versions.has_term() ? ErrorCode::kCorruption
                                                         : ErrorCode::kUnavailable;
  }
  // Returns true if the store has rewound below index, and has reached it again by deadline.
  Task<bool> wait_for_reingestion(uint64_t index, TimePoint deadline);
  Status finish_edit(Status status, const VersionEdit& edit);
  void on_layers_replaced(const LayerSet& previous, const std::string& repair_source);
  // Releases the layers of `previous` that `layers` omits.
  void release_layers(const LayerSet& previous, const LayerSet& layers,
                      const std::string& repair_source);
  // Forgets what the outline of a page that has failed a check has resolved in memory.
  void reset_fsm_entries(const PageKey& key, const LayerSet& layers);
  void finish_rewind(std::string_view cause);
  Task<Status> try_refresh_pointer();
  Task<Status> adopt_pointer(ManifestPointer newer);
  Task<Status> adopt_damaged_pointer(ManifestPointer newer, Error error);
  void report_repairs(const Layer& replaced, const LayerSet& layers, const std::string& source);
  void update_buffered_bytes();
  void set_buffered_bytes(size_t byte_count);
  void start_idle_timer();
  void unload_if_idle();

  uint64_t store_id_;
  size_t buffered_bytes_ = 0;
  uint64_t stored_bytes_ = 0;
  TimePoint drop_time_ = TimePoint::min();
  bool awaits_manifest_ = false;  // To end the effect of drop_tail before kMaxDroppedTailDuration.
  uint8_t repeated_drop_count_ = 0;
  bool has_corrupt_image_ = false;  // The next prepare_retry rewinds.
  bool is_idle_timer_running_ = false;
  std::vector<ReplacedFile> replaced_files_;
  Semaphore load_mutex_;
  Timer idle_timer_;
  std::unique_ptr<Verifier> verifier_;
};

template <typename T, typename Read>
Task<Result<T>> StoreState::read_layers(Read read, bool omits_memory_layers,
                                        std::optional<PageVersion> page) {
  constexpr int kAttemptCount = 4;
  is_recently_used = true;
  ++running_job_count;
  const absl::Cleanup end_job = [this] { --running_job_count; };
  context.trim_caches();
  const uint64_t start_index = get_position().index;
  std::optional<TimePoint> repair_deadline;
  const TimePoint start_time = context.runtime.get_time();
  for (int failure_count = 0;;) {
    Status status;
    if (!get_layers()->is_loaded) status = co_await load_layers();
    const std::weak_ptr<const LayerSet> original_layers = get_layers();
    LayerSetPtr layers =
        omits_memory_layers ? copy_without_memory_layers(*get_layers()) : get_layers();
    Result<T> result = Failure(Error{});
    if (status) {
      std::optional<Result<T>> outcome =
          co_await context.snapshots.run_read(*layers, start_time, read(*layers));
      if (!outcome) {
        layers = nullptr;
        if (page) co_await cache_flushed_version(*page);
        continue;
      }
      result = std::move(*outcome);
      if (result) co_return result;
      if (std::ranges::any_of(list_summaries(*layers), is_unreadable)) {
        check_damage();
        continue;
      }
    }
    const Error& error = status ? result.error() : status.error();
    if (!repair_deadline)
      repair_deadline = context.runtime.get_time() + context.options.repair_wait;
    ErrorCode missing_object_code = ErrorCode::kUnavailable;
    if (++failure_count < kAttemptCount || is_damage(error)) {
      if (original_layers.lock() == get_layers()) layers = get_layers();
      CO_ASSIGN_OR_RETURN(const bool retries,
                          co_await prepare_retry(layers, error, *repair_deadline));
      if (co_await wait_for_reingestion(start_index, *repair_deadline) || retries) {
        // Each attempt finds one damaged layer.
        if (failure_count < kAttemptCount || context.runtime.get_time() < *repair_deadline)
          continue;
        co_return make_error(ErrorCode::kUnavailable, "a repair has not finished: {}",
                             error.message);
      }
      missing_object_code = get_missing_object_code();
    }
    if (error.code != ErrorCode::kNotFound) co_return Failure(error);
    co_return make_error(missing_object_code, "layer object is missing: {}", error.message);
  }
}

}  // namespace pagestore::storage
