// A primary's repair of its manifest, its damaged layers and its quarantined keys.
#pragma once

#include "storage/repair/layer_rebuilder.h"
#include "storage/verification/recheck.h"

namespace pagestore::storage {

class Repairer {
 public:
  using Flush = absl::AnyInvocable<Task<Result<ManifestPointer>>()>;

  Repairer(StoreState& state, Publisher& publisher, Flush flush_store)
      : state_(state),
        publisher_(publisher),
        flush_store_(std::move(flush_store)),
        retry_timer_(state.context.runtime),
        key_rebuild_timer_(state.context.runtime) {}

  [[nodiscard]] bool needs_repair() const {
    if (is_waiting_) return needs_recheck_beside_damage();
    return state_.damage.has_damage() || needs_quarantine_recheck(state_) ||
           (!is_key_rebuild_deferred_ && has_key_to_rebuild());
  }
  // A compaction would mix rebuilt layers with others.
  [[nodiscard]] bool is_rebuilding_keys() const { return is_rebuilding_keys_; }
  // Makes one attempt in the present writer term. After a failure, the next one waits for an
  // exponentially growing time, or until further damage is found.
  Task<Status> run_repairs();

 private:
  using SavedManifest = ShardStoreHost::SavedManifest;

  // Fails if a flush, compaction or adoption has replaced `layer`.
  Status install_layer(const LayerPtr& layer, const RebuiltLayer& rebuilt, uint64_t term);
  void wait_before_next_attempt(Duration delay);
  // Reads of quarantined keys wait for the recheck, so it cannot follow a repair without a source.
  [[nodiscard]] bool needs_recheck_beside_damage() const {
    return needs_quarantine_recheck(state_) && state_.get_layers()->is_loaded &&
           state_.is_repair_impossible();
  }
  void record_failure(const std::string& name, const Error& error);

  Task<Status> repair_damage(uint64_t term);
  Task<Status> repair_layer(LayerPtr layer, uint64_t term);
  Task<Status> repair_manifest(uint64_t term);
  Task<Result<LayerSet>> rebuild_layers(LayerRebuilder& rebuilder, SavedManifest saved,
                                        uint64_t end_index);
  // layers, which replace the manifest, are prepared as far as saved. If they lack an image that
  // retention relies on, this fails for repair_timeout, and then adds a lost range to them.
  Task<Status> check_rebuilt_images(LayerSet& layers, const SavedManifest& saved,
                                    Lsn retention_lsn);
  // Opens the layers of manifest even if a barrier file is damaged.
  Task<Result<LayerSet>> recover_listed_layers(Manifest manifest);
  Task<Result<LayerPtr>> recover_barriers(LayerInfo info, Lsn next_start_lsn);

  [[nodiscard]] bool has_key_to_rebuild() const;
  Task<Status> rebuild_keys(uint64_t term);
  Task<Status> replace_keys(std::vector<FailedKey> failures, uint64_t term);
  // Returns the encoded value of the key at lsn, regardless of its quarantine, or nothing if
  // its replay fails.
  Task<Result<std::optional<std::string>>> replay_failed_key(FailedKey failure, Lsn lsn);

  StoreState& state_;
  Publisher& publisher_;
  Flush flush_store_;
  bool is_key_rebuild_deferred_ = false;
  bool is_waiting_ = false;
  bool is_rebuilding_keys_ = false;
  bool has_transient_failure_ = false;  // In the last attempt, for any damaged object.
  Duration retry_delay_{};
  TimePoint next_key_rebuild_time_;
  TimePoint next_damage_record_time_;
  TimePoint image_loss_time_ = TimePoint::max();  // Of the first failure of check_rebuilt_images.
  Timer retry_timer_;
  Timer key_rebuild_timer_;
};

}  // namespace pagestore::storage
