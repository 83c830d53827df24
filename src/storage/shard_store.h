// The versions of one shard's keys: in-memory layers, layer files, and the manifest.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "integrity/finding_log.h"
#include "integrity/scrub_pacer.h"
#include "object_store/object_store.h"
#include "protocol/manifest_copy_messages.h"
#include "protocol/shard_messages.h"
#include "protocol/status_messages.h"
#include "storage/cache/peer_source.h"
#include "storage/format/quarantine.h"
#include "storage/storage_options.h"
#include "storage/value.h"

namespace pagestore {

class MemoryAccount;

struct LogRelease;
struct MergePlan;

// What the read of a dependent key passes on to its requests to other shards.
struct ReadOptions {
  TimePoint deadline = kNoDeadline;
  bool is_background = false;  // Limits the rate at which they replay heap pages.
};

// What a ShardStore needs from the shard that owns it.
class ShardStoreHost {
 public:
  virtual ~ShardStoreHost() = default;

  // Replaces apply_pieces for a key that is_dependent. value is the key's state before pieces, and
  // becomes its state at lsn. pieces stay valid during the call.
  virtual Task<Status> apply_dependent_pieces(PageKey key, std::span<const Piece> pieces, Lsn lsn,
                                              ReadOptions options, Value& value) = 0;
  // Returns the shard's current pointer in etcd.
  virtual Task<Result<ManifestPointer>> load_pointer() = 0;
  // As publish_manifest_pointer. Also sets map_version.
  virtual Task<Result<ManifestPointer>> publish_pointer(ManifestPointer pointer) = 0;
  // The store has lost or dropped unpublished data, and its position has returned to that of its
  // pointer.
  virtual void on_rewind() {}
  // ShardStore::list_failures can have grown. The host must not call the store before it suspends.
  virtual void on_failures_changed() {}
  // Returns true if the log lacks the inherited history from its start.
  [[nodiscard]] virtual bool is_branch() const { return false; }

  // Receives the shard's pieces of the entries up to a position.
  using PieceConsumer = absl::AnyInvocable<Task<Status>(LogPosition, Buffer)>;
  // Routes the committed entries from first_index to last_index again. Returns kLsnTooOld if the
  // log has released one of them.
  virtual Task<Status> replay_log(uint64_t first_index, uint64_t /*last_index*/,
                                  PieceConsumer /*consume*/) {
    co_return make_error(ErrorCode::kLsnTooOld, "the host has no log: index={}", first_index);
  }
  // The same for the log of an ancestor. Also returns kLsnTooOld if that has been deleted.
  virtual Task<Status> replay_ancestor_log(DatabaseId ancestor_id, uint64_t /*first_index*/,
                                           uint64_t /*last_index*/, PieceConsumer /*consume*/) {
    co_return make_error(ErrorCode::kLsnTooOld, "the host has no log of database_id={}",
                         ancestor_id);
  }
  // Returns the findings among the entries of the shard's own log, for the keys of the shard.
  virtual Task<Result<storage::Quarantine>> read_findings(uint64_t /*first_index*/,
                                                          uint64_t /*last_index*/) {
    co_return storage::Quarantine();
  }
  struct SavedManifest {
    LogPosition position;  // The log has the entries after it.
    Buffer content;
    Lsn prepared_lsn;
  };
  // Returns the manifest of this shard or of an ancestor from the database's backup.
  virtual Task<Result<SavedManifest>> load_saved_manifest() {
    co_return make_error(ErrorCode::kNotFound, "the host has no backup");
  }
  // Returns part, verified, from read_cached_copy of another replica.
  virtual Task<Result<Buffer>> read_peer_copy(ObjectPart part) {
    co_return make_error(ErrorCode::kNotFound, "the host has no peer: object={}", part.name);
  }
};

struct ShardIdentity {
  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  HashRange range;
  uint32_t stripe_size_pages = 0;
};

// The keys of one ShardStore::read_ahead, with their blocks.
class ValueBatch {
 public:
  virtual ~ValueBatch() = default;

  // Returns what read_value would for the key at key_index, without I/O, or null if that has to be
  // called. A page enters the page cache only if it has been missed recently.
  [[nodiscard]] virtual ValuePtr try_read_value(size_t key_index) = 0;
};

// Holds no memory, descriptor or timer beyond about a kilobyte while it is idle, and loads its
// manifest on first use. A split child inherits its parent's layers, and can read its range of
// them at any retained LSN. The caller cancels its calls before it destroys the store.
class ShardStore {
 public:
  virtual ~ShardStore() = default;

