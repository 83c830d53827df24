// The stored description of a shard's layers, and the names of its objects.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "object_store/object_store.h"
#include "protocol/manifest_pointer.h"
#include "storage/format/layer_format.h"
#include "storage/format/quarantine.h"

namespace pagestore::storage {

struct FileInfo {
  std::string name;
  uint64_t byte_count = 0;
  BlockReference root;  // Of the index; in a barrier file, the encoded barriers.
  LayerKey first_key;
  Lsn first_lsn;
  LayerKey last_key;
  uint32_t crc = 0;  // Of the whole file.
};

// The database that has written an inherited layer, and the entries of its log that the layer has.
struct LayerOrigin {
  DatabaseId database_id = DatabaseId::kNone;
  uint64_t start_index = 0;
  uint64_t end_index = 0;
  // The files continue above LayerInfo::max_lsn, with versions from after the branch point.
  bool has_hidden_versions = false;
};

// One sorted sequence of pieces. It holds every piece of `range` above start_lsn in the log entries
// (start_index, end_index], and can hold images at lower LSNs.
struct LayerInfo {
  std::vector<FileInfo> files;  // In key order. One key can span several.
  std::optional<FileInfo> barrier_file;
  HashRange range;
  Lsn start_lsn;
  uint64_t start_index = 0;
  uint64_t end_index = 0;
  // The bounds of its pieces, images and barriers.
  Lsn min_lsn = kMaxLsn;
  Lsn max_lsn;
  // Nonzero if a merge that included the oldest layer has dropped the history below this LSN.
  Lsn gc_cutoff_lsn;
  // The bytes of pieces up to gc_cutoff_lsn and of imported pages, and those of all other pieces.
  uint64_t live_bytes = 0;
  uint64_t history_bytes = 0;
  uint64_t creation_time_ms = 0;
  // Its heap pieces up to here can lack their FSM entries, which version 2 did not have.
  Lsn unlisted_fsm_lsn;
  // A later layer can have their resolutions.
  uint64_t unresolved_fsm_entry_count = 0;
  // A second copy of the images that the log cannot reproduce once retention relies on them: those
  // of dependent keys, and of keys that inherit through a copy barrier at or above gc_cutoff_lsn.
  // Only a repair reads it. Absent in an orphan, and in a layer of version 3 or lower.
  std::optional<std::vector<FileInfo>> duplicate_files;
  // A job that creates no images has left a long series of deltas, so a compaction rewrites it.
  bool lacks_images = false;
  // Of its last image that is evidence or gap in the digests, or 0. Absent if that is unknown.
  Since<6, std::optional<Lsn>> last_evidence_lsn;
  Since<6, std::optional<LayerOrigin>> origin;  // Set in a layer that a branch has inherited.
  // The lowest LSN in KeyClass::kPage, or 0 if that is unknown. The images and resolved entries of
  // FSM keys often make min_lsn far lower.
  Since<9, Lsn> min_page_lsn;

  // No reader may see a piece, image, FSM entry or barrier of the files above this LSN.
  [[nodiscard]] Lsn get_last_visible_lsn() const {
    return *origin && (*origin)->has_hidden_versions ? max_lsn : kMaxLsn;
  }

  // Calls visit(const FileInfo&) for files, duplicate_files and barrier_file, in this order.
  template <typename Visitor>
  void visit_files(Visitor visit) const {
    for (const FileInfo& file : files) visit(file);
    if (duplicate_files) {
      for (const FileInfo& file : *duplicate_files) visit(file);
    }
    if (barrier_file) visit(*barrier_file);
  }
  [[nodiscard]] Lsn get_last_evidence_lsn() const { return last_evidence_lsn->value_or(max_lsn); }
  // Identifies the layer, which has at least one file.
  [[nodiscard]] const std::string& get_name() const {
    return files.empty() ? barrier_file->name : files.front().name;
  }
};

// Every key that inherits a value through the copy barriers at copy_lsn has an image at image_lsn.
struct MaterializedCopy {
  Lsn copy_lsn;
  Lsn image_lsn;
};

struct DirectoryCopy {
  DirectoryId source;
  DirectoryId destination;
  Lsn lsn;
  bool is_dropped = false;  // The destination has been dropped since. Set only in expired_copies.

