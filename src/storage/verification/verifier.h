// Queues the evidence that no read and no image has checked. Checks it in the background, or before
// a read that its failure would refuse.
#pragma once

#include <absl/container/btree_set.h>

#include "postgres/block_change.h"
#include "storage/store_state.h"
#include "storage/verification/evidence.h"

namespace pagestore::storage {

// A version stays pending until its result is in the store's quarantine, and each manifest has
// both. A replica that has missed a failure therefore finds it again before it serves the version.
//
// The primaries of a worker share StorageOptions::verified_versions_per_second. A secondary checks
// only its suspects in the background. Without requests there is no task and no memory.
class Verifier {
 public:
  explicit Verifier(StoreState& state) : state_(state) {}
  Verifier(const Verifier&) = delete;
  ~Verifier() { state_.context.queued_verification_count -= charged_count_; }

  // Called for each ingested piece. Queues every image that is evidence while the worker's queue
  // has space, and a piece with digests if the store's queue is nearly empty.
  void sample_piece(const Piece& piece) {
    if ((piece.digests && charged_count_ < kRoundSize) ||
        postgres::has_encoded_image(piece.payload)) {
      queue_sample(piece);
    }
  }
  // A read or a merge has found a reason to doubt this version. Has priority over the samples.
  void add_suspect(const PendingVersion& version);
  // As VersionReader::on_failed_version. Quarantines the key from first_wrong_lsn, and queues a
  // search for its earlier wrong versions. If the queue is full, quarantines all of failure.
  void add_failure(FailedKey failure, Lsn first_wrong_lsn);
  // Call it after a change of the store's role.
  void update_task();
  [[nodiscard]] bool has_tasks() const { return has_task_; }

  [[nodiscard]] std::vector<PendingVersion> list_pending_versions() const {
    return {pending_versions_.begin(), pending_versions_.end()};
  }
  // Queues LayerSet::pending_versions, if the store has loaded another manifest.
  void restore_pending_versions();
  // The store has taken the layers of parent's store.
  void inherit_pending_versions(const Verifier& parent);

  // Returns false if verify_value has nothing to check for key at lsn.
  [[nodiscard]] bool can_affect_read(const PageKey& key, Lsn lsn) const;
  // Checks the pending versions whose failure could quarantine value, a state of key.
  Task<Status> verify_value(const PageKey& key, const Value& value);
  // Checks the pending versions up to lsn, before retention drops what they are compared with.
  // Skips those whose layers are damaged.
  Task<Status> verify_expiring_versions(Lsn lsn);
  // As in ShardStore.
  Task<Status> verify_keys(std::span<const PageKey> keys, Lsn lsn);

 private:
  static constexpr size_t kRoundSize = 16;

  // The versions of a page are adjacent to those of its copies in other directories.
  struct VersionOrder {
    bool operator()(const PendingVersion& left, const PendingVersion& right) const;
  };
  using VersionSet = absl::btree_set<PendingVersion, VersionOrder>;

  void queue_sample(const Piece& piece);
  void queue_own_versions(std::span<const PendingVersion> versions);
  // Returns the pending versions of key in every directory.
  [[nodiscard]] std::vector<PendingVersion> find_versions(const PageKey& key) const;
  [[nodiscard]] bool has_background_work() const;
  [[nodiscard]] std::vector<PendingVersion> take_round();
  Task<> run_rounds();
  // These two return an error if a version cannot be loaded yet. It stays pending.
  Task<Status> verify_round(std::vector<PendingVersion> versions);
  Task<Status> verify_pending_versions(std::vector<PendingVersion> versions);

  StoreState& state_;
  VersionSet pending_versions_;
  VersionSet suspects_;  // Those of pending_versions_ that have priority.
  // Every read checks digests too, so these are neither stored nor awaited.
  std::vector<PendingVersion> digest_samples_;
  PendingVersion cursor_;  // The next round starts after it.
  std::weak_ptr<const std::vector<PendingVersion>> restored_versions_;
  size_t round_size_ = 0;     // Of the round that waits for its turn.
  size_t charged_count_ = 0;  // The store's part of StorageContext::queued_verification_count.
  bool has_task_ = false;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