  // The store reflects every entry up to here. It can also advance to the position of a manifest
  // that a secondary adopts. It returns to get_pointer().position if the cache disk loses a layer
  // that is not yet published, so that the caller ingests those entries again.
  [[nodiscard]] virtual const LogPosition& get_position() const = 0;
  [[nodiscard]] virtual const ManifestPointer& get_pointer() const = 0;

  // Adds the pieces of the entries after get_position() up to `to`; they may be empty. Returns
  // kCorruption, having changed nothing, if they are malformed or a key is outside the range.
  // Returns kOverloaded, having changed nothing, if the batch needs ingest_large_batch.
  virtual Status ingest(const LogPosition& to, const Buffer& pieces) = 0;
  // The same on the thread pool. Returns kConflict unless the position is `from` at the end.
  virtual Task<Status> ingest_large_batch(LogPosition from, LogPosition to, Buffer pieces) = 0;

  // Splits in place, without I/O: this store, a secondary that has ingested nothing, shares the
  // layers and takes over the cached pages of parent, and moves to its position. parent has the
  // same engine and a wider range, and ingests no more. Returns false if this store stays where it
  // is, because parent is not ahead, or its layers cannot extend this store's manifest.
  virtual bool inherit_versions(ShardStore& parent) = 0;
  // Tells that the shard has reached its end. A primary flushes, and leaves compaction to the
  // shard's children until all of its history has expired.
  virtual void seal() = 0;

  // Returns the sealed value of key at lsn <= get_position().lsn. The caller checks ownership and
  // the retention LSN. Returns kLsnTooOld if the history has been dropped, and kUnavailable for a
  // higher lsn. First verifies the queued versions whose failure would quarantine the value.
  virtual Task<Result<ValuePtr>> read_value(PageKey key, Lsn lsn, TimePoint deadline) = 0;
  Task<Result<ValuePtr>> read_value(PageKey key, Lsn lsn) {
    return read_value(key, lsn, kNoDeadline);
  }
  // Returns true if the page cache has the value of key at lsn.
  [[nodiscard]] virtual bool has_cached_value(const PageKey& key, Lsn lsn) = 0;
  // Returns what GetFsmUpdatesRequest returns for one key.
  virtual Task<Result<std::vector<FsmSlotUpdate>>> find_fsm_updates(PageKey heap_key,
                                                                    FsmUpdateFilter filter,
                                                                    Lsn lsn) = 0;
  // Reads the adjacent blocks of keys at lsn together. Destroy the result before the store.
  virtual Task<std::unique_ptr<ValueBatch>> read_ahead(std::span<const PageKey> keys, Lsn lsn) = 0;
  // Loads what a cached read of key needs into the CPU's cache, one dependent access for each call.
  // distance counts down from kPrefetchDistance to 1, with other work between the calls.
  static constexpr size_t kPrefetchDistance = 3;
  virtual void prefetch_value(const PageKey& key, size_t distance) = 0;
  // Returns what ExplainRequest and ListForksRequest return.
  virtual Task<Result<std::vector<VersionDescription>>> explain(PageKey key, Lsn lsn) = 0;
  virtual Task<Result<std::vector<ForkId>>> list_forks(Lsn lsn) = 0;

  // Reports that key became wrong at an LSN from first_lsn, which follows its last good evidence,
  // to last_lsn. Reads from first_lsn up to its first full-page image above last_lsn then fail with
  // kCorruption, until the key is rebuilt from the log. A primary publishes this in its manifest.
  // `pagestore scrub` lists it with cause. Repeating a report is harmless.
  virtual void quarantine_key(FailedKey failure) = 0;
  void quarantine_key(const PageKey& key, Lsn first_lsn, Lsn last_lsn, std::string cause,
                      FailureTraits traits = {}) {
    quarantine_key({key, first_lsn, last_lsn, std::move(cause), false, traits});
  }

