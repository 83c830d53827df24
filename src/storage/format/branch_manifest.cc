#include "storage/format/branch_manifest.h"

#include "base/test_hook.h"
#include "protocol/branch_point.h"

namespace pagestore::storage {
namespace {

template <typename Entry>
void limit_entries(std::vector<Entry>& entries, Lsn lsn) {
  std::erase_if(entries, [&](const Entry& entry) { return entry.first_lsn > lsn; });
  for (Entry& entry : entries) entry.last_lsn = std::min(entry.last_lsn, lsn);
}

void inherit_layer(LayerInfo& layer, DatabaseId parent_id, Lsn lsn) {
  if (!*layer.origin) layer.origin->emplace(parent_id, layer.start_index, layer.end_index);
  if (layer.max_lsn > lsn && !is_test_hook_active("defect.storage.branch_without_limit")) {
    (*layer.origin)->has_hidden_versions = true;
  }
  layer.start_index = 0;
  layer.end_index = kInheritedLogIndex;
  layer.last_evidence_lsn = std::optional(std::min(layer.get_last_evidence_lsn(), lsn));
  for (Lsn* const bound : {&layer.start_lsn, &layer.max_lsn, &layer.unlisted_fsm_lsn}) {
    *bound = std::min(*bound, lsn);
  }
}

}  // namespace

Quarantine limit_quarantine(Quarantine quarantine, Lsn lsn) {
  limit_entries(quarantine.failed_keys, lsn);
  limit_entries(quarantine.failed_ranges, lsn);
  limit_entries(quarantine.lost_ranges, lsn);
  return quarantine;
}

Manifest make_branch_manifest(Manifest manifest, DatabaseId parent_id, Lsn lsn) {
  CHECK(manifest.oldest_lsn <= lsn, "oldest_lsn={} lsn={}", manifest.oldest_lsn, lsn);
  const auto is_after_branch_point = [&](const LayerInfo& layer) { return layer.min_lsn > lsn; };
  std::vector<uint64_t> new_indexes{0};  // By the index in the parent's manifest.
  for (const LayerInfo& layer : manifest.layers) {
    new_indexes.push_back(new_indexes.back() + (is_after_branch_point(layer) ? 0 : 1));
  }
  for (SummaryInfo& summary : *manifest.summaries) {
    summary.begin_index = new_indexes[summary.begin_index];
    summary.end_index = new_indexes[summary.end_index];
  }
  std::erase_if(*manifest.summaries, [&](const SummaryInfo& summary) {
    return summary.layer.max_lsn > lsn || summary.begin_index == summary.end_index;
  });
  std::erase_if(manifest.layers, is_after_branch_point);
  for (LayerInfo& layer : manifest.layers) inherit_layer(layer, parent_id, lsn);
  std::erase_if(manifest.materialized_copies,
                [&](const MaterializedCopy& copy) { return copy.image_lsn > lsn; });
  manifest.quarantine = limit_quarantine(std::move(manifest.quarantine), lsn);
  manifest.released_failures = limit_quarantine(std::move(manifest.released_failures), lsn);
  manifest.verified_lsn = std::min(manifest.verified_lsn, lsn);
  return manifest;
}

Task<Result<ManifestPointer>> put_unconfirmed_branch_manifest(ObjectStore& object_store,
                                                              BranchShard shard,
                                                              Manifest manifest) {
  // No server writes in term 0, because each claim takes the next one.
  ManifestPointer pointer{
      .object_name = make_object_name(shard.database_id, {shard.shard_id, 0, 0}, "manifest"),
      .position = {.index = kInheritedLogIndex, .lsn = shard.branch_lsn},
      .prepared_lsn = shard.retention_lsn,
      .first_pending_sequence = 1};
  const Buffer content = encode_versioned(kManifestFormat, manifest);
  pointer.crc = compute_crc32c(content);
  CO_RETURN_IF_ERROR(
      co_await (manifest.quarantine.is_empty()
                    ? object_store.put_unconfirmed(pointer.object_name, {.content = content})
                    : store_manifest(object_store, content, /*has_quarantine=*/true, pointer)));
  co_return pointer;
}

Task<Result<ManifestPointer>> store_branch_manifest(ObjectStore& object_store, BranchShard shard,
                                                    Manifest manifest) {
  CO_ASSIGN_OR_RETURN(ManifestPointer pointer, co_await put_unconfirmed_branch_manifest(
                                                   object_store, shard, std::move(manifest)));
  CO_RETURN_IF_ERROR((co_await object_store.confirm_uploads({pointer.object_name})).front());
  co_return pointer;
}

}  // namespace pagestore::storage
