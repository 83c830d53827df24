#include "storage/compaction/retention.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <set>

#include "base/log.h"
#include "runtime/concurrency.h"
#include "storage/read/key_enumeration.h"
#include "storage/repair/read_back.h"
#include "storage/verification/verifier.h"
#include "storage/version/copy_graph.h"

namespace pagestore::storage {
namespace {

constexpr size_t kConcurrentImageCount = 8;
constexpr size_t kMaxPendingKeyCount = 1024;
constexpr size_t kMaxVisitedKeyCount = 65536;

bool is_empty(const Value& value) {
  return !value.page && value.size == ForkSize{} && value.candidate_block_count == 0 &&
         value.orphan_delta_lsn == Lsn{};
}

class Preparation {
 public:
  Preparation(StoreState& state, uint64_t writer_term, Lsn target_lsn, bool skips_corrupt_keys)
      : state_(state),
        writer_term_(writer_term),
        target_lsn_(target_lsn),
        skips_corrupt_keys_(skips_corrupt_keys) {}

  Task<Status> restore_images() {
    CO_RETURN_IF_ERROR(co_await image_dependent_keys({}));
    co_return needs_flush_ ? co_await flush_memory_layers() : Status();
  }

  Task<Status> run() {
    CO_RETURN_IF_ERROR(co_await state_.load_layers());
    // The scans then need no in-memory layer, and the published position reaches target_lsn.
    const auto& memory_layers = state_.get_layers()->memory_layers;
    if (!memory_layers.empty() && memory_layers.front().layer->get_start().lsn < target_lsn_) {
      CO_RETURN_IF_ERROR(co_await flush_memory_layers());
    }
    CO_RETURN_IF_ERROR(co_await image_dependent_keys(state_.versions.get_prepared_lsn()));
    std::vector<Barrier> copies = state_.get_layers()->get_copies(target_lsn_);
    std::set<Lsn> copy_lsns;
    for (const Barrier& copy : copies) {
      if (!state_.get_layers()->is_materialized(copy, target_lsn_)) copy_lsns.insert(copy.lsn);
    }
    if (!copy_lsns.empty()) {
      // A copy that was materialized before every remaining one has left its keys as images.
      std::erase_if(copies, [&](const Barrier& copy) {
        return state_.get_layers()->is_materialized(copy, *copy_lsns.begin());
      });
      CO_RETURN_IF_ERROR(co_await image_copied_keys(copies));
    }
    if (needs_flush_) CO_RETURN_IF_ERROR(co_await flush_memory_layers());
    image_permit_.reset();
    CO_RETURN_IF_ERROR(co_await read_back_duplicates(state_, target_lsn_));
    CO_RETURN_IF_ERROR(check_role());
    VersionEdit edit{.prepared_lsn = target_lsn_};
    for (const Lsn copy_lsn : copy_lsns) {
      if (failed_copy_lsns_.contains(copy_lsn)) continue;
      edit.materialized_copies.push_back({copy_lsn, target_lsn_});
    }
    co_return state_.apply_edit(writer_term_, edit);
  }

 private:
  // A key that has been skipped because of its image needs another visit if that is discarded.
  Status check_role() const {
    if (state_.image_discard_count != image_discard_count_) {
      return make_error(ErrorCode::kNotLeader, "a repair has discarded images: target_lsn={}",
                        target_lsn_);
    }
    return state_.versions.check_writer(writer_term_);
  }

  Task<Status> flush_memory_layers() {
    const absl::Cleanup release_permit = [this] { image_permit_.reset(); };
    CO_RETURN_IF_ERROR(check_role());
    if (state_.get_layers()->memory_layers.empty()) co_return {};
    const auto last_layer = state_.get_layers()->memory_layers.back().layer;
    state_.versions.freeze_active_layer();
    state_.notify_change();
    while (state_.versions.is_writer(writer_term_) &&
           std::ranges::count(state_.get_layers()->memory_layers, last_layer,
                              &MemoryLayerEntry::layer) > 0) {
      co_await state_.changed.wait();
    }
    co_return check_role();
  }

  Task<Status> image_dependent_keys(Lsn after_lsn) {
    PieceScanner scanner(state_.context, *state_.get_layers(),
                         {state_.identity.range, KeyClass::kFsmPage}, after_lsn, target_lsn_);
    // One step of the scan finds few keys, and finds them again in each layer.
    absl::btree_set<PageKey> keys;
    while (true) {
      CO_ASSIGN_OR_RETURN(const std::vector<Piece> pieces, co_await scanner.read_next_pieces());
      for (const Piece& piece : pieces) {
        if (is_dependent(piece.key) && piece.kind != PieceKind::kImage) keys.insert(piece.key);
      }
      if (!pieces.empty() && keys.size() < kMaxPendingKeyCount) continue;
      const std::vector<PageKey> pending_keys(keys.begin(), keys.end());
      CO_RETURN_IF_ERROR(co_await image_keys(pending_keys));
      if (pieces.empty()) co_return {};
      keys.clear();
    }
  }

