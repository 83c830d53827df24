#include "recovery/pointer_recovery.h"

#include <algorithm>
#include <set>

#include "base/log.h"
#include "integrity/finding_log.h"
#include "log/archive/archive.h"
#include "log/archive/epoch_starts.h"
#include "log/payload_format.h"
#include "recovery/shard_objects.h"
#include "storage/format/pointer_copy.h"

namespace pagestore::recovery {
namespace {

using storage::FileInfo;
using storage::Manifest;

Result<ManifestPointer> decode_pointer_copy(const Buffer& bytes) {
  return decode_versioned<ManifestPointer>(storage::kPointerCopyFormat, bytes);
}

// The retention LSN reaches a target only after a backup in which every shard has prepared it.
// Returns the highest value that it can therefore have reached.
Lsn compute_max_retention_lsn(const DatabasePlan& plan) {
  const RetentionRecord& retention = plan.record.retention;
  const bool is_prepared = std::ranges::all_of(plan.pointers, [&](const PointerRecord& record) {
    return plan.record.map.get_shard(record.shard_id).end_lsn < retention.target_lsn ||
           record.pointer.prepared_lsn >= retention.target_lsn;
  });
  return is_prepared ? retention.target_lsn : retention.lsn;
}

std::vector<FileInfo> list_files(const Manifest& manifest) {
  std::vector<FileInfo> files;
  for (const storage::LayerInfo& layer : manifest.layers) {
    layer.visit_files([&](const FileInfo& file) { files.push_back(file); });
  }
  return files;
}

// Returns true if log has no entry at position. After a revert of its disks, a log continues in a
// new epoch, so the entries of the abandoned history differ in their epoch.
bool contradicts_position(const StoredLog& log, const LogPosition& position) {
  if (position.index > log.last_position.index || position.lsn > log.last_position.lsn) return true;
  // The position at which a branch starts has no epoch.
  if (position.epoch == 0 || position.index < *log.base_index) return false;
  const auto end =
      std::ranges::lower_bound(*log.epoch_ends, position.index, {}, &LogPosition::index);
  return end != log.epoch_ends->end() && end->epoch != position.epoch;
}

class PointerAdopter {
 public:
  // objects is the listing of the database's shards.
  PointerAdopter(Scheduler& scheduler, ObjectStore& object_store, const DatabaseSources& sources,
                 DatabasePlan& plan, std::vector<ObjectInfo> objects, bool is_dry_run)
      : scheduler_(scheduler),
        object_store_(object_store),
        sources_(sources),
        plan_(plan),
        objects_(std::move(objects)),
        is_dry_run_(is_dry_run) {
    for (const ObjectInfo& object : objects_) {
      if (object.name.ends_with(storage::kPointerCopyExtension)) copy_names_.push_back(object.name);
    }
    std::ranges::sort(copy_names_, std::greater(), get_write_order);
  }

  Task<Status> adopt_newest_copy(PointerRecord& record) {
    for (const std::string& name : copy_names_) {
      if (!is_newer_than_backup(name, record.shard_id)) continue;
      CO_ASSIGN_OR_RETURN(const bool is_adopted, co_await try_adopt_copy(name, record));
      if (is_adopted) break;
      log_info("pointer_copy_skipped", {{"shard_id", record.shard_id}, {"object", name}});
    }
    co_return {};
  }

 private:
  [[nodiscard]] bool is_newer_than_backup(std::string_view name, ShardId shard_id) const {
    const ShardMap& map = plan_.record.map;
    const auto* origin = sources_.backup ? sources_.backup->find_origin(map, shard_id) : nullptr;
    return is_written_after(name, origin, map, shard_id);
  }

  [[nodiscard]] const StoredLog& get_longest_log() const {
    return std::ranges::max_element(sources_.copies, {}, &LogCopy::get_end)->log;
  }

