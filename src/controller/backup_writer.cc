#include "controller/backup_writer.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/metrics.h"
#include "metadata/history_guard.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

const CounterFamily kBackups("controller_backups_total", "Backups of metadata in the object store",
                             {{"kind", {"cluster", "database"}},
                              {"outcome", {"stored", "failed"}}});

constexpr Duration kMinClusterBackupInterval = 1s;
constexpr size_t kConcurrentReadCount = 16;

Task<Result<DatabaseBackup::Shard>> load_shard(ObjectStore& object_store, ShardPointer entry) {
  DatabaseBackup::Shard shard{entry.shard_id, std::move(entry.pointer)};
  const std::string& name = shard.pointer.object_name;
  if (name.empty()) co_return shard;
  CO_ASSIGN_OR_RETURN(shard.manifest, co_await object_store.get(name));
  if (compute_crc32c(shard.manifest) != shard.pointer.crc) {
    co_return make_error(ErrorCode::kCorruption, "manifest fails its CRC: name={}", name);
  }
  co_return shard;
}

Task<Result<DatabaseBackup>> make_backup(const TermContext& context, DatabaseRecord database,
                                         std::vector<ShardPointer> pointers) {
  // A backup is stored only after the log has started, which the record may not show yet.
  database.log.is_created = true;
  DatabaseBackup backup{encode_record(database)};
  backup.shards.resize(pointers.size());
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      context.runtime, pointers.size(), kConcurrentReadCount, [&](size_t index) {
        return store_result(load_shard(context.object_store, pointers[index]),
                            backup.shards[index]);
      }));
  co_return backup;
}

void count_backup(const char* kind, const Status& status) {
  kBackups.get_counter({{"kind", kind}, {"outcome", status ? "stored" : "failed"}}).Increment();
}

}  // namespace

void BackupWriter::schedule_cluster_backup() {
  is_cluster_backup_due_ = true;
  if (tasks_.get_task_count() == 0) tasks_.spawn(save_cluster_changes());
}

Task<> BackupWriter::save_cluster_changes() {
  co_await yield_to_io(context_.runtime);  // The rest of the transaction is applied first.
  while (std::exchange(is_cluster_backup_due_, false)) {
    const Status status = co_await cluster_saving_.request_execution();
    count_backup("cluster", status);
    if (!status) log_warning("cluster_backup_failed", {{"error", status.error()}});
    is_cluster_backup_due_ |= !status;
    co_await sleep_for(context_.runtime, kMinClusterBackupInterval);
  }
}

Task<Status> BackupWriter::save_cluster() {
  const Status status = co_await store_cluster();
  co_return history_guard_ != nullptr ? history_guard_->stop_if_fenced(status) : status;
}

Task<Status> BackupWriter::store_cluster() {
  MetadataStore& store = context_.metadata_store;
  if (cluster_uuid_.empty()) {
    CO_ASSIGN_OR_RETURN(const auto cluster,
                        co_await load_record<ClusterRecord>(store, kClusterKey));
    cluster_uuid_ = cluster.record.uuid;
  }
  CO_ASSIGN_OR_RETURN(auto previous, co_await check_cluster_backup(store, context_.object_store));
  ClusterBackup backup{cluster_uuid_, term_.get_committed_position()};
  for (const auto& [name, server] : context_.catalog.get_servers()) {
    backup.servers.push_back(server.record);
  }
  CO_RETURN_IF_ERROR(co_await replace_backup(
      context_.object_store, ClusterBackup::kFormat, make_cluster_backup_name(backup.position),
      encode_versioned(ClusterBackup::kFormat, backup), std::move(previous)));
  // The object then existed before any rollback of etcd, so each later check finds it.
  CO_RETURN_IF_ERROR(co_await check_history(store, backup.position, "this node"));
  co_return {};
}

