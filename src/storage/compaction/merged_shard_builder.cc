// One compaction reads the layers of both parents, and its output is an ordinary layer. Nothing
// else in a store has to know of merges. journal/shard-merge.md has the reasons.
#include "storage/compaction/merged_shard_builder.h"

#include <absl/container/btree_set.h>

#include "base/test_hook.h"
#include "storage/compaction/compaction_policy.h"
#include "storage/compaction/layer_builder.h"
#include "storage/verification/evidence_scanner.h"

namespace pagestore::storage {
namespace {

// Every job writes in this term, from a random sequence number. The pointer has the next term, so
// the collector deletes what other jobs have written.
constexpr uint64_t kBuilderTerm = 1;

// The host of a shard that has no pointer yet. A compaction needs no pointer.
class UnplacedHost final : public ShardStoreHost {
 public:
  // The plan does not tell. The output is thus read back, in case an ancestor's log is gone.
  [[nodiscard]] bool is_branch() const override { return true; }
  Task<Status> apply_dependent_pieces(PageKey /*key*/, std::span<const Piece> /*pieces*/,
                                      Lsn /*lsn*/, ReadOptions /*options*/,
                                      Value& /*value*/) override {
    co_return make_unplaced_error();
  }
  Task<Result<ManifestPointer>> load_pointer() override { co_return make_unplaced_error(); }
  Task<Result<ManifestPointer>> publish_pointer(ManifestPointer /*pointer*/) override {
    co_return make_unplaced_error();
  }