  // A copy that was pending in the backup can be older than the backup's pointer.
  [[nodiscard]] static bool can_replace(const ManifestPointer& saved, const ManifestPointer& copy) {
    return saved.position.index <= copy.position.index && saved.prepared_lsn <= copy.prepared_lsn &&
           get_write_order(saved.object_name) <= get_write_order(copy.object_name);
  }

  // writer_id is shard_id or an ancestor. The recovered map can lack a cutover that the log has,
  // and the map_version of a copy is that of the previous publication.
  [[nodiscard]] bool has_all_pieces(ShardId writer_id, ShardId shard_id, Lsn lsn) const {
    const ShardMap& map = plan_.record.map;
    for (ShardId id = shard_id; id != writer_id; id = map.get_shard(id).parent_id) {
      if (map.is_merged(map.get_shard(id))) return false;
    }
    const ShardInfo* writer = get_longest_log().map.find_shard(writer_id);
    return writer != nullptr && lsn <= writer->end_lsn;
  }

  // Returns the files of manifest that the backup does not depend on too.
  Task<Result<std::vector<FileInfo>>> list_new_files(const Manifest& manifest, ShardId shard_id) {
    std::vector<FileInfo> files = list_files(manifest);
    if (!sources_.backup) co_return files;
    if (!full_backup_) {
      CO_ASSIGN_OR_RETURN(full_backup_,
                          co_await load_database_backup(object_store_, plan_.record.id));
    }
    const DatabaseBackup::Shard* origin = full_backup_->find_origin(plan_.record.map, shard_id);
    if (origin == nullptr || origin->pointer.object_name.empty()) co_return files;
    const Result<Manifest> saved = storage::decode_manifest(origin->manifest);
    std::set<std::pair<std::string, uint32_t>> saved_files;
    if (saved) {
      for (const FileInfo& file : list_files(*saved)) saved_files.emplace(file.name, file.root.crc);
    }
    std::erase_if(files, [&](const FileInfo& file) {
      return saved ? saved_files.contains({file.name, file.root.crc})
                   : !is_newer_than_backup(file.name, shard_id);
    });
    co_return files;
  }

  // Returns kNotFound or kCorruption if the manifest of copy is unusable, or if a new file is
  // missing. A damaged file passes: a cache can repair it, and the log may be unable to.
  Task<Result<Manifest>> load_verified_manifest(ManifestPointer copy, ShardId shard_id) {
    CO_ASSIGN_OR_RETURN(Manifest manifest,
                        co_await storage::load_manifest(scheduler_, object_store_, copy));
    CO_ASSIGN_OR_RETURN(const std::vector<FileInfo> files,
                        co_await list_new_files(manifest, shard_id));
    for (const FileInfo& file : files) {
      if (!std::ranges::binary_search(objects_, file.name, {}, &ObjectInfo::name)) {
        co_return make_error(ErrorCode::kNotFound, "object={} is missing", file.name);
      }
      // The copy is from a history that etcd has lost, and whose writer term it has granted again.
      if (!is_newer_than_backup(file.name, shard_id)) {
        co_return make_error(ErrorCode::kNotFound, "a former controller may delete object={}",
                             file.name);
      }
    }
    co_return manifest;
  }

  // Repeats the step of the retention that a shard has seen after the backup. Returns false if the
  // backup allows no such step.
  [[nodiscard]] bool try_advance_retention(Lsn oldest_lsn, Lsn prepared_lsn) {
    RetentionRecord& retention = plan_.record.retention;
    if (oldest_lsn <= retention.lsn && prepared_lsn <= retention.target_lsn) return true;
    if (std::max(oldest_lsn, saved_target_lsn_) > max_retention_lsn_) return false;
    retention.lsn = max_retention_lsn_;
    // The shard would count as prepared for any lower target, without having its images.
    retention.target_lsn = std::max(retention.target_lsn, prepared_lsn);
    std::erase_if(retention.samples,
                  [&](const TimedLsn& sample) { return sample.lsn <= retention.target_lsn; });
    return true;
  }

