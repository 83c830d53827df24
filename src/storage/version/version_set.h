// The only owner of a shard's versions: its layers, log position, manifest pointer and writer term.
#pragma once

#include <optional>

#include "storage/version/summaries.h"

namespace pagestore::storage {

// The result of a flush, compaction, repair or retention job. Unset fields change nothing.
struct VersionEdit {
  struct KeyRebuild {
    FailedKey failure;
    bool is_repaired = false;  // Otherwise the key stays quarantined, and is not rebuilt again.
  };

  // `output` replaces either the oldest in-memory layer or adjacent stored layers. It is null if
  // nothing remains of them. A summary layer covers replaced_layers instead, and they stay.
  std::shared_ptr<const MemoryLayer> flushed_layer;
  std::vector<StoredLayerEntry> replaced_layers;
  LayerPtr output;
  Lsn oldest_lsn;
  Lsn prepared_lsn;
  std::vector<MaterializedCopy> materialized_copies;
  std::vector<LostRange> lost_ranges;
  std::vector<KeyRebuild> key_rebuilds;
  bool keeps_summaries = false;    // See replace_layers.
  bool rewrites_manifest = false;  // Even if its content is unchanged.
  // Reported for the damaged files among replaced_layers.
  std::string repair_source = "compaction";
};

// Adds to copies those whose barriers edit, a compaction of the oldest layer, can have dropped.
Status update_expired_copies(std::vector<DirectoryCopy>& copies, const VersionEdit& edit);

// A consistent snapshot to publish. The publisher names the manifest and sets its CRC.
struct Publication {
  uint64_t writer_term = 0;
  uint64_t edit_count = 0;
  bool has_new_manifest = false;
  LayerSet layers;  // Without in-memory layers.
  ManifestPointer pointer;
};

// Performs no I/O and never suspends. Every transition asserts, in all builds, that the manifest
// and the unpublished layers cover the log up to the position, and that neither the position nor
// the pointer regresses without a rewind.
class ShardVersionSet {
 public:
  // Is called after each replacement of the layers, and must not change the version set.
  using Listener = absl::AnyInvocable<void(const LayerSet& previous, const std::string& source)>;

  // Starts as a secondary at pointer.position. The manifest is not loaded.
  ShardVersionSet(ManifestPointer pointer, Listener listener);

  [[nodiscard]] const LayerSetPtr& get_layers() const { return layers_; }
  [[nodiscard]] const LogPosition& get_position() const { return position_; }
  // Returns the newest pointer that is known.
  [[nodiscard]] const ManifestPointer& get_pointer() const { return pointer_; }
  // Returns the value that the next publication gets.
  [[nodiscard]] Lsn get_prepared_lsn() const { return prepared_lsn_; }
  // For a rebuilt manifest, which lacks the images of the later preparations.
  void lower_prepared_lsn(Lsn lsn) { prepared_lsn_ = std::min(prepared_lsn_, lsn); }
  // Returns the position up to which the stored layers hold every piece.
  [[nodiscard]] LogPosition get_flushed_position() const;
  [[nodiscard]] bool has_orphan_layer() const {
    return !layers_->layers.empty() && layers_->layers.back().is_orphan;
  }

  // Returns the in-memory layer that receives pieces, creating it if necessary.
  [[nodiscard]] MemoryLayer& get_active_layer();
  [[nodiscard]] MemoryLayer* find_active_layer() const;
  // layer starts at the position. Freezes the previous active layer.
  void add_active_layer(std::shared_ptr<MemoryLayer> layer);
  void freeze_active_layer();
  // has_pieces tells whether the entries up to `to` have added pieces to the active layer.
  void advance_position(const LogPosition& to, bool has_pieces);

  [[nodiscard]] bool is_primary() const { return is_primary_; }
  [[nodiscard]] uint32_t get_promotion_count() const { return promotion_count_; }
  void set_primary(bool is_primary);
  // Nonzero from a successful claim until another writer is seen.
  [[nodiscard]] uint64_t get_writer_term() const { return writer_term_; }
  // Returns true if a job that started in `term` may go on.
  [[nodiscard]] bool is_writer(uint64_t term) const {
    return is_primary_ && term != 0 && term == writer_term_;
  }
  [[nodiscard]] bool has_term() const { return is_writer(writer_term_); }
  // Returns kNotLeader unless is_writer(term).
  Status check_writer(uint64_t term) const;
  // claim has been published with a new term. Has no effect if a newer pointer is known.
  void begin_term(ManifestPointer claim);

