#include "storage/version/version_set.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/test_hook.h"

namespace pagestore::storage {
namespace {

// The log entries (start_index, end_index] of a layer.
struct EntryRange {
  uint64_t start_index = 0;
  uint64_t end_index = 0;
};

template <typename Visitor>
void visit_entry_ranges(const LayerSet& layers, Visitor visit) {
  for (const StoredLayerEntry& entry : layers.layers) {
    visit(EntryRange{entry.layer->info.start_index, entry.layer->info.end_index});
  }
  for (const MemoryLayerEntry& entry : layers.memory_layers) {
    visit(EntryRange{entry.layer->get_start().index, entry.layer->get_end_index()});
  }
}

LayerSet make_unloaded_layers(const ManifestPointer& pointer) {
  return {.is_loaded = pointer.object_name.empty()};
}

// Appends to `layers`, which cover the log up to `covered`, the later layers of source.
void append_uncovered_layers(LayerSet& layers, const LayerSet& source, const LogPosition& covered) {
  for (const StoredLayerEntry& entry : source.layers) {
    if (entry.layer->info.end_index > covered.index) {
      layers.layers.push_back({entry.layer, covered.lsn, true});
    }
  }
  for (const MemoryLayerEntry& entry : source.memory_layers) {
    if (entry.layer->get_end_index() > covered.index) {
      layers.memory_layers.push_back({entry.layer, covered.lsn});
    }
  }
}

// No stored layer of `layers` has been written in the present writer term.
LayerSet copy_published_layers(LayerSet layers) {
  layers.memory_layers.clear();
  std::erase_if(layers.layers, [](const StoredLayerEntry& entry) { return entry.is_orphan; });
  return layers;
}

bool changes_manifest(const VersionEdit& edit) {
  return edit.flushed_layer || !edit.replaced_layers.empty() || !edit.materialized_copies.empty() ||
         !edit.lost_ranges.empty() || !edit.key_rebuilds.empty() || edit.rewrites_manifest;
}

// Returns false, having changed nothing, if `layers` no longer has the inputs of edit.
bool replace_inputs(LayerSet& layers, const VersionEdit& edit, bool is_orphan = false) {
  StoredLayerEntry output{.layer = edit.output, .is_orphan = is_orphan};
  if (edit.replaced_layers.empty()) {
    if (edit.flushed_layer) {
      std::vector<MemoryLayerEntry>& entries = layers.memory_layers;
      if (entries.empty() || entries.front().layer != edit.flushed_layer) return false;
      // A manifest can have been adopted during the flush.
      if (is_orphan) output.covered_lsn = entries.front().covered_lsn;
      entries.erase(entries.begin());
    }
    if (output.layer) layers.layers.push_back(std::move(output));
    return true;
  }
  const auto match = std::ranges::search(layers.layers, edit.replaced_layers, {},
                                         &StoredLayerEntry::layer, &StoredLayerEntry::layer);
  if (match.empty()) return false;
  const size_t begin_index = match.begin() - layers.layers.begin();
  const size_t end_index = begin_index + match.size();
  if (edit.output && edit.output->is_summary) {
    add_summary(layers, {edit.output, begin_index, end_index});
  } else {
    replace_layers(layers, begin_index, end_index, std::move(output), edit.keeps_summaries);
  }
  return true;
}

QuarantinePtr add_released_failure(const QuarantinePtr& previous, const FailedKey& failure) {
  Quarantine released = copy_quarantine(previous);
  std::vector<FailedKey>& keys = released.failed_keys;
  if (keys.size() == kMaxFailedKeyCount) {
    keys.erase(std::ranges::min_element(keys, {}, &FailedKey::last_lsn));
  }
  released.add_failure({failure.key, failure.first_lsn, failure.last_lsn});
  return share_quarantine(std::move(released));
}

}  // namespace

Status update_expired_copies(std::vector<DirectoryCopy>& copies, const VersionEdit& edit) {
  const auto has_copies = [](const StoredLayerEntry& entry) {
    return !entry.layer->barriers->get_copies().empty();
  };
  if (edit.oldest_lsn == Lsn{} ||
      (copies.empty() && std::ranges::none_of(edit.replaced_layers, has_copies))) {
    return {};
  }
  absl::btree_map<std::pair<DirectoryId, Lsn>, DirectoryCopy> copies_by_destination;
  const auto add_copy = [&](const DirectoryCopy& copy) {
    copies_by_destination.insert({{copy.destination, copy.lsn}, copy});
  };
  std::ranges::for_each(std::exchange(copies, {}), add_copy);
  for (const StoredLayerEntry& entry : edit.replaced_layers) {
    BarrierSet::Reader reader({entry.layer->barriers.get()}, edit.oldest_lsn - 1);
    while (const Barrier* const next_barrier = reader.read_barrier()) {
      const Barrier& barrier = *next_barrier;
      const DirectoryId& directory = barrier.key.relation.directory;
      if (barrier.is_copy()) add_copy({barrier.source, directory, barrier.lsn});
      if (barrier.kind != PieceKind::kDropDirectory) continue;
      const auto first = copies_by_destination.lower_bound({directory, Lsn{}});
      for (auto copy = copies_by_destination.lower_bound({directory, barrier.lsn});
           copy != first;) {
        if (std::exchange((--copy)->second.is_dropped, true)) break;
      }
    }
    RETURN_IF_ERROR(reader.get_status());
  }
  // The next compaction adds these again, and can lack the barrier of their drop.
  absl::flat_hash_set<uint64_t> remaining_lsns;
  if (edit.output) {
    for (const Barrier& copy : edit.output->barriers->get_copies()) {
      remaining_lsns.insert(copy.lsn.value);
    }
  }
  std::vector<DirectoryCopy> candidates;
  for (const auto& [id, copy] : copies_by_destination) candidates.push_back(copy);
  std::ranges::sort(candidates, std::greater(), &DirectoryCopy::lsn);
  absl::flat_hash_set<DirectoryId> required_sources;
  for (const DirectoryCopy& copy : candidates) {
    const bool is_required = required_sources.erase(copy.destination) > 0;
    if (copy.is_dropped && !is_required && !remaining_lsns.contains(copy.lsn.value)) continue;
    required_sources.insert(copy.source);
    copies.push_back(copy);
  }
  return {};
}

ShardVersionSet::ShardVersionSet(ManifestPointer pointer, Listener listener)
    : listener_(std::move(listener)),
      position_(pointer.position),
      pointer_(std::move(pointer)),
      layers_(std::make_shared<LayerSet>(make_unloaded_layers(pointer_))),
      prepared_lsn_(pointer_.prepared_lsn) {}

LogPosition ShardVersionSet::get_flushed_position() const {
  const std::vector<MemoryLayerEntry>& entries = layers_->memory_layers;
  const LogPosition& position = entries.empty() ? position_ : entries.front().layer->get_start();
  return position.index > pointer_.position.index ? position : pointer_.position;
}

MemoryLayer* ShardVersionSet::find_active_layer() const {
  if (layers_->memory_layers.empty()) return nullptr;
  MemoryLayer* const layer = layers_->memory_layers.back().layer.get();
  return layer->is_frozen() ? nullptr : layer;
}

MemoryLayer& ShardVersionSet::get_active_layer() {
  if (find_active_layer() == nullptr) add_active_layer(std::make_shared<MemoryLayer>(position_));
  return *find_active_layer();
}

void ShardVersionSet::add_active_layer(std::shared_ptr<MemoryLayer> layer) {
  CHECK(layer->get_start() == position_, "start={} position={}", layer->get_start(), position_);
  freeze_active_layer();
  LayerSet layers = *layers_;
  layers.memory_layers.push_back({std::move(layer)});
  set_layers(std::move(layers));
}

void ShardVersionSet::freeze_active_layer() {
  if (MemoryLayer* const layer = find_active_layer()) layer->freeze();
}

void ShardVersionSet::advance_position(const LogPosition& to, bool has_pieces) {
  CHECK(to.index >= position_.index && to.lsn >= position_.lsn, "to={} position={}", to, position_);
  position_ = to;
  if (!has_pieces) return;
  MemoryLayer* const layer = find_active_layer();
  CHECK(layer != nullptr);
  layer->set_end_index(to.index);
}

void ShardVersionSet::set_primary(bool is_primary) {
  promotion_count_ += is_primary;
  is_primary_ = is_primary;
}

Status ShardVersionSet::check_writer(uint64_t term) const {
  if (is_writer(term)) return {};
  return make_error(ErrorCode::kNotLeader, "writer term has ended: writer_term={}", term);
}

void ShardVersionSet::begin_term(ManifestPointer claim) {
  if (claim.revision < pointer_.revision || has_parent_manifest_) return;
  writer_term_ = claim.writer_term;
  set_pointer(std::move(claim));
  check_invariants();
}

Status ShardVersionSet::apply_edit(uint64_t term, const VersionEdit& edit) {
  RETURN_IF_ERROR(check_writer(term));
  if (changes_manifest(edit)) {
    CHECK(layers_->is_loaded);
    LayerSet layers = *layers_;
    if (!replace_inputs(layers, edit)) {
      return make_error(ErrorCode::kNotLeader, "an input layer has been replaced: writer_term={}",
                        term);
    }
    // Inputs without an output held nothing that a read needs.
    if (edit.output) check_coverage(layers);
    layers.oldest_lsn = std::max(layers.oldest_lsn, edit.oldest_lsn);
    std::erase_if(layers.materialized_copies,
                  [&](const MaterializedCopy& copy) { return copy.copy_lsn < layers.oldest_lsn; });
    std::ranges::copy(edit.materialized_copies, std::back_inserter(layers.materialized_copies));
    std::ranges::sort(layers.materialized_copies, {}, &MaterializedCopy::copy_lsn);
    if (edit.oldest_lsn != Lsn{} && !edit.replaced_layers.empty() &&
        edit.replaced_layers.front().layer == layers_->layers.front().layer) {
      RETURN_IF_ERROR(update_expired_copies(layers.expired_copies, edit));
    }
    if (!edit.key_rebuilds.empty() || !edit.lost_ranges.empty()) {
      Quarantine quarantine = copy_quarantine(layers.quarantine);
      std::ranges::copy(edit.lost_ranges, std::back_inserter(quarantine.lost_ranges));
      for (const auto& [failure, is_repaired] : edit.key_rebuilds) {
        quarantine.finish_rebuild(failure, is_repaired);
        reported_failures_.finish_rebuild(failure, is_repaired);
        if (is_repaired) {
          layers.released_failures = add_released_failure(layers.released_failures, failure);
        }
      }
      layers.quarantine = share_quarantine(std::move(quarantine));
    }
    ++edit_count_;
    const bool is_flush =
        edit.output && std::ranges::all_of(edit.replaced_layers, &StoredLayerEntry::is_orphan);
    if (!is_flush) last_replacement_count_ = edit_count_;
    set_layers(std::move(layers), edit.repair_source);
  }
  prepared_lsn_ = std::max(prepared_lsn_, edit.prepared_lsn);
  return {};
}

Status ShardVersionSet::apply_orphan_edit(uint32_t generation, const VersionEdit& edit) {
  LayerSet layers = *layers_;
  if ((generation != generation_ && !edit.flushed_layer) ||
      !replace_inputs(layers, edit, /*is_orphan=*/true)) {
    return make_error(ErrorCode::kNotLeader, "an input layer has been replaced: generation={}",
                      generation);
  }
  if (edit.output) check_coverage(layers);
  set_layers(std::move(layers));
  return {};
}

std::vector<Summary> ShardVersionSet::remove_unreadable_summaries() {
  std::vector<Summary> readable;
  std::vector<Summary> unreadable;
  for (Summary& summary : list_summaries(*layers_)) {
    (is_unreadable(summary) ? unreadable : readable).push_back(std::move(summary));
  }
  if (unreadable.empty()) return {};
  LayerSet layers = *layers_;
  set_summaries(layers, std::move(readable));
  is_new_manifest_requested_ |= is_primary_;
  set_layers(std::move(layers));
  return unreadable;
}

void ShardVersionSet::add_failure(const FailedKey& failure) {
  reported_failures_.add_failure(failure);
  set_layers(*layers_);
}

void ShardVersionSet::add_failures(const Quarantine& failures) {
  reported_failures_.add_failures(failures);
  set_layers(*layers_);
}

void ShardVersionSet::add_reported_failures(LayerSet& layers) const {
  if (reported_failures_.is_empty() ||
      (layers.quarantine && layers.quarantine->includes_failures(reported_failures_))) {
    return;
  }
  Quarantine quarantine = copy_quarantine(layers.quarantine);
  quarantine.add_failures(reported_failures_);
  layers.quarantine = share_quarantine(std::move(quarantine));
}

void ShardVersionSet::remove_published_failures(const LayerSet& manifest_layers) {
  for (const auto& published : {manifest_layers.quarantine, manifest_layers.released_failures}) {
    if (published) reported_failures_.remove_failures(*published);
  }
}

Publication ShardVersionSet::prepare_publication(Lsn verified_lsn) {
  CHECK(writer_term_ != 0 && !has_orphan_layer());
  if (is_manifest_outdated() && layers_->is_loaded) ++edit_count_;
  if (has_unpublished_edits()) {
    is_new_manifest_requested_ = false;
    LayerSet layers = *layers_;
    layers.verified_lsn = std::min(verified_lsn, get_flushed_position().lsn);
    set_layers(std::move(layers));
  }
  Publication publication{writer_term_, edit_count_, has_unpublished_edits(), *layers_, pointer_};
  publication.layers.memory_layers.clear();
  publication.pointer.position = get_flushed_position();
  publication.pointer.prepared_lsn = prepared_lsn_;
  for (const MemoryLayerEntry& entry : layers_->memory_layers) {
    const uint64_t start_index = std::max(entry.layer->get_start().index, pointer_.position.index);
    CHECK(publication.pointer.position.index <= start_index,
          "position={} would pass the in-memory layer at start_index={}",
          publication.pointer.position, start_index);
  }
  return publication;
}

bool ShardVersionSet::complete_publication(const Publication& publication,
                                           ManifestPointer published) {
  if (writer_term_ != publication.writer_term) return false;
  if (published.revision > pointer_.revision) set_pointer(std::move(published));
  published_edit_count_ = publication.edit_count;
  const QuarantinePtr& quarantine = publication.layers.quarantine;
  if (publication.has_new_manifest && quarantine) reported_failures_.remove_failures(*quarantine);
  check_invariants();
  return true;
}

void ShardVersionSet::install_manifest(LayerSet manifest_layers) {
  CHECK(!layers_->is_loaded && manifest_layers.is_loaded);
  remove_published_failures(manifest_layers);
  std::ranges::copy(layers_->layers, std::back_inserter(manifest_layers.layers));
  manifest_layers.memory_layers = layers_->memory_layers;
  check_coverage(manifest_layers);
  set_layers(std::move(manifest_layers));
}

void ShardVersionSet::unload_manifest() {
  CHECK(!has_unpublished_edits());
  check_coverage({});
  set_layers({});
}

void ShardVersionSet::confirm_pointer(ManifestPointer newer) {
  CHECK(is_own_pointer(newer));
  set_pointer(std::move(newer));
  check_invariants();
}

bool ShardVersionSet::needs_manifest(const ManifestPointer& newer) const {
  return layers_->is_loaded &&
         (newer.object_name != pointer_.object_name || writer_term_ != 0 || has_parent_manifest_);
}

bool ShardVersionSet::adopt_pointer(ManifestPointer newer,
                                    std::optional<LayerSet> manifest_layers) {
  CHECK(is_outdated_by(newer));
  // The layers of the entries between the two pointers may have been released.
  if (newer.position.index < pointer_.position.index) {
    rewind(std::move(newer));
    return true;
  }
  LayerSet layers = make_unloaded_layers(newer);
  if (manifest_layers) {
    layers = std::move(*manifest_layers);
    remove_published_failures(layers);
  } else if (layers_->is_loaded) {
    CHECK(!needs_manifest(newer));
    layers = copy_published_layers(*layers_);
  }
  const LogPosition covered = newer.position;
  freeze_active_layer();
  append_uncovered_layers(layers, *layers_, covered);
  ++generation_;
  has_parent_manifest_ = false;
  set_pointer(std::move(newer));
  prepared_lsn_ = pointer_.prepared_lsn;
  if (covered.index > position_.index) position_ = covered;
  writer_term_ = 0;
  published_edit_count_ = edit_count_;
  check_coverage(layers);
  set_layers(std::move(layers));
  return false;
}

bool ShardVersionSet::can_inherit(const ShardVersionSet& parent) const {
  const LayerSet& layers = *parent.layers_;
  if (is_primary_ || position_ != pointer_.position || parent.position_.index <= position_.index ||
      std::ranges::any_of(layers.layers, &Layer::is_damaged, &StoredLayerEntry::layer)) {
    return false;
  }
  // A repair can have left holes in the layers that would become orphans.
  if (layers.quarantine && !layers.quarantine->lost_ranges.empty()) return false;
  const uint64_t parent_index = parent.pointer_.position.index;
  if (!layers.is_loaded) return parent_index <= position_.index;
  // If the parent has published since this pointer was copied, its stored layers supply the entries
  // in between. They must have all of that history, and no other layer may repeat it.
  const auto has_covered_lsn = [&](const auto& entry) { return entry.covered_lsn > position_.lsn; };
  return layers.oldest_lsn <= prepared_lsn_ &&
         std::ranges::none_of(layers.layers, has_covered_lsn) &&
         std::ranges::none_of(layers.memory_layers, has_covered_lsn);
}

void ShardVersionSet::inherit(const ShardVersionSet& parent) {
  CHECK(can_inherit(parent) && parent.find_active_layer() == nullptr);
  LayerSet layers = *parent.layers_;
  has_parent_manifest_ = layers.is_loaded;
  if (has_parent_manifest_) {
    last_replacement_count_ = ++edit_count_;
  } else {
    layers = make_unloaded_layers(pointer_);
    append_uncovered_layers(layers, *parent.layers_, position_);
  }
  if (is_test_hook_active("defect.storage.publish_inherited_objects")) has_parent_manifest_ = false;
  if (is_test_hook_active("defect.storage.inherit_without_memory_layers"))
    layers.memory_layers.clear();
  position_ = parent.position_;
  set_layers(std::move(layers));
}

void ShardVersionSet::drop_covered_layer() {
  const std::vector<MemoryLayerEntry>& entries = layers_->memory_layers;
  // A primary flushes it after its claim, which keeps what it has resolved.
  if (is_primary_ || writer_term_ != 0 || has_parent_manifest_ || entries.empty() ||
      entries.front().layer->get_end_index() > pointer_.position.index) {
    return;
  }
  LayerSet layers = *layers_;
  layers.memory_layers.erase(layers.memory_layers.begin());
  set_layers(std::move(layers));
}

void ShardVersionSet::rewind(ManifestPointer pointer) {
  ++generation_;
  pointer_ = std::move(pointer);
  position_ = pointer_.position;
  has_parent_manifest_ = false;
  prepared_lsn_ = pointer_.prepared_lsn;
  writer_term_ = 0;
  published_edit_count_ = edit_count_;
  set_layers(make_unloaded_layers(pointer_));
}

void ShardVersionSet::drop_tail() {
  CHECK(!is_primary_);
  if (writer_term_ != 0 || has_unpublished_edits()) return rewind(pointer_);
  ++generation_;
  position_ = pointer_.position;
  set_layers(copy_published_layers(*layers_));
}

void ShardVersionSet::set_pointer(ManifestPointer pointer) {
  CHECK(pointer.position.index >= pointer_.position.index,
        "the pointer regresses from position={} to position={}", pointer_.position,
        pointer.position);
  pointer_ = std::move(pointer);
}

void ShardVersionSet::set_layers(LayerSet layers, const std::string& repair_source) {
  add_reported_failures(layers);
  const LayerSetPtr previous =
      std::exchange(layers_, std::make_shared<const LayerSet>(std::move(layers)));
  check_invariants();
  listener_(*previous, repair_source);
}

void ShardVersionSet::check_coverage(const LayerSet& next) const {
  visit_entry_ranges(*layers_, [&](EntryRange required) {
    required.start_index = std::max(required.start_index, pointer_.position.index);
    bool is_covered = required.end_index <= required.start_index;
    if (is_covered) return;
    visit_entry_ranges(next, [&](const EntryRange& range) {
      is_covered |=
          range.start_index <= required.start_index && range.end_index >= required.end_index;
    });
    CHECK(is_covered, "no layer would hold the unpublished entries ({}, {}]", required.start_index,
          required.end_index);
  });
}

void ShardVersionSet::check_invariants() const {
  CHECK(position_.index >= pointer_.position.index, "position={} pointer_position={}", position_,
        pointer_.position);
  CHECK(writer_term_ == 0 || writer_term_ == pointer_.writer_term, "writer_term={} pointer_term={}",
        writer_term_, pointer_.writer_term);
  CHECK(published_edit_count_ <= edit_count_);
  CHECK(std::ranges::is_partitioned(layers_->layers, std::logical_not(),
                                    &StoredLayerEntry::is_orphan));
  uint64_t end_index = 0;
  for (const MemoryLayerEntry& entry : layers_->memory_layers) {
    CHECK(entry.layer->get_start().index >= end_index, "in-memory layers overlap at index={}",
          end_index);
    CHECK(entry.layer->is_frozen() || &entry == &layers_->memory_layers.back());
    end_index = entry.layer->get_end_index();
  }
  CHECK(end_index <= position_.index, "end_index={} position={}", end_index, position_);
}

}  // namespace pagestore::storage