// One at a time for a database, so that a higher name never has older pointers.
Task<Result<std::vector<ShardPointer>>> BackupWriter::save_database(DatabaseId database_id) {
  while (!saving_ids_.insert(database_id).second) co_await save_signal_.wait();
  const absl::Cleanup release = [this, database_id] {
    saving_ids_.erase(database_id);
    save_signal_.notify_all();
  };
  co_return co_await save_current_state(database_id);
}

Result<Stored<DatabaseRecord>> BackupWriter::copy_record(DatabaseId database_id) const {
  const auto entry = context_.catalog.get_databases().find(database_id);
  if (entry != context_.catalog.get_databases().end()) return entry->second;
  return make_missing_database_error(database_id);
}

Task<Result<std::vector<ShardPointer>>> BackupWriter::save_current_state(DatabaseId database_id) {
  CO_ASSIGN_OR_RETURN(const Stored<DatabaseRecord> database, copy_record(database_id));
  std::vector<ShardPointer> pointers;
  if (!database.record.is_deleted) {
    CO_ASSIGN_OR_RETURN(pointers,
                        co_await load_manifest_pointers(context_.metadata_store, database_id));
  }
  std::string name = make_name(database, pointers);
  const auto saved = saved_names_.find(database_id);
  if (saved != saved_names_.end() && saved->second == name) co_return pointers;
  // The pointers belong to the record unless a shard was retired while they were read.
  CO_RETURN_IF_ERROR(co_await context_.writer.confirm_term());
  CO_ASSIGN_OR_RETURN(const Stored<DatabaseRecord> current, copy_record(database_id));
  if (current.record.retention.lsn != database.record.retention.lsn ||
      current.record.is_deleted != database.record.is_deleted) {
    co_return make_error(ErrorCode::kUnavailable, "database_id={} changed during its backup",
                         database_id);
  }
  name = make_name(current, pointers);
  const Status status = co_await store_database(name, current.record, pointers);
  count_backup("database", status);
  CO_RETURN_IF_ERROR(status);
  saved_names_[database_id] = std::move(name);
  co_return pointers;
}

std::string BackupWriter::make_name(const Stored<DatabaseRecord>& database,
                                    const std::vector<ShardPointer>& pointers) const {
  uint64_t pointer_revision = 0;
  for (const ShardPointer& entry : pointers) {
    // The pointer of a shard that has left the record is about to be deleted.
    if (database.record.find_shard(entry.shard_id) == nullptr) continue;
    pointer_revision = std::max(pointer_revision, entry.pointer.revision);
  }
  return make_database_backup_name(database.record.id, term_.get_number(), database.revision,
                                   pointer_revision);
}

Task<Status> BackupWriter::store_database(std::string name, DatabaseRecord database,
                                          std::vector<ShardPointer> pointers) {
  ObjectStore& object_store = context_.object_store;
  std::erase_if(pointers, [&](const auto& entry) { return !database.find_shard(entry.shard_id); });
  CO_RETURN_IF_ERROR(co_await cluster_saving_.request_execution());
  CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> previous,
                      co_await object_store.list(make_database_backup_prefix(database.id)));
  // An earlier term has stored it. It is written again if it is damaged.
  if (previous.size() == 1 && previous.front().name == name &&
      co_await load_database_backup(object_store, database.id)) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(DatabaseBackup backup,
                      co_await make_backup(context_, std::move(database), std::move(pointers)));
  Buffer content = co_await run_offloaded(context_.runtime, [backup = std::move(backup)] {
    return encode_versioned(DatabaseBackup::kFormat, backup);
  });
  co_return co_await replace_backup(object_store, DatabaseBackup::kFormat, std::move(name),
                                    std::move(content), std::move(previous));
}

// In ascending order, so that the record of the deletion is the last to go.
Task<Status> BackupWriter::remove_database(DatabaseId database_id) {
  ObjectStore& object_store = context_.object_store;
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects,
                      co_await object_store.list(make_database_backup_prefix(database_id)));
  for (const ObjectInfo& object : objects) {
    CO_RETURN_IF_ERROR(co_await object_store.remove(object.name));
  }
  saved_names_.erase(database_id);
  co_return {};
}

}  // namespace pagestore
