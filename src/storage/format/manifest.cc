#include "storage/format/manifest.h"

#include <charconv>

#include "runtime/synchronization.h"

namespace pagestore::storage {
namespace {

constexpr std::string_view kQuarantineMark = ".quarantine";

Result<Manifest> verify_manifest(const ManifestPointer& pointer, const Buffer& bytes) {
  const uint32_t crc = compute_crc32c(bytes);
  if (crc != pointer.crc) {
    return make_error(ErrorCode::kCorruption,
                      "manifest fails its CRC: name={} crc={:08x} expected_crc={:08x}",
                      pointer.object_name, crc, pointer.crc);
  }
  return decode_manifest(bytes);
}

// Removes a decimal number and the following separator from the start of text.
std::optional<uint64_t> take_number(std::string_view& text, char separator) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end == text.end() || *end != separator) return std::nullopt;
  text.remove_prefix(end + 1 - text.begin());
  return number;
}

// Versions 1 and 2, which differ only in the layer files that they can name.
struct LayerInfoV2 {
  std::vector<FileInfo> files;
  std::optional<FileInfo> barrier_file;
  HashRange range;
  Lsn start_lsn;
  uint64_t start_index = 0;
  uint64_t end_index = 0;
  Lsn min_lsn;
  Lsn max_lsn;
  Lsn gc_cutoff_lsn;
  uint64_t live_bytes = 0;
  uint64_t history_bytes = 0;
  uint64_t creation_time_ms = 0;
};

// Reads do not fetch a file's header, so the manifest's version must stand for those of its files.
static_assert(kLayerFileFormat.version <= kManifestFormat.version);

struct LostRangeV3 {
  LayerKey first_key;
  LayerKey last_key;
  Lsn first_lsn;
  Lsn last_lsn;
  std::string object_name;
};

struct ManifestV2 {
  std::vector<LayerInfoV2> layers;
  Lsn oldest_lsn;
  std::vector<MaterializedCopy> materialized_copies;
  std::vector<FailedKey> failed_keys;
  std::vector<LostRangeV3> lost_ranges;
};

// A nested structure has the encoding of its fields.
struct LayerInfoV3 {
  LayerInfoV2 common;
  Lsn unlisted_fsm_lsn;
  uint64_t unresolved_fsm_entry_count = 0;
};

struct FailedRangeV3 {
  PageKey first_key;
  PageKey last_key;
  Lsn first_lsn;
  Lsn last_lsn;
};

struct ManifestV3 {
  std::vector<LayerInfoV3> layers;
  Lsn oldest_lsn;
  std::vector<MaterializedCopy> materialized_copies;
  std::vector<FailedKey> failed_keys;
  std::vector<LostRangeV3> lost_ranges;
  std::vector<FailedRangeV3> failed_ranges;
};

struct LostRangeV4 {
  LostRangeV3 common;
  LostContent content = LostContent::kPieces;
};

struct QuarantineV4 {
  std::vector<FailedKey> failed_keys;
  std::vector<LostRangeV4> lost_ranges;
  std::vector<FailedRangeV3> failed_ranges;
};

struct PendingVersionV4 {
  PageKey key;
  Lsn lsn;
  bool affects_only_earlier_lsns = false;
};

struct ManifestV4 {
  std::vector<LayerInfo> layers;
  Lsn oldest_lsn;
  std::vector<MaterializedCopy> materialized_copies;
  QuarantineV4 quarantine;
  std::vector<PendingVersionV4> pending_versions;
  std::vector<DirectoryCopy> expired_copies;
  QuarantineV4 released_failures;
};

struct ManifestV5 {
  std::vector<LayerInfo> layers;
  Lsn oldest_lsn;
  std::vector<MaterializedCopy> materialized_copies;
  Quarantine quarantine;
  std::vector<PendingVersionV4> pending_versions;
  std::vector<DirectoryCopy> expired_copies;
  Quarantine released_failures;
  std::vector<DamagedFile> damaged_files;
};

// pending_versions can be incomplete, so verified_lsn stays 0.
Manifest upgrade_manifest(ManifestV5 old) {
  return {.layers = std::move(old.layers),
          .oldest_lsn = old.oldest_lsn,
          .materialized_copies = std::move(old.materialized_copies),
          .quarantine = std::move(old.quarantine),
          .expired_copies = std::move(old.expired_copies),
          .released_failures = std::move(old.released_failures),
          .damaged_files = std::move(old.damaged_files)};
}