  // Returns kNotLeader, having changed nothing, if `term` has ended or an input has been replaced.
  Status apply_edit(uint64_t term, const VersionEdit& edit);
  // Changes whenever the unpublished layers get another manifest below them.
  [[nodiscard]] uint32_t get_generation() const { return generation_; }
  // Replaces the oldest in-memory layer or adjacent orphans by an orphan, which needs neither a
  // term nor the manifest. Returns kNotLeader if an input has been replaced, or if the inputs are
  // orphans and `generation` has ended.
  Status apply_orphan_edit(uint32_t generation, const VersionEdit& edit);
  // Removes the summaries that are unreadable, and returns them. This needs no writer term.
  std::vector<Summary> remove_unreadable_summaries();
  // Every later set of layers quarantines failure, until a published manifest has it.
  void add_failure(const FailedKey& failure);
  // The same for the failed keys and failed ranges of `failures`.
  void add_failures(const Quarantine& failures);
  [[nodiscard]] const Quarantine& get_unpublished_failures() const { return reported_failures_; }
  [[nodiscard]] bool has_unpublished_failures() const { return !reported_failures_.is_empty(); }
  // Makes the next publication write a manifest. Unlike an edit, this needs no writer term.
  void request_new_manifest() { is_new_manifest_requested_ = true; }
  [[nodiscard]] bool is_manifest_outdated() const {
    return has_unpublished_failures() || is_new_manifest_requested_;
  }
  // Counts the edits that have changed the manifest's content.
  [[nodiscard]] uint64_t get_edit_count() const { return edit_count_; }
  // Returns that count after the last edit that has done more than add a new layer.
  [[nodiscard]] uint64_t get_last_replacement_count() const { return last_replacement_count_; }
  [[nodiscard]] bool is_published(uint64_t edit_count) const {
    return published_edit_count_ >= edit_count;
  }
  [[nodiscard]] bool has_unpublished_edits() const { return !is_published(edit_count_); }

  // The store is the writer, and has no orphan layer.
  [[nodiscard]] Publication prepare_publication(Lsn verified_lsn = {});
  // Returns false, having changed nothing, if the publication's term has ended.
  bool complete_publication(const Publication& publication, ManifestPointer published);

  // manifest_layers are those of the pointer's manifest, which is not loaded.
  void install_manifest(LayerSet manifest_layers);
  // The store has no unpublished layer or edit.
  void unload_manifest();
  // Returns true if `newer` has the store's writer term, and so is the store's own publication.
  [[nodiscard]] bool is_own_pointer(const ManifestPointer& newer) const {
    return writer_term_ != 0 && newer.writer_term == writer_term_;
  }
  // Records the outcome of a publication that had seemed to fail. is_own_pointer(newer) holds.
  void confirm_pointer(ManifestPointer newer);
  // Returns true if `loaded`, the shard's pointer in etcd, has to be confirmed or adopted.
  [[nodiscard]] bool is_outdated_by(const ManifestPointer& loaded) const {
    return loaded.revision > pointer_.revision ||
           (has_parent_manifest_ && loaded.revision == pointer_.revision);
  }
  // Returns true if adopt_pointer needs the layers of the manifest that `newer` names.
  [[nodiscard]] bool needs_manifest(const ManifestPointer& newer) const;
  // Gives up the writer term, and replaces the published layers by those of another writer's
  // pointer, for which is_outdated_by holds. Keeps the unpublished layers that extend beyond it.
  // Returns true if it has had to rewind instead, because `newer` is behind the present pointer.
  [[nodiscard]] bool adopt_pointer(ManifestPointer newer, std::optional<LayerSet> manifest_layers);
  // Moves to the position of `parent`, which has no active layer, and shares its layers. The
  // pointer stays. The collector spares only the objects that it names, so no term begins until
  // adopt_pointer has replaced the parent's stored layers, or made them orphans.
  [[nodiscard]] bool can_inherit(const ShardVersionSet& parent) const;
  void inherit(const ShardVersionSet& parent);
  // Drops the oldest in-memory layer if the pointer covers it and the store cannot flush it.
  void drop_covered_layer();
  // Drops everything that is not published, gives up the writer term, and returns to the position
  // of `pointer`. The caller ingests the log from there again.
  void rewind(ManifestPointer pointer);
  // Rewinds a secondary to its pointer. The manifest stays loaded if the store has not edited it.
  void drop_tail();

 private:
  void set_pointer(ManifestPointer pointer);
  void set_layers(LayerSet layers, const std::string& repair_source = "compaction");
  void add_reported_failures(LayerSet& layers) const;
  void remove_published_failures(const LayerSet& manifest_layers);
  // Asserts that `next` holds the unpublished log entries of every layer that it omits.
  void check_coverage(const LayerSet& next) const;
  void check_invariants() const;

  Listener listener_;
  LogPosition position_;
  ManifestPointer pointer_;
  LayerSetPtr layers_;
  Lsn prepared_lsn_;
  bool is_primary_ = false;
  bool is_new_manifest_requested_ = false;
  bool has_parent_manifest_ = false;  // The stored layers do not derive from pointer_.
  uint32_t promotion_count_ = 0;
  uint32_t generation_ = 0;
  uint64_t writer_term_ = 0;
  uint64_t edit_count_ = 0;
  uint64_t last_replacement_count_ = 0;
  uint64_t published_edit_count_ = 0;
  Quarantine reported_failures_;
};

}  // namespace pagestore::storage