  // Returns true if the log has another entry at position, or none.
  Task<Result<bool>> is_abandoned(LogPosition position) {
    const DatabaseId database_id = plan_.record.id;
    if (contradicts_position(get_longest_log(), position)) co_return true;
    if (!epoch_starts_) {
      CO_ASSIGN_OR_RETURN(epoch_starts_,
                          co_await EpochStarts::load_starts(object_store_, database_id));
    }
    if (!epoch_starts_->check_position(position)) co_return true;
    if (position.epoch == 0 || position.index >= *get_longest_log().base_index) co_return false;
    // The log has archived its own entry before the trim, and a read compares all objects with it.
    const LogOptions options;
    Archive archive(scheduler_, object_store_, options);
    const auto payloads = co_await archive.read_payloads(database_id, position.index, 1);
    if (!payloads && is_damage(payloads.error())) co_return false;
    CO_RETURN_IF_ERROR(payloads);
    const Result<LogEntryPtr> entry = decode_entry(payloads->front());
    co_return entry && (*entry)->position.epoch != position.epoch;
  }

  Task<Result<bool>> try_adopt_copy(std::string name, PointerRecord& record) {
    CO_ASSIGN_OR_RETURN(const std::optional<ManifestPointer> copy,
                        co_await read_intact_object(object_store_, name, decode_pointer_copy));
    if (!copy) co_return false;
    CO_ASSIGN_OR_RETURN(const bool is_of_other_history, co_await is_abandoned(copy->position));
    if (is_of_other_history) {
      // New entries will take these indexes, and a later recovery could not tell.
      // A run that was paused can also have listed the copies of the recovered cluster.
      if (!is_dry_run_ && can_elect_leader(sources_) &&
          copy->writer_term < record.pointer.writer_term) {
        CO_RETURN_IF_ERROR(co_await object_store_.remove(name));
      }
      co_return false;
    }
    const ShardId writer_id = std::get<ShardId>(get_write_order(name));
    if (!can_replace(record.pointer, *copy) ||
        !has_all_pieces(writer_id, record.shard_id, copy->position.lsn)) {
      co_return false;
    }
    const Result<Manifest> manifest = co_await load_verified_manifest(*copy, record.shard_id);
    if (!manifest && !is_damage(manifest.error())) {
      co_return wrap_error(manifest.error(), "object={}: {}", copy->object_name,
                           manifest.error().message);
    }
    if (!manifest || !try_advance_retention(manifest->oldest_lsn, copy->prepared_lsn)) {
      co_return false;
    }
    record.pointer = make_recovered_pointer(*copy, record.pointer.writer_term);
    co_return true;
  }

  Scheduler& scheduler_;
  ObjectStore& object_store_;
  const DatabaseSources& sources_;
  DatabasePlan& plan_;
  const std::vector<ObjectInfo> objects_;
  const bool is_dry_run_;
  const Lsn saved_target_lsn_ = plan_.record.retention.target_lsn;
  const Lsn max_retention_lsn_ = compute_max_retention_lsn(plan_);
  std::optional<EpochStarts> epoch_starts_;
  std::optional<DatabaseBackup> full_backup_;  // sources_.backup lacks the manifests.
  std::vector<std::string> copy_names_;        // Newest first.
};

}  // namespace

Task<Status> adopt_pointer_copies(Scheduler& scheduler, ObjectStore& object_store,
                                  const DatabaseSources& sources, DatabasePlan& plan,
                                  bool is_dry_run) {
  if (plan.pointers.empty() || sources.copies.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects,
                      co_await object_store.list(storage::make_object_prefix(plan.record.id)));
  PointerAdopter adopter(scheduler, object_store, sources, plan, std::move(objects), is_dry_run);
  for (PointerRecord& record : plan.pointers) {
    CO_RETURN_IF_ERROR(co_await adopter.adopt_newest_copy(record));
  }
  co_return {};
}

}  // namespace pagestore::recovery