  friend bool operator==(const DirectoryCopy&, const DirectoryCopy&) = default;
};

// A file whose repair has failed so far.
struct DamagedFile {
  std::string name;
  std::string cause;
  uint64_t elapsed_ms = 0;  // Of StorageOptions::repair_timeout.
};

// A layer that is derived from the adjacent Manifest::layers from begin_index up to, but excluding,
// end_index. It has their barriers, and the versions that a read at or above its max_lsn needs. Of
// the keys outside KeyClass::kPage it has all retained versions.
struct SummaryInfo {
  LayerInfo layer;
  uint64_t begin_index = 0;
  uint64_t end_index = 0;
};

struct Manifest {
  std::vector<LayerInfo> layers;  // In ascending order of log position.
  Lsn oldest_lsn;                 // History below it has been dropped.
  // Omits the copies below oldest_lsn, which are all materialized at or below it.
  std::vector<MaterializedCopy> materialized_copies;
  Quarantine quarantine;
  // `quarantine` has the results of all evidence up to here. See LayerSet::get_verified_lsn.
  Lsn verified_lsn;
  // The copies below oldest_lsn from which a value can still derive. Their sources can yet fail.
  std::vector<DirectoryCopy> expired_copies;
  // The last failed keys that have left `quarantine`, which other replicas can still report.
  Quarantine released_failures;
  std::vector<DamagedFile> damaged_files;
  // `layers` alone has every version, so any of these can be omitted.
  Since<9, std::vector<SummaryInfo>> summaries;

  // Calls visit(const FileInfo&) for each file of `layers` and `summaries`.
  template <typename Visitor>
  void visit_files(Visitor visit) const {
    for (const LayerInfo& layer : layers) layer.visit_files(visit);
    for (const SummaryInfo& summary : *summaries) summary.layer.visit_files(visit);
  }
};

// Returns the layers and summaries that a read at the last LSN uses, oldest first.
[[nodiscard]] std::vector<const LayerInfo*> list_live_layers(const Manifest& manifest);

constexpr Format kManifestFormat{
    .magic = "PSMF", .version = 9, .first_version = 6, .previous_version = 6};
constexpr Format kLayerFileFormat{"PSLY", 4};

// Accepts every version.
Result<Manifest> decode_manifest(const Buffer& bytes);

// Checks bytes against pointer.crc, and decodes them on the thread pool.
Future<Result<Manifest>> parse_manifest(Scheduler& scheduler, const ManifestPointer& pointer,
                                        const Buffer& bytes);
// Returns the manifest that pointer names, after checking its CRC.
Task<Result<Manifest>> load_manifest(Scheduler& scheduler, ObjectStore& object_store,
                                     ManifestPointer pointer);

// A manifest with a quarantine is stored twice, because the log cannot reproduce every entry.
// Returns the pointer to the second object.
[[nodiscard]] ManifestPointer make_duplicate_pointer(ManifestPointer pointer);
// Returns true if store_manifest has marked pointer.object_name.
[[nodiscard]] bool has_quarantine_mark(const ManifestPointer& pointer);
// A leading zero in the sequence number marks a manifest that has neither a quarantine nor
// unchecked evidence, so that the pointer alone tells that.
void add_verified_mark(ManifestPointer& pointer);
[[nodiscard]] bool has_verified_mark(const ManifestPointer& pointer);
// Stores content as pointer.object_name, and sets pointer.crc. If has_quarantine, first marks that
// name and stores the duplicate.
Task<Status> store_manifest(ObjectStore& object_store, Buffer content, bool has_quarantine,
                            ManifestPointer& pointer);

struct ObjectId {
  ShardId shard_id = ShardId::kNone;
  uint64_t writer_term = 0;
  uint64_t sequence = 0;
};

// Returns "databases/<id>/shards/".
[[nodiscard]] std::string make_object_prefix(DatabaseId database_id);
// Returns "databases/<id>/shards/<shard>-<term>-<sequence>.<extension>".
[[nodiscard]] std::string make_object_name(DatabaseId database_id, const ObjectId& id,
                                           std::string_view extension);
// Returns DatabaseId::kNone if make_object_name has not produced name.
[[nodiscard]] DatabaseId parse_database_id(std::string_view name);
// Returns nothing if make_object_name has not produced name.
[[nodiscard]] std::optional<ObjectId> parse_object_name(std::string_view name);

}  // namespace pagestore::storage