  // Returns the failed keys and ranges that the log must have.
  [[nodiscard]] virtual storage::Quarantine list_failures() const = 0;
  // As quarantine_key, for the failures of a finding. Ignores the keys of other shards, and the
  // entries that this shard has released.
  virtual void add_failures(const storage::Quarantine& failures) = 0;
  // Returns true while list_failures omits the entries of the manifest, because release 0.1.0 can
  // have stored them for valid WAL.
  [[nodiscard]] virtual bool has_unconfirmed_failures() const = 0;
  // Ends that state if every entry fails its check again. Only a primary removes the others.
  virtual Task<Status> confirm_failures() = 0;
  // Returns when list_failures has the result of all evidence in (after_lsn, last_lsn], which the
  // store has ingested. Needs a manifest only if that can have unchecked evidence or a failure.
  virtual Task<Status> verify_evidence(Lsn after_lsn, Lsn last_lsn) = 0;
  // Checks the evidence up to last_index and last_lsn that the store has not ingested, as far as it
  // can contradict the versions up to the present position. Writes no file. Fails with kUnavailable
  // if that position changes during a check.
  virtual Task<Status> verify_log_evidence(uint64_t last_index, Lsn last_lsn) = 0;
  // As verify_evidence, for all ingested evidence after after_lsn that can affect key.
  virtual Task<Status> verify_key_evidence(PageKey key, Lsn after_lsn) = 0;

  // Verifies the cached layers and, on a primary, the stored layers and the manifest. Waits for
  // the repair of what is damaged. Returns an error only if it has skipped data.
  virtual Task<Status> scrub(ScrubPacer& pacer) = 0;
  // Implements FindMissingObjectsRequest.
  virtual Task<Status> find_missing_objects() = 0;
  // Implements ReadBackLayersRequest, without its time limit.
  virtual Task<Status> read_back_layers(const LogRelease& release) = 0;
  // Implements ReadCachedObjectRequest. The result is not verified. A request for the manifest
  // implies that the object is damaged, so a primary replaces it.
  virtual Task<Result<Buffer>> read_cached_copy(ObjectPart part) = 0;

  // A primary flushes, compacts and publishes by itself, and claims a new writer term when it first
  // has such work. kFenced from publish_pointer demotes it. A secondary, the initial role, follows
  // the published manifests to release its in-memory layers.
  virtual void set_primary(bool is_primary) = 0;
  // Returns true after a secondary has rewound because a primary needed its memory. It should get
  // no pieces until it has adopted a newer manifest while the write buffer has room.
  [[nodiscard]] virtual bool is_tail_dropped() const = 0;
  // A primary prepares target_lsn (ManifestPointer::prepared_lsn) once it has reached it, and
  // drops the history below retention_lsn. Neither value decreases. retention_lsn should be an LSN
  // that every shard has prepared exactly: reads between two prepared LSNs can need other keys'
  // history down to the lower one.
  virtual void set_retention(Lsn retention_lsn, Lsn target_lsn) = 0;
  // Returns when a manifest at or beyond the present position is published. Returns
  // kNotLeader on a secondary, and kTimeout after StorageOptions::flush_timeout.
  virtual Task<Result<ManifestPointer>> flush() = 0;

  // Loads the manifest, the indexes and, within the disk budget, the shard's range of the layers.
  // From then on, a secondary also loads the layers of each manifest that it adopts.
  virtual Task<Status> prefetch_layers() = 0;
  [[nodiscard]] virtual std::vector<PageKey> get_hot_keys(HashRange range, size_t max_count) = 0;
  [[nodiscard]] virtual uint64_t get_stored_bytes() const = 0;
  // Returns true if the worker has had no block of the loaded manifest's layers, although it has
  // requested one over a second ago.
  [[nodiscard]] virtual bool is_first_fetch_stalled() const = 0;
  // Returns true if a read has requested a block of a layer over a second ago, and no fetch from
  // that file has succeeded since.
  [[nodiscard]] virtual bool has_stalled_fetch() const = 0;
  // Returns true if the store has no background work, and holds nothing but what its pointer and
  // the log would restore.
  [[nodiscard]] virtual bool is_quiescent() const = 0;
  // Sets position, manifest, stored_bytes, ingested_bytes, piece_counts and the two hashes.
  virtual void fill_status(ShardStatus& status) const = 0;
  // Returns nothing while the manifest is not loaded.
  [[nodiscard]] virtual std::vector<QuarantineEntry> list_quarantine() const = 0;
  // Returns those entries for `pagestore scrub`. Loads a manifest that has any.
  virtual Task<Result<std::vector<Finding>>> load_quarantine_findings() = 0;
};

// The caches, budgets and background work of one worker. Outlives its stores.
class StorageEngine {
 public:
  [[nodiscard]] static std::unique_ptr<StorageEngine> create(Runtime& runtime,
                                                             ObjectStore& object_store,
                                                             StorageOptions options);
  virtual ~StorageEngine() = default;