Quarantine upgrade_quarantine(QuarantineV4 old) {
  Quarantine quarantine{.failed_keys = std::move(old.failed_keys)};
  for (const auto& [first_key, last_key, first_lsn, last_lsn] : old.failed_ranges) {
    quarantine.failed_ranges.push_back({first_key, last_key, first_lsn, last_lsn});
  }
  for (auto& [range, content] : old.lost_ranges) {
    quarantine.lost_ranges.push_back({range.first_key, range.last_key, range.first_lsn,
                                      range.last_lsn, std::move(range.object_name), content});
  }
  return quarantine;
}

Manifest upgrade_manifest(ManifestV4 old) {
  return {.layers = std::move(old.layers),
          .oldest_lsn = old.oldest_lsn,
          .materialized_copies = std::move(old.materialized_copies),
          .quarantine = upgrade_quarantine(std::move(old.quarantine)),
          .expired_copies = std::move(old.expired_copies),
          .released_failures = upgrade_quarantine(std::move(old.released_failures))};
}

Manifest upgrade_manifest(ManifestV3 old) {
  ManifestV4 manifest{.oldest_lsn = old.oldest_lsn,
                      .materialized_copies = std::move(old.materialized_copies),
                      .quarantine = {.failed_keys = std::move(old.failed_keys),
                                     .failed_ranges = std::move(old.failed_ranges)}};
  for (LostRangeV3& range : old.lost_ranges) {
    manifest.quarantine.lost_ranges.push_back({std::move(range)});
  }
  for (auto& [layer, unlisted_fsm_lsn, unresolved_fsm_entry_count] : old.layers) {
    manifest.layers.push_back({.files = std::move(layer.files),
                               .barrier_file = std::move(layer.barrier_file),
                               .range = layer.range,
                               .start_lsn = layer.start_lsn,
                               .start_index = layer.start_index,
                               .end_index = layer.end_index,
                               .min_lsn = layer.min_lsn,
                               .max_lsn = layer.max_lsn,
                               .gc_cutoff_lsn = layer.gc_cutoff_lsn,
                               .live_bytes = layer.live_bytes,
                               .history_bytes = layer.history_bytes,
                               .creation_time_ms = layer.creation_time_ms,
                               .unlisted_fsm_lsn = unlisted_fsm_lsn,
                               .unresolved_fsm_entry_count = unresolved_fsm_entry_count});
  }
  return upgrade_manifest(std::move(manifest));
}

Manifest upgrade_manifest(ManifestV2 old) {
  ManifestV3 manifest{.oldest_lsn = old.oldest_lsn,
                      .materialized_copies = std::move(old.materialized_copies),
                      .failed_keys = std::move(old.failed_keys),
                      .lost_ranges = std::move(old.lost_ranges)};
  for (const LayerInfoV2& layer : old.layers) manifest.layers.push_back({layer, layer.max_lsn});
  return upgrade_manifest(std::move(manifest));
}

std::optional<Manifest> decode_legacy_manifest(const Buffer& bytes) {
  for (const uint32_t version : {1, 2}) {
    Result<ManifestV2> old = decode_versioned<ManifestV2>({kManifestFormat.magic, version}, bytes);
    if (old) return upgrade_manifest(std::move(*old));
  }
  if (Result<ManifestV3> old = decode_versioned<ManifestV3>({kManifestFormat.magic, 3}, bytes)) {
    return upgrade_manifest(std::move(*old));
  }
  if (Result<ManifestV4> old = decode_versioned<ManifestV4>({kManifestFormat.magic, 4}, bytes)) {
    return upgrade_manifest(std::move(*old));
  }
  if (Result<ManifestV5> old = decode_versioned<ManifestV5>({kManifestFormat.magic, 5}, bytes)) {
    return upgrade_manifest(std::move(*old));
  }
  return std::nullopt;
}

}  // namespace

