// Checks every image that is evidence: in the background, or before a read that its failure would
// refuse. journal/verification-cursor.md has the reasons and the costs.
#pragma once

#include "postgres/block_change.h"
#include "storage/store_state.h"
#include "storage/verification/evidence.h"
#include "storage/verification/evidence_index.h"

namespace pagestore::storage {

// The only durable state is get_verified_lsn(), which each manifest stores together with the
// failures found up to there. The evidence above it stays in the layers, because retention waits
// for it. In memory, the log has three ranges:
//
//   up to scanned_lsn_              verified
//   (scanned_lsn_, indexed_lsn_]    stored, and found by a scan of the layers; usually empty
//   (indexed_lsn_, ingested_lsn_]   verified, except for the versions in index_
//
// The primaries of a worker share one rate, which follows their backlog. A secondary checks only
// its suspects in the background. Without evidence there is no task and no memory.
class Verifier {
 public:
  explicit Verifier(StoreState& state);
  Verifier(const Verifier&) = delete;
  ~Verifier() { report_backlog(0, 0); }

  // Called for each ingested piece. Indexes every image that is evidence, and samples the digests.
  void add_piece(const Piece& piece) {
    if ((piece.digests && charged_count_ < kMaxSampleCount) ||
        postgres::has_encoded_image(piece.payload)) {
      add_evidence(piece);
    }
  }
  // add_piece has received the pieces up to lsn, which becomes the store's position.
  void finish_batch(Lsn lsn) {
    ingested_lsn_ = lsn;
    update_task();
  }
  // A read or a merge has found a reason to doubt this version. Has priority over the others.
  void add_suspect(const PendingVersion& version);
  // Handles a FailedVersionEvent. Quarantines the key from first_wrong_lsn, and queues a
  // search for its earlier wrong versions.
  void add_failure(FailedKey failure, Lsn first_wrong_lsn);
  // Call it after a change of the store's role.
  void update_task();
  [[nodiscard]] bool has_tasks() const { return has_task_; }
  // Call it after each replacement of the store's layers, which can also move its position.
  void update_ranges();
  // The store has taken the layers and the position of parent's store.
  void inherit_ranges(const Verifier& parent);

  // Returns the LSN up to which the result of all evidence is in the store's quarantine.
  [[nodiscard]] Lsn get_verified_lsn() const;
  // Returns when get_verified_lsn() has reached lsn, which the store has ingested. Not
  // rate-limited. Fails while a layer that a check needs is unreachable or awaits its repair.
  Task<Status> verify_through(Lsn lsn);
  // The same for the versions in memory alone.
  Task<Status> verify_index(Lsn lsn);
  // Returns true if a loaded layer has evidence that only scan_next_layer finds.
  [[nodiscard]] bool needs_scan() const { return last_unscanned_lsn_ != Lsn{}; }
  Task<Status> scan_next_layer();
  // For a read that the evidence of other keys can affect. Succeeds after the scan, or if that
  // awaits the repair of a layer. Only a primary scans, so a secondary returns kUnavailable.
  Task<Status> finish_scan();

  // Returns false if verify_value has nothing to check for key at lsn.
  [[nodiscard]] bool can_affect_read(const PageKey& key, Lsn lsn) const {
    return can_have_unscanned_evidence(key, lsn) || has_indexed_evidence(key, lsn) ||
           (needs_scan() && has_copies(key, lsn));
  }
  // Checks the evidence whose failure could quarantine value, the state of key at lsn.
  Task<Status> verify_value(const PageKey& key, Lsn lsn, const Value& value);
  // Returns false if verify_keys has nothing to check for key at lsn.
  [[nodiscard]] bool has_indexed_evidence(const PageKey& key, Lsn lsn) const;
  // Checks the indexed versions that can affect keys at lsn.
  Task<Status> verify_keys(std::span<const PageKey> keys, Lsn lsn);
  // Returns true if no later attempt can load a version that has failed to load with error.
  [[nodiscard]] bool is_unverifiable(const Error& error) const;

 private:
  static constexpr size_t kMaxSampleCount = 16;

  // A scan of (after_lsn, last_lsn] that has verified the keys below first_hash.
  struct ScanProgress {
    Lsn after_lsn;
    Lsn last_lsn;
    StripeHash first_hash = 0;
  };

  [[nodiscard]] bool can_have_unscanned_evidence(const PageKey& key, Lsn lsn) const {
    return lsn < last_unscanned_lsn_ && get_key_class(key) == KeyClass::kPage;
  }
  // Returns true if key is a page of a directory that is a copy, or that has been copied.
  [[nodiscard]] bool has_copies(const PageKey& key, Lsn lsn) const;
  void add_evidence(const Piece& piece);
  // Replaces index_ by the suspects and the shard's versions of source in (after_lsn, position].
  void rebuild_index(const EvidenceIndex& source, Lsn after_lsn);
  // Leaves the evidence up to lsn, which is stored, to the scan.
  void extend_scan_range(Lsn lsn);
  void report_backlog(size_t version_count, uint64_t lag_bytes);
  // Requests a manifest if the next store would otherwise repeat much work.
  void publish_progress();
  [[nodiscard]] bool has_background_work() const;
  [[nodiscard]] std::vector<PendingVersion> take_round();
  Task<> wait_for_round(size_t version_count);
  Task<> run_rounds();
  // These two return an error if a version cannot be loaded yet. It stays in the index.
  Task<Status> verify_round(std::vector<PendingVersion> versions);
  Task<Status> verify_versions(std::vector<PendingVersion> versions);

  StoreState& state_;
  Lsn scanned_lsn_;
  Lsn indexed_lsn_;
  Lsn ingested_lsn_;
  Lsn last_unscanned_lsn_;  // Of the evidence in the second range, or 0.
  EvidenceIndex index_;
  EvidenceIndex::VersionsByLsn suspects_;  // Those of index_ that have priority; at any LSN.
  // Every read checks digests too, so these are neither stored nor awaited.
  std::vector<PendingVersion> digest_samples_;
  PendingVersion last_round_version_;  // The next round starts after it.
  ScanProgress scan_;
  Semaphore scan_mutex_;
  size_t round_size_ = 0;     // Of the round that waits for its turn.
  size_t charged_count_ = 0;  // The store's part of JobBudgets::queued_verification_count.
  uint64_t reported_lag_bytes_ = 0;
  size_t unpublished_read_count_ = 0;  // For stored evidence above the manifest's verified_lsn.
  bool has_task_ = false;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