  // Performs no I/O. The store starts at pointer.position.
  [[nodiscard]] virtual std::unique_ptr<ShardStore> open_store(const ShardIdentity& identity,
                                                               ManifestPointer pointer,
                                                               ShardStoreHost& host) = 0;

  // Returns true while the store should not be given more pieces, because the in-memory layers
  // exceed their budget and this store holds a large share of them. ingest still accepts them.
  [[nodiscard]] virtual bool is_write_buffer_full(const ShardStore& store) const = 0;

  // Rewrites the layers of both parents as one, up to the earlier of their positions, and stores it
  // with a manifest. Returns the merged shard's first pointer, or kConflict if a parent has a
  // quarantine. Neither retention nor the log's release may advance until that pointer is in etcd.
  virtual Task<Result<ManifestPointer>> build_merged_shard(const MergePlan& plan) = 0;

  // Frees the cached pages of the stores that have been destroyed, in short steps.
  virtual Task<> evict_closed_stores() = 0;

  // Follows a complete scrub of all shards that began at start_time. Deletes the cached files that
  // it has not verified, which remain of shards that have left the worker.
  virtual void evict_unscrubbed_files(TimePoint start_time) = 0;
  // Calls is_deleted for each database that has a file in the cache, and removes the files of those
  // for which it returns true.
  using DeletionCheck = absl::AnyInvocable<Task<bool>(DatabaseId)>;
  virtual Task<> erase_deleted_databases(DeletionCheck is_deleted) = 0;
  // Returns the number of failed local writes, fetches, uploads and publications since the engine's
  // creation.
  [[nodiscard]] virtual uint64_t get_io_failure_count() const = 0;
  // Returns how many of those were writes of a flush or a compaction.
  [[nodiscard]] virtual uint64_t get_append_failure_count() const = 0;
  // Returns the age of the oldest read or write of a local layer file in progress, or zero.
  [[nodiscard]] virtual Duration get_pending_io_duration() const = 0;

  // peers is asked for each missing block before the object store, and outlives the engine.
  virtual void set_peer_source(PeerSource& peers) = 0;
  virtual Task<Result<Buffer>> read_cached_range(ReadCachedRangeRequest request) = 0;
  // Returns true if the local disk has pointer's manifest. The shard need not be open.
  virtual Task<bool> has_manifest_copy(DatabaseId database_id, ShardId shard_id,
                                       ManifestPointer pointer) = 0;
  // Returns the states of that manifest's files in its order, or none without the manifest.
  virtual Task<std::vector<FileCacheState>> get_file_cache_states(DatabaseId database_id,
                                                                  ShardId shard_id,
                                                                  ManifestPointer pointer) = 0;

  // Memory that is reserved there displaces cached pages.
  [[nodiscard]] virtual MemoryAccount& get_memory_account() = 0;

  // What `pagestore scrub` reports for this worker.
  [[nodiscard]] virtual FindingLog& get_findings() = 0;

  // Returns 0 if the store's flushes keep up, and up to 1, at which it must be given no more
  // pieces. The writer's rate falls with it.
  [[nodiscard]] virtual double get_write_pressure(const ShardStore& store) const = 0;
  // The same for compactions, by the number of the store's layers. It stays below 1, and is no
  // reason to withhold pieces.
  [[nodiscard]] virtual double get_compaction_pressure(const ShardStore& store) const = 0;
};

// Deletes the layers and manifests of a database that no published manifest references and that
// can never be published. load_roots returns, at one revision after the listing of objects, the
// pointers of all existing shards. Returns the number of objects deleted.
struct CollectionRoots {
  std::vector<std::pair<ShardId, ManifestPointer>> pointers;
  // Shards that have been aborted or retired, and so can publish nothing.
  std::vector<ShardId> removed_shard_ids;
  // If set, returns true for the objects that branches reference.
  std::function<bool(const std::string&)> is_shared;
};
Task<Result<size_t>> collect_objects(
    Scheduler& scheduler, ObjectStore& object_store, DatabaseId database_id,
    absl::AnyInvocable<Task<Result<CollectionRoots>>()> load_roots);

}  // namespace pagestore