Result<Manifest> decode_manifest(const Buffer& bytes) {
  if (std::optional<Manifest> manifest = decode_legacy_manifest(bytes)) {
    for (FailedKey& failure : manifest->quarantine.failed_keys) {
      failure.traits = parse_legacy_cause(failure.cause);
    }
    return std::move(*manifest);
  }
  ASSIGN_OR_RETURN(Manifest manifest, decode_versioned<Manifest>(kManifestFormat, bytes));
  for (const SummaryInfo& summary : *manifest.summaries) {
    if (summary.begin_index < summary.end_index && summary.end_index <= manifest.layers.size())
      continue;
    return make_error(ErrorCode::kCorruption,
                      "a summary has begin_index={} end_index={} in a manifest of layer_count={}",
                      summary.begin_index, summary.end_index, manifest.layers.size());
  }
  return manifest;
}

std::vector<const LayerInfo*> list_live_layers(const Manifest& manifest) {
  std::vector<const SummaryInfo*> widest_summaries(manifest.layers.size() + 1);  // By end_index.
  for (const SummaryInfo& summary : *manifest.summaries) {
    const SummaryInfo*& widest = widest_summaries[summary.end_index];
    if (widest == nullptr || summary.begin_index < widest->begin_index) widest = &summary;
  }
  std::vector<const LayerInfo*> layers;
  for (size_t end_index = manifest.layers.size(); end_index > 0;) {
    const SummaryInfo* const summary = widest_summaries[end_index];
    layers.push_back(summary != nullptr ? &summary->layer : &manifest.layers[end_index - 1]);
    end_index = summary != nullptr ? summary->begin_index : end_index - 1;
  }
  std::ranges::reverse(layers);
  return layers;
}

Future<Result<Manifest>> parse_manifest(Scheduler& scheduler, const ManifestPointer& pointer,
                                        const Buffer& bytes) {
  return run_offloaded(scheduler, [pointer, bytes] { return verify_manifest(pointer, bytes); });
}

Task<Result<Manifest>> load_manifest(Scheduler& scheduler, ObjectStore& object_store,
                                     ManifestPointer pointer) {
  if (pointer.object_name.empty()) co_return Manifest{};
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await object_store.get(pointer.object_name));
  co_return co_await parse_manifest(scheduler, pointer, bytes);
}

ManifestPointer make_duplicate_pointer(ManifestPointer pointer) {
  pointer.object_name += "-duplicate";
  return pointer;
}

bool has_quarantine_mark(const ManifestPointer& pointer) {
  return pointer.object_name.find(kQuarantineMark) != std::string::npos;
}

void add_verified_mark(ManifestPointer& pointer) {
  pointer.object_name.insert(pointer.object_name.rfind('-') + 1, "0");
}

bool has_verified_mark(const ManifestPointer& pointer) {
  const std::string_view name = pointer.object_name;
  const std::string_view suffix = name.substr(name.rfind('-') + 1);
  return suffix.starts_with('0') && !suffix.starts_with("0.");
}

Task<Status> store_manifest(ObjectStore& object_store, Buffer content, bool has_quarantine,
                            ManifestPointer& pointer) {
  pointer.crc = compute_crc32c(content);
  if (has_quarantine) {
    pointer.object_name.insert(pointer.object_name.rfind('.'), kQuarantineMark);
    CO_RETURN_IF_ERROR(
        co_await object_store.put(make_duplicate_pointer(pointer).object_name, content));
  }
  co_return co_await object_store.put(pointer.object_name, content);
}

std::string make_object_prefix(DatabaseId database_id) {
  return fmt::format("databases/{}/shards/", static_cast<uint64_t>(database_id));
}

std::string make_object_name(DatabaseId database_id, const ObjectId& id,
                             std::string_view extension) {
  return fmt::format("{}{}-{}-{}.{}", make_object_prefix(database_id),
                     static_cast<uint64_t>(id.shard_id), id.writer_term, id.sequence, extension);
}

DatabaseId parse_database_id(std::string_view name) {
  name.remove_prefix(name.find('/') + 1);
  return DatabaseId{take_number(name, '/').value_or(0)};
}

std::optional<ObjectId> parse_object_name(std::string_view name) {
  name.remove_prefix(name.rfind('/') + 1);
  const auto shard_number = take_number(name, '-');
  const auto writer_term = take_number(name, '-');
  const auto sequence = take_number(name, '.');
  if (!shard_number || !writer_term || !sequence) return std::nullopt;
  return ObjectId{static_cast<ShardId>(*shard_number), *writer_term, *sequence};
}

}  // namespace pagestore::storage
