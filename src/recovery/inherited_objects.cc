#include "recovery/inherited_objects.h"

#include <set>

#include "integrity/finding_log.h"
#include "metadata/kept_objects.h"
#include "recovery/shard_objects.h"
#include "runtime/concurrency.h"

namespace pagestore::recovery {
namespace {

constexpr size_t kConcurrentLoadCount = 32;
constexpr size_t kMaxRecordNameCount = 1000;

void add_foreign_names(const storage::Manifest& manifest, DatabaseId database_id,
                       std::set<std::string>& names) {
  const auto add_name = [&](const std::string& name) {
    const DatabaseId owner_id = storage::parse_database_id(name);
    if (owner_id != database_id && owner_id != DatabaseId::kNone) names.insert(name);
  };
  manifest.visit_files([&](const storage::FileInfo& file) { add_name(file.name); });
  for (const auto& range : manifest.quarantine.lost_ranges) add_name(range.object_name);
}

Task<Status> add_inherited_names(ObjectStore& object_store, DatabaseId database_id,
                                 std::set<std::string>& names) {
  const Result<DatabaseBackup> backup = co_await load_database_backup(object_store, database_id);
  if (!backup && !is_damage(backup.error())) co_return Failure(backup.error());
  if (backup) {
    const Result<DatabaseRecord> record = backup->decode_database();
    if (record && (record->is_deleted || !*record->branch)) co_return {};
    for (const DatabaseBackup::Shard& shard : backup->shards) {
      if (const auto manifest = storage::decode_manifest(shard.manifest)) {
        add_foreign_names(*manifest, database_id, names);
      }
    }
  }
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await object_store.list(storage::make_object_prefix(database_id)));
  for (const ObjectInfo& object : objects) {
    if (object.name.find(".manifest") == std::string::npos) continue;  // Or its duplicate.
    CO_ASSIGN_OR_RETURN(const auto manifest, co_await read_intact_object(object_store, object.name,
                                                                         storage::decode_manifest));
    if (manifest) add_foreign_names(*manifest, database_id, names);
  }
  co_return {};
}

}  // namespace

Task<Result<std::vector<Transaction::Write>>> make_kept_object_writes(
    Scheduler& scheduler, ObjectStore& object_store, std::vector<OmittedDatabase> databases) {
  std::set<std::string> names;
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      scheduler, databases.size(), kConcurrentLoadCount, [&](size_t index) {
        return add_inherited_names(object_store, databases[index].database_id, names);
      }));
  std::vector<Transaction::Write> writes;
  while (!names.empty()) {
    KeptObjectsRecord record;
    while (!names.empty() && record.object_names.size() < kMaxRecordNameCount) {
      record.object_names.push_back(std::move(names.extract(names.begin()).value()));
    }
    writes.push_back({kKeptObjectPrefix + std::to_string(writes.size()), encode_record(record)});
  }
  co_return writes;
}

}  // namespace pagestore::recovery