  // Images the keys that inherit through any of copies.
  Task<Status> image_copied_keys(std::span<const Barrier> copies) {
    const CopyGraph graph(*state_.get_layers(), copies, target_lsn_);
    KeySelection selection{state_.identity.range, KeyClass::kPage};
    if (const QuarantinePtr& quarantine = state_.get_layers()->quarantine;
        quarantine && !quarantine->check_scan(selection, copies.back().lsn)) {
      for (const Barrier& copy : copies) failed_copy_lsns_.insert(copy.lsn);
      // The sources' history is kept, but not that from which their dependent keys derive.
      selection.last_class = KeyClass::kFsmPage;
    }
    absl::btree_set<PageKey> visited_keys;  // Spares most of the repeated lookups of a small copy.
    PieceScanner scanner(state_.context, *state_.get_layers(), selection, {}, copies.back().lsn);
    while (true) {
      CO_ASSIGN_OR_RETURN(const std::vector<Piece> pieces, co_await scanner.read_next_pieces());
      if (pieces.empty()) co_return {};
      std::vector<PageKey> keys;
      for (const Piece& piece : pieces) {
        for (const auto& live_copies : graph.find_live_copies(piece.key.relation.directory)) {
          for (const DirectoryCopy& copy : live_copies) {
            PageKey key = piece.key;
            key.relation.directory = copy.destination;
            if (!visited_keys.contains(key)) keys.push_back(key);
            if (visited_keys.size() < kMaxVisitedKeyCount) visited_keys.insert(key);
            if (keys.size() < kMaxPendingKeyCount) continue;
            CO_RETURN_IF_ERROR(co_await image_keys(keys));
            keys.clear();
          }
        }
      }
      CO_RETURN_IF_ERROR(co_await image_keys(keys));
    }
  }

  // All stores of a worker can prepare at once, and no writer's backpressure slows their images.
  // Waiting for the write buffer itself would let a steady ingest starve retention.
  Task<Status> wait_for_image_space() {
    StorageContext& context = state_.context;
    const Semaphore::Permit lock = co_await image_space_mutex_.acquire();
    while (state_.versions.is_writer(writer_term_) &&
           state_.get_layers()->memory_layers.size() > 2) {
      co_await state_.changed.wait();
    }
    if (image_permit_ && permitted_image_bytes_ >= context.options.write_buffer_bytes / 8) {
      CO_RETURN_IF_ERROR(co_await flush_memory_layers());
    }
    if (!image_permit_ && context.write_buffer.is_nearly_full()) {
      image_permit_.emplace(co_await context.jobs.retention_image_permits.acquire());
      permitted_image_bytes_ = 0;
    }
    co_return {};
  }

