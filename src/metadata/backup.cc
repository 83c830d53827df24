#include "metadata/backup.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "metadata/recovery_records.h"

namespace pagestore {
namespace {

// A backup can be replaced between its listing and its read.
constexpr int kLoadAttemptCount = 4;

template <typename Backup>
Task<Result<Backup>> load_newest_backup(ObjectStore& object_store, std::string prefix,
                                        ListingMethod list = &ObjectStore::list) {
  for (int attempt = 0; attempt < kLoadAttemptCount; ++attempt) {
    CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects,
                        co_await list_backups(object_store, prefix, list));
    if (objects.empty()) {
      co_return make_error(ErrorCode::kNotFound, "the object store has no backup under {}", prefix);
    }
    const Result<Buffer> bytes = co_await object_store.get(objects.back().name);
    if (!bytes && bytes.error().code == ErrorCode::kNotFound) continue;
    if (!bytes) co_return Failure(bytes.error());
    Result<Backup> backup = decode_versioned<Backup>(Backup::kFormat, *bytes);
    if (backup) co_return backup;
    co_return wrap_error(backup.error(), "object={}: {}", objects.back().name,
                         backup.error().message);
  }
  co_return make_error(ErrorCode::kUnavailable, "the backup under {} keeps changing", prefix);
}

}  // namespace

Result<DatabaseRecord> DatabaseBackup::decode_database() const {
  ASSIGN_OR_RETURN(auto stored, decode_record<DatabaseRecord>({"of a backup", encoded_record}));
  return std::move(stored.record);
}

const DatabaseBackup::Shard* DatabaseBackup::find_origin(const ShardMap& map,
                                                         ShardId shard_id) const {
  for (const ShardInfo* info = map.find_shard(shard_id); info != nullptr;
       info = map.find_shard(info->parent_id)) {
    const auto shard = std::ranges::find(shards, info->id, &Shard::shard_id);
    if (shard != shards.end()) return &*shard;
    // One parent's layers lack the other's keys.
    if (map.is_merged(*info)) break;
  }
  return nullptr;
}

std::string make_cluster_backup_name(const HistoryPosition& position) {
  return fmt::format("{}{:016x}-{:016x}-{:016x}", kClusterBackupPrefix, position.term,
                     position.transaction_count, position.term_id);
}

std::string make_database_backup_prefix(DatabaseId database_id) {
  return fmt::format("{}{}/", kDatabaseBackupPrefix, database_id);
}

std::string make_database_backup_name(DatabaseId database_id, const HistoryPosition& position) {
  return fmt::format("{}{:08x}-t{:016x}-{:016x}", make_database_backup_prefix(database_id),
                     position.term / kGenerationSpan, position.term, position.transaction_count);
}

Result<HistoryPosition> parse_cluster_backup_name(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name.substr(name.rfind('/') + 1), '-');
  HistoryPosition position;
  if (parts.size() == 3 && absl::SimpleHexAtoi(parts[0], &position.term) &&
      absl::SimpleHexAtoi(parts[1], &position.transaction_count) &&
      absl::SimpleHexAtoi(parts[2], &position.term_id)) {
    return position;
  }
  return make_error(ErrorCode::kCorruption, "object={} is not a backup of the metadata", name);
}

Task<Result<std::vector<ObjectInfo>>> list_backups(ObjectStore& object_store, std::string prefix,
                                                   ListingMethod list) {
  CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, co_await (object_store.*list)(prefix));
  std::erase_if(objects, [&](const ObjectInfo& object) {
    const std::string_view name = std::string_view(object.name).substr(prefix.size());
    return !name.starts_with("000") || std::ranges::count(name, '-') != 2 ||
           name.find_first_not_of("0123456789abcdeft-") != std::string_view::npos;
  });
  co_return objects;
}

Task<Result<std::vector<ObjectInfo>>> check_cluster_backup(MetadataStore& store,
                                                           ObjectStore& object_store,
                                                           ListingMethod list) {
  for (bool is_marker_absent = false;; is_marker_absent = true) {
    CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects,
                        co_await list_backups(object_store, kClusterBackupPrefix, list));
    if (objects.empty()) co_return objects;
    CO_ASSIGN_OR_RETURN(const auto position, parse_cluster_backup_name(objects.back().name));
    const auto current = co_await check_history(store, position, "the object store");
    if (current) co_return objects;
    if (current.error().code != ErrorCode::kFenced || is_marker_absent) {
      co_return Failure(current.error());
    }
    CO_ASSIGN_OR_RETURN(const auto term, co_await load_record<TermRecord>(store, kTermKey));
    if (get_generation_base(term.record.term) <= position.term) co_return Failure(current.error());
    CO_ASSIGN_OR_RETURN(const auto marker, co_await store.get(kRecoveryKey));
    if (marker) co_return objects;
    // The recovery may have finished since the listing.
  }
}

Task<Result<ClusterBackup>> load_cluster_backup(ObjectStore& object_store) {
  return load_newest_backup<ClusterBackup>(object_store, kClusterBackupPrefix);
}

Task<Result<DatabaseBackup>> load_database_backup(ObjectStore& object_store, DatabaseId database_id,
                                                  ListingMethod list) {
  return load_newest_backup<DatabaseBackup>(object_store, make_database_backup_prefix(database_id),
                                            list);
}

Task<Status> replace_backup(ObjectStore& object_store, Format format, std::string name,
                            Buffer content, std::vector<ObjectInfo> previous) {
  for (const ObjectInfo& object : previous) {
    const Result<Buffer> bytes = co_await object_store.get(object.name);
    if (!bytes && (bytes.error().code == ErrorCode::kNotFound ||
                   bytes.error().code == ErrorCode::kCorruption)) {
      continue;
    }
    CO_RETURN_IF_ERROR(bytes);
    const auto stored = remove_envelope(format, *bytes);
    if (!stored && stored.error().code == ErrorCode::kUnsupportedFormat) {
      co_return wrap_error(stored.error(), "object={}: {}", object.name, stored.error().message);
    }
  }
  CO_RETURN_IF_ERROR(co_await object_store.put(name, std::move(content)));
  for (const ObjectInfo& object : previous) {
    if (object.name < name) CO_RETURN_IF_ERROR(co_await object_store.remove(object.name));
  }
  co_return {};
}

Task<Status> store_cluster_backup(ObjectStore& object_store, ClusterBackup backup,
                                  std::vector<ObjectInfo> previous) {
  return replace_backup(object_store, ClusterBackup::kFormat,
                        make_cluster_backup_name(backup.position),
                        encode_versioned(ClusterBackup::kFormat, backup), std::move(previous));
}

}  // namespace pagestore