 private:
  static Failure make_unplaced_error() {
    return make_error(ErrorCode::kUnavailable, "the merged shard has not been placed");
  }
};

struct ParentLayers {
  HashRange range;
  LayerSet layers;
};
using Parents = std::array<ParentLayers, 2>;

Status check_parent(const ParentLayers& parent, Lsn oldest_lsn, Lsn prepared_lsn) {
  // A key is rebuilt by replaying the log of its layers, which a rewrite would make unbounded.
  if (parent.layers.quarantine) {
    return make_error(ErrorCode::kConflict, "the shard with range={} has quarantined keys",
                      parent.range);
  }
  if (oldest_lsn > prepared_lsn || compute_cutoff_lsn(parent.layers, oldest_lsn) != oldest_lsn) {
    return make_error(ErrorCode::kConflict,
                      "the shard with range={} needs history below its neighbor's oldest_lsn={}",
                      parent.range, oldest_lsn);
  }
  return {};
}

// A barrier is a fact of the log, so it is also right for the range that has not received it, or
// has dropped it with all that it hides.
Result<std::shared_ptr<const BarrierSet>> unite_barriers(const Parents& parents, Lsn last_lsn) {
  std::vector<const BarrierSet*> sets;
  for (const ParentLayers& parent : parents) {
    parent.layers.visit_barrier_sets([&](const BarrierSet& set) { sets.push_back(&set); });
  }
  // Beyond this many barriers at one LSN, duplicates can remain. They only take space.
  constexpr size_t kMaxComparedCount = 65536;
  absl::btree_set<std::tuple<Lsn, PieceKind, PageKey, DirectoryId>> added;
  BarrierSet::Builder builder;
  BarrierSet::Reader reader(sets, last_lsn);
  while (const Barrier* const barrier = reader.read_barrier()) {
    if (!added.empty() && std::get<Lsn>(*added.begin()) != barrier->lsn) added.clear();
    const std::tuple identity(barrier->lsn, barrier->kind, barrier->key, barrier->source);
    if (added.contains(identity)) continue;
    if (added.size() < kMaxComparedCount) added.insert(identity);
    builder.add_barrier(*barrier);
  }
  RETURN_IF_ERROR(reader.get_status());
  return builder.finish_set();
}

std::vector<MaterializedCopy> intersect_materialized_copies(const Parents& parents, Lsn last_lsn) {
  std::vector<MaterializedCopy> copies;
  for (const MaterializedCopy& left : parents[0].layers.materialized_copies) {
    for (const MaterializedCopy& right : parents[1].layers.materialized_copies) {
      const Lsn image_lsn = std::max(left.image_lsn, right.image_lsn);
      if (left.copy_lsn != right.copy_lsn || image_lsn > last_lsn) continue;
      copies.push_back({left.copy_lsn, image_lsn});
    }
  }
  return copies;
}

void inherit_verification_state(Manifest& manifest, const LayerSet& parent) {
  if (const Lsn lsn = parent.get_verified_lsn(manifest.oldest_lsn);
      find_layer_with_evidence(parent, lsn)) {
    manifest.verified_lsn = std::min(manifest.verified_lsn, lsn);
  }
  std::vector<DirectoryCopy>& copies = manifest.expired_copies;
  std::ranges::copy(parent.expired_copies, std::back_inserter(copies));
  std::ranges::sort(copies, {}, &DirectoryCopy::lsn);
  copies.erase(std::ranges::unique(copies).begin(), copies.end());
  // Other replicas can still report these.
  for (const FailedKey& failure : copy_quarantine(parent.released_failures).failed_keys) {
    if (manifest.released_failures.failed_keys.size() == kMaxFailedKeyCount) break;
    manifest.released_failures.add_failure(failure);
  }
}

// A layer from before a split also has the sibling's pages, which that may have dropped since. So
// each input is read only within the range of the parent that lists it.
Result<MergeJob> make_job(const Parents& parents, const LogPosition& position) {
  MergeJob job;
  job.last_lsn = position.lsn;
  job.get_base_layers = [&parents](StripeHash hash) -> const LayerSet& {
    return parents[parents[1].range.contains(hash)].layers;
  };
  Lsn start_lsn = position.lsn;
  for (const ParentLayers& parent : parents) {
    for (const StoredLayerEntry& entry : parent.layers.layers) {
      start_lsn = std::min(start_lsn, entry.layer->info.start_lsn);
    }
  }
  ASSIGN_OR_RETURN(auto barriers, unite_barriers(parents, position.lsn));
  const bool widens_ranges = is_test_hook_active("defect.storage.widen_merged_layers");
  for (const ParentLayers& parent : parents) {
    for (const StoredLayerEntry& entry : parent.layers.layers) {
      auto layer = std::make_shared<Layer>(*entry.layer);
      layer->barriers = std::exchange(barriers, std::make_shared<BarrierSet>());
      LayerInfo& info = layer->info;
      info.start_lsn = start_lsn;
      info.start_index = std::min(info.start_index, position.index);
      // A parent without layers has dropped barriers, which a repair from the log must replay.
      info.end_index = position.index;
      info.unlisted_fsm_lsn = std::min(info.unlisted_fsm_lsn, position.lsn);
      job.input_ranges.push_back(widens_ranges ? info.range : parent.range);
      job.stored_inputs.push_back({std::move(layer)});
    }
  }
  return job;
}

// Returns the uploaded output of job, or null.
Task<Result<LayerPtr>> run_job(StorageContext& context, uint64_t store_id, const MergePlan& plan,
                               const ManifestPointer& pointer, MergeJob job) {
  const ShardIdentity identity{plan.database_id,
                               plan.shard_id,
                               {plan.left.range.first, plan.right.range.last},
                               plan.stripe_size_pages};
  UnplacedHost host;
  StoreState state(context, identity, pointer, host, store_id);
  state.on_change = [] {};
  // It has no event_sink: suspect versions are copied unchanged, so the merged shard checks them as
  // its parent would.
  ++state.running_job_count;
  state.versions.install_manifest(
      {.layers = job.stored_inputs, .is_loaded = true, .oldest_lsn = job.cutoff_lsn});
  state.versions.set_primary(true);
  state.versions.begin_term(pointer);
  job.writer_term = kBuilderTerm;
  job.is_compaction = true;
  CO_ASSIGN_OR_RETURN(LayerPtr layer, co_await build_layer(state, std::move(job)));
  if (!layer) co_return layer;
  for (const LayerFilePtr& file : layer->files) context.disk_cache.release_file(*file, false);
  co_return layer;
}

}  // namespace

Task<Result<ManifestPointer>> build_merged_shard(StorageContext& context, uint64_t store_id,
                                                 MergePlan plan) {
  const ManifestPointer& left = plan.left.pointer;
  const ManifestPointer& right = plan.right.pointer;
  const bool starts_at_left = (left.position.index < right.position.index) !=
                              is_test_hook_active("defect.storage.merge_from_later_position");
  ManifestPointer pointer{.position = starts_at_left ? left.position : right.position,
                          .map_version = std::max(left.map_version, right.map_version),
                          .prepared_lsn = std::min(left.prepared_lsn, right.prepared_lsn),
                          .writer_term = kBuilderTerm};
  // LSNs do not order the entries of an import. No entry has been released at this point.
  if (pointer.position.lsn == Lsn{}) co_return ManifestPointer{.writer_term = kBuilderTerm + 1};

  Parents parents{{{plan.left.range}, {plan.right.range}}};
  const auto no_layers = std::make_shared<const LayerSet>();
  CO_ASSIGN_OR_RETURN(parents[0].layers, co_await load_layer_set(context, left, no_layers));
  CO_ASSIGN_OR_RETURN(parents[1].layers, co_await load_layer_set(context, right, no_layers));
  for (ParentLayers& parent : parents) set_summaries(parent.layers, {});
  Manifest manifest{
      .oldest_lsn = std::max(parents[0].layers.oldest_lsn, parents[1].layers.oldest_lsn),
      .materialized_copies = intersect_materialized_copies(parents, pointer.position.lsn),
      .verified_lsn = pointer.position.lsn};
  for (const ParentLayers& parent : parents) {
    CO_RETURN_IF_ERROR(check_parent(parent, manifest.oldest_lsn, pointer.prepared_lsn));
    inherit_verification_state(manifest, parent.layers);
  }

  uint64_t sequence = context.runtime.get_random() >> 1;
  const auto allocate_name = [&](std::string_view extension) {
    return make_object_name(plan.database_id, {plan.shard_id, kBuilderTerm, sequence++}, extension);
  };
  pointer.object_name = allocate_name("manifest");
  CO_ASSIGN_OR_RETURN(MergeJob job, make_job(parents, pointer.position));
  if (!job.stored_inputs.empty()) {
    job.cutoff_lsn = manifest.oldest_lsn;
    job.allocate_name = allocate_name;
    VersionEdit edit{.replaced_layers = job.stored_inputs, .oldest_lsn = manifest.oldest_lsn};
    CO_ASSIGN_OR_RETURN(edit.output,
                        co_await run_job(context, store_id, plan, pointer, std::move(job)));
    if (edit.output) manifest.layers.push_back(edit.output->info);
    CO_RETURN_IF_ERROR(update_expired_copies(manifest.expired_copies, edit));
  }
  const Buffer bytes = encode_versioned(kManifestFormat, manifest);
  CO_RETURN_IF_ERROR(co_await context.object_store.put(pointer.object_name, bytes));
  pointer.crc = compute_crc32c(bytes);
  ++pointer.writer_term;
  co_return pointer;
}

}  // namespace pagestore::storage