  Task<Status> image_keys(std::span<const PageKey> keys) {
    Runtime& runtime = state_.context.runtime;
    // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): outlives its tasks.
    const auto image_next_key = [&](size_t index) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await wait_for_image_space());
      const DeviceReadBudget& budget = state_.context.jobs.retention_budget;
      const Duration previous_cost = budget.get_total_cost();
      const Status status = co_await image_key(keys[index]);
      // The heap pages of a leaf are spread evenly over the shards, so this worker's replays stand
      // for those of the others. A slower round covers more log with one replay of each page.
      // Foreground reads can keep the budget in debt, so a key pays only for the reads during its
      // own image, at this task's share of the rate.
      const Duration max_delay =
          (budget.get_total_cost() - previous_cost) * int64_t{kConcurrentImageCount};
      co_await sleep_for(runtime, std::min(max_delay, budget.get_delay(runtime.get_time())));
      co_return status;
    };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(runtime, keys.size(), kConcurrentImageCount, image_next_key));
    co_return check_role();
  }

  // Returns true if chain has a piece or a copy barrier that the image of an earlier preparation
  // should replace.
  [[nodiscard]] bool has_expired_piece(const Chain& chain) const {
    if (chain.barrier && chain.barrier->is_copy() && chain.barrier->lsn < state_.retention_lsn &&
        !state_.get_layers()->is_materialized(*chain.barrier, target_lsn_)) {
      return true;
    }
    return std::ranges::any_of(chain.pieces, [&](const Piece& piece) {
      return piece.kind != PieceKind::kImage && piece.lsn <= state_.retention_lsn;
    });
  }

  // Returns true if an entry of key refuses the result of chain.
  [[nodiscard]] bool has_own_failure(const PageKey& key, const Chain& chain) const {
    const QuarantinePtr& quarantine = state_.get_layers()->quarantine;
    return quarantine && !quarantine->check_history(key, target_lsn_, chain.after_lsn);
  }

  Task<Status> image_key(PageKey key) {
    const LayerSetPtr layers = state_.get_layers();
    CO_RETURN_IF_ERROR(check_role());
    // A summary can have an image of a copied key that its layers lack, and can be removed. No
    // merge creates the image of a dependent key.
    const LayerSetPtr durable_layers = is_dependent(key) ? layers : copy_without_summaries(*layers);
    const Result<Chain> gathered =
        co_await state_.reader.gather_chain(*durable_layers, key, target_lsn_);
    if (!gathered) {
      state_.check_damage();
      // The key is in a lost range, which keeps failing its reads.
      const bool is_lost =
          gathered.error().code == ErrorCode::kCorruption &&
          std::ranges::none_of(layers->layers, &Layer::is_damaged, &StoredLayerEntry::layer) &&
          layers->quarantine && !layers->quarantine->lost_ranges.empty();
      if (!is_lost) co_return Failure(gathered.error());
      CO_ASSIGN_OR_RETURN(const auto barrier, layers->find_barrier(key, {}, target_lsn_));
      if (barrier) failed_copy_lsns_.insert(barrier->lsn);
      co_return {};
    }
    const Chain& chain = *gathered;
    needs_flush_ |= chain.base_value != nullptr;  // An image that is only in memory.
    const bool has_pieces = !chain.pieces.empty() && chain.pieces.back().kind != PieceKind::kImage;
    const bool inherits = chain.barrier && chain.barrier->is_copy() &&
                          !layers->is_materialized(*chain.barrier, target_lsn_);
    if (!inherits && !(is_dependent(key) && has_pieces)) co_return {};

    Result<ValuePtr> value = co_await state_.read_version(*layers, key, target_lsn_, true);
    CO_RETURN_IF_ERROR(check_role());
    // The key or its source can have failed during the read.
    if (const Status status =
            value ? state_.get_layers()->check_value(key, target_lsn_, **value) : Status();
        !status) {
      value = Failure(status.error());
    }
    // Release 0.2.0 could discard such an image in a repair.
    if (!value && value.error().code == ErrorCode::kUnavailable && is_dependent(key) &&
        has_expired_piece(chain)) {
      value.error().code = ErrorCode::kCorruption;
    }
    if (!value) {
      const ErrorCode code = value.error().code;
      // A copy that is not materialized keeps its source's history, so a repair remains possible.
      const bool keeps_history = inherits && layers->quarantine && !is_dependent(key);
      const bool is_failed_fsm_key = is_dependent(key) && is_verification_failure(value.error());
      // No repair is possible once an earlier preparation has skipped the key.
      const bool can_skip =
          skips_corrupt_keys_ || keeps_history || (is_failed_fsm_key && has_expired_piece(chain));
      if ((code != ErrorCode::kCorruption || !can_skip) && code != ErrorCode::kLsnTooOld) {
        co_return Failure(value.error());
      }
      log_error("image_failed", {{"key", key}, {"lsn", target_lsn_}, {"error", value.error()}});
      state_.context.metrics.image_failures.Increment();
      // An upper page or a size would otherwise fail as a read of expired history, which is
      // retried.
      if (is_failed_fsm_key && !has_own_failure(key, chain)) {
        state_.quarantine_key({key, target_lsn_, target_lsn_,
                               "it derives from an expired version of a quarantined key"});
      }
      if (inherits) failed_copy_lsns_.insert(chain.barrier->lsn);
    } else if (has_pieces || is_dependent(key) || !is_empty(**value)) {
      // If another key keeps the copy from being materialized, a dependent key without an image
      // would need the expired history of other shards, even for an empty value.
      state_.add_image(key, target_lsn_, std::move(*value));
      state_.context.metrics.retention_images.Increment();
      permitted_image_bytes_ += kAllocatedValueBytes;
      needs_flush_ = true;
    }
    co_return {};
  }

  StoreState& state_;
  uint64_t writer_term_;
  Lsn target_lsn_;
  bool skips_corrupt_keys_;
  const uint32_t image_discard_count_ = state_.image_discard_count;
  bool needs_flush_ = false;
  std::set<Lsn> failed_copy_lsns_;
  Semaphore image_space_mutex_{state_.context.runtime, 1};
  std::optional<Semaphore::Permit> image_permit_;  // Held until its images are flushed.
  size_t permitted_image_bytes_ = 0;               // Added since image_permit_ was acquired.
};

}  // namespace

Task<Status> prepare_retention(StoreState& state, uint64_t writer_term, Lsn target_lsn,
                               bool skips_corrupt_keys) {
  if (!state.is_settled) CO_RETURN_IF_ERROR(co_await state.load_layers());
  // Later versions, database copies and FSM slots can derive from a version that expires.
  if (Verifier* const verifier = state.find_verifier()) {
    CO_RETURN_IF_ERROR(co_await verifier->verify_through(target_lsn));
  }
  if (state.is_settled) co_return state.apply_edit(writer_term, {.prepared_lsn = target_lsn});
  Preparation preparation(state, writer_term, target_lsn, skips_corrupt_keys);
  co_return co_await preparation.run();
}

Task<Status> restore_dependent_images(StoreState& state, uint64_t writer_term) {
  if (state.versions.get_prepared_lsn() == Lsn{}) co_return {};
  Preparation preparation(state, writer_term, state.versions.get_prepared_lsn(), true);
  co_return co_await preparation.restore_images();
}

}  // namespace pagestore::storage
