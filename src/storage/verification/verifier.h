// Checks in the background the evidence that no read and no image has checked, and quarantines the
// keys that fail.
#pragma once

#include <absl/container/btree_set.h>

#include <list>

#include "postgres/block_change.h"
#include "storage/store_state.h"
#include "storage/verification/evidence.h"

namespace pagestore::storage {

// The stores of a worker share StorageOptions::verified_versions_per_second. Replay runs on the
// thread pool. Without requests there is no task and no memory.
class Verifier {
 public:
  explicit Verifier(StoreState& state) : state_(state) {}
  Verifier(const Verifier&) = delete;
  ~Verifier() { state_.context.queued_verification_count -= samples_.size(); }

  // Called for each piece that a primary ingests. Queues every image that is evidence while the
  // worker's queue has space, and a piece with digests if the store's queue is nearly empty.
  void sample_piece(const Piece& piece) {
    if ((piece.digests && samples_.size() < kRoundSize) ||
        postgres::has_encoded_image(piece.payload)) {
      queue_sample(piece);
    }
  }
  // A read or a merge has found a reason to doubt this version. Has priority over the samples.
  void add_suspect(const PageKey& key, Lsn lsn);
  // As VersionReader::on_failed_version. Quarantines the key from first_wrong_lsn, and queues a
  // search for its earlier wrong versions. If the queue is full, quarantines all of failure.
  void add_failure(FailedKey failure, Lsn first_wrong_lsn);
  [[nodiscard]] bool has_tasks() const { return has_task_; }

 private:
  static constexpr size_t kRoundSize = 16;

  using Version = std::pair<PageKey, Lsn>;
  struct Job {
    PageKey key;
    Chain chain;
    Chain next_chain;  // Empty, or the one base piece that follows chain.
    std::vector<MemoryLayerEntry> payload_owners;
    std::optional<VerificationFailure> failure;  // The result.
  };

  void queue_sample(const Piece& piece);
  void start_task();
  [[nodiscard]] std::vector<Version> take_round();
  Task<> run_rounds();
  Task<Result<Chain>> load_stored_chain(const LayerSet& layers, PageKey key, Lsn lsn);
  Task<Result<Job>> prepare_job(const LayerSet& layers, PageKey key, Lsn lsn);

  StoreState& state_;
  absl::btree_set<Version> suspects_;
  std::list<Version> samples_;  // A deque allocates memory while it is empty.
  bool has_task_ = false;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
