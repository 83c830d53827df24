// Writes replacements for layers, from their intact blocks and from the log.
#pragma once

#include "storage/compaction/layer_builder.h"
#include "storage/publication/publisher.h"
#include "storage/repair/branch_host.h"

namespace pagestore::storage {

struct RebuiltLayer {
  LayerPtr layer;                      // Null if it is empty.
  std::vector<LostRange> lost_ranges;  // Must be quarantined when it is installed.
  std::string source;                  // "local_copy", "replica" or "log".
  // Set if it can lack images on which a later preparation of retention would rely. It may be
  // installed only while this is the prepared LSN.
  std::optional<Lsn> checked_prepared_lsn;
};

// Damage to what a repair has written says nothing about its sources, so it becomes kUnavailable.
[[nodiscard]] Failure make_output_error(const Error& error);
// layer can be null.
Status check_output_is_intact(const LayerPtr& layer);

// For one job of a primary in its present writer term. Its outputs have new names, which the
// collector spares while it exists. It does not change the shard's layers.
class LayerRebuilder {
 public:
  LayerRebuilder(StoreState& state, Publisher& publisher)
      : state_(state), publisher_(publisher), reservation_(publisher) {}
  LayerRebuilder(const LayerRebuilder&) = delete;
  ~LayerRebuilder();

  // Reads the log only if a block has no intact copy. If the log cannot replace that block either,
  // the call fails with kCorruption unless accepts_loss.
  Task<Result<RebuiltLayer>> repair_layer(LayerPtr layer, bool accepts_loss);
  // Takes every piece of the failed keys, which are sorted, from the log, and drops their suspect
  // images. Returns kLsnTooOld if retention can rely on one of those.
  Task<Result<RebuiltLayer>> replace_keys(LayerPtr layer, std::vector<FailedKey> failures);
  // Returns uploaded layers with the pieces of the entries after start, up to end_index. For a
  // branch, those from index 0 on include its inherited history.
  Task<Result<std::vector<LayerPtr>>> build_from_log(LogPosition start, uint64_t end_index);
  // Returns the barriers of the entries that a layer covers. next_start_lsn is that of the
  // manifest's next layer, or kMaxLsn.
  Task<Result<std::shared_ptr<const BarrierSet>>> replay_barriers(LayerInfo info,
                                                                  Lsn next_start_lsn);

 private:
  [[nodiscard]] MergeJob make_job();
  // Fills replayed_layers_ with the pieces of the entries that info covers. With the layer's
  // stored_barriers, it accepts that no log has the start of a branch's inherited history, and sets
  // unreplayed_lsn_.
  Task<Status> replay_log(LayerInfo info, Lsn next_start_lsn,
                          const BarrierSet* stored_barriers = nullptr);
  // The same for a layer that starts in inherited history at an unknown index.
  Task<Status> replay_inherited_log(BranchHost& host, LayerInfo info, Lsn next_start_lsn,
                                    const BarrierSet* stored_barriers);
  // Fills replayed_layers_ with inherited layers of all history up to the branch point, which it
  // returns.
  Task<Result<Lsn>> replay_ancestor_logs();
  Task<Status> replay_section(LogSection section);
  void discard_replayed_layers();
  Task<Status> add_pieces(Lsn start_lsn, Lsn last_lsn, LogPosition position, Buffer pieces);
  Task<Status> flush_pieces();
  // Includes the replayed barriers, which a compaction can have dropped.
  [[nodiscard]] std::vector<Barrier> list_copies() const;
  // Returns true if layer can hold the only base of a copied key; with needs_single_image, one that
  // its duplicate_files lack.
  [[nodiscard]] bool can_hold_copied_bases(const Layer& layer, bool needs_single_image) const;
  // Sets the lost ranges of rebuilt, which has every piece of layer. damaged_ranges are lost in the
  // layer's files, and unduplicated_ranges in its duplicate_files too.
  Task<Status> find_lost_images(LayerPtr layer, std::vector<LostRange> damaged_ranges,
                                std::vector<LostRange> unduplicated_ranges, RebuiltLayer& rebuilt);
  Task<Result<RebuiltLayer>> merge_layer(LayerPtr layer, bool uses_log,
                                         std::vector<OmittedKey> keys);

  StoreState& state_;
  Publisher& publisher_;
  const Publisher::Reservation reservation_;
  const uint64_t writer_term_ = state_.versions.get_writer_term();
  bool uploads_replayed_layers_ = false;
  LogPosition replay_position_;
  std::optional<Lsn> unreplayed_lsn_;  // Up to here, replayed_layers_ have only the barriers.
  std::shared_ptr<MemoryLayer> memory_layer_;
  std::vector<LayerPtr> replayed_layers_;
};

}  // namespace pagestore::storage
