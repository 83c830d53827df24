#include "controller/backup_writer.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/metrics.h"
#include "controller/manifest_repair.h"
#include "integrity/finding_log.h"
#include "metadata/cluster_version.h"
#include "metadata/generation_objects.h"
#include "metadata/history_guard.h"
#include "metadata/lost_disks.h"
#include "metadata/record_copy.h"
#include "metadata/store_identity.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

const CounterFamily kBackups("controller_backups_total", "Backups of metadata in the object store",
                             {{"kind", {"cluster", "database"}},
                              {"outcome", {"stored", "failed"}}});

constexpr Duration kMinClusterBackupInterval = 1s;
// The backup of a database that has just changed often requests one of the cluster, and would then
// have to wait for two.
constexpr Duration kClusterBackupDelay = 100ms;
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
  DatabaseBackup backup{encode_record(database)};
  backup.shards.resize(pointers.size());
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      context.runtime, pointers.size(), kConcurrentReadCount, [&](size_t index) {
        return store_result(load_shard(context.object_store, pointers[index]),
                            backup.shards[index]);
      }));
  co_return backup;
}

// Identifies the content of a backup. Revisions cannot, because a copy of etcd's keys changes them.
template <typename Shard>
size_t compute_digest(const DatabaseRecord& database, const std::vector<Shard>& shards) {
  std::string content = encode_record(database);
  for (const Shard& shard : shards) {
    // The pointer of a shard that has left the record is about to be deleted.
    if (database.find_shard(shard.shard_id) == nullptr) continue;
    content += encode_record(PointerRecord{shard.shard_id, shard.pointer});
  }
  return std::hash<std::string>()(content);
}

size_t compute_server_digest(const Catalog& catalog, uint64_t controller_removal_count) {
  std::string content = fmt::format("{} {} ", get_active_version(), controller_removal_count);
  for (const auto& [name, server] : catalog.get_servers()) content += encode_record(server.record);
  return std::hash<std::string>()(content);
}

// Returns a record for each disk that a log still lists, and whose server runs with another one.
std::vector<ServerRecord> list_former_disks(const Catalog& catalog) {
  absl::btree_set<std::pair<std::string, std::string>> listed_disks;
  std::vector<ServerRecord> disks;
  for (const auto& [id, database] : catalog.get_databases()) {
    if (database.record.is_deleted) continue;
    const LogRecord& log = database.record.log;
    for (const auto* members : {&log.members, &log.leaving_members}) {
      for (const LogMemberRecord& member : *members) {
        const CatalogServer* server = catalog.find_server(member.worker.node_name);
        if (server != nullptr && !server->record.is_lost &&
            server->record.node.disk_uuid != member.disk_uuid &&
            listed_disks.emplace(member.worker.node_name, member.disk_uuid).second) {
          disks.emplace_back(server->record).node.disk_uuid = member.disk_uuid;
        }
      }
    }
  }
  return disks;
}

// Like check_cluster_backup, and refuses a copy of the store, which has the cluster's identity, but
// not the backups of later terms.
Task<Result<std::vector<ObjectInfo>>> list_current_backups(const TermContext& context,
                                                           ListingMethod list) {
  MetadataStore& store = context.metadata_store;
  // This precedes the listing, because a successor can store and record a backup after it.
  CO_ASSIGN_OR_RETURN(const auto stored,
                      co_await load_record<BackupNameRecord>(store, kBackupNameKey));
  CO_ASSIGN_OR_RETURN(auto backups,
                      co_await check_cluster_backup(store, context.object_store, list));
  const std::string& name = stored.record.object_name;
  if (backups.empty() || name <= backups.back().name) co_return backups;
  co_return make_outdated_store_error(ErrorCode::kFenced, "object=" + name);
}

void count_backup(const char* kind, const Status& status) {
  kBackups.get_counter({{"kind", kind}, {"outcome", status ? "stored" : "failed"}}).Increment();
}

}  // namespace

void BackupWriter::schedule_cluster_backup() {
  is_cluster_backup_due_ = true;
  if (tasks_.get_task_count() == 0) tasks_.spawn(save_cluster_changes());
}

bool BackupWriter::has_saved_servers() const {
  return saved_server_digest_ == compute_server_digest(context_.catalog, controller_removal_count_);
}

Future<Status> BackupWriter::request_server_backup() {
  return has_saved_servers() ? make_ready_future<Status>({}) : request_cluster_backup();
}

Task<> BackupWriter::save_cluster_changes() {
  co_await yield_to_io(context_.runtime);  // The rest of the transaction is applied first.
  while (is_cluster_backup_due_) {
    if (has_saved_servers()) co_await sleep_for(context_.runtime, kClusterBackupDelay);
    if (is_cluster_backup_due_) std::ignore = co_await cluster_saving_.request_execution();
    co_await sleep_for(context_.runtime, kMinClusterBackupInterval - kClusterBackupDelay);
  }
}

Task<Status> BackupWriter::save_cluster() {
  const bool is_due = std::exchange(is_cluster_backup_due_, false);
  if (is_due && former_disks_ && !former_disks_->empty()) former_disks_.reset();
  const Status status = co_await store_cluster();
  if (is_due) count_backup("cluster", status);
  if (is_due && !status) {
    log_warning("cluster_backup_failed", {{"error", status.error()}});
    schedule_cluster_backup();
  }
  has_ended_backup_ = true;
  co_return history_guard_ != nullptr ? history_guard_->stop_if_fenced(status) : status;
}

Task<Status> BackupWriter::refresh_controllers() {
  MetadataStore& store = context_.metadata_store;
  CO_ASSIGN_OR_RETURN(const auto marker, co_await store.get(kRegistrationKey));
  if (!marker || marker->revision == controller_revision_) co_return {};
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await load_records<NodeRecord>(store, kNodePrefix));
  controllers_.clear();
  for (const auto& [node, revision] : nodes) {
    if (node.role == NodeRole::kController)
      controllers_.emplace_back(node).worker_addresses.clear();
  }
  controller_revision_ = marker->revision;
  co_return {};
}

Task<Status> BackupWriter::store_cluster() {
  MetadataStore& store = context_.metadata_store;
  if (cluster_uuid_.empty()) {
    CO_ASSIGN_OR_RETURN(const auto cluster,
                        co_await load_record<ClusterRecord>(store, kClusterKey));
    cluster_uuid_ = cluster.record.uuid;
  }
  auto listing = has_recorded_backup_name_ ? check_cluster_backup(store, context_.object_store)
                                           : list_current_backups(context_, &ObjectStore::list);
  CO_ASSIGN_OR_RETURN(auto previous, co_await listing);
  const uint64_t removal_count = controller_removal_count_;  // The next read reflects these.
  CO_RETURN_IF_ERROR(co_await refresh_controllers());
  const size_t server_digest = compute_server_digest(context_.catalog, removal_count);
  if (!former_disks_ || saved_server_digest_ != server_digest) {
    former_disks_ = list_former_disks(context_.catalog);
  }
  // The last record of a name is the server's. The others make a recovery wait for their disks.
  ClusterBackup backup{cluster_uuid_, term_.get_committed_position(), *former_disks_};
  backup.controllers = controllers_;
  for (const auto& [name, server] : context_.catalog.get_servers()) {
    backup.servers.push_back(server.record);
  }
  // A failed upload may take effect.
  if (saved_server_digest_ != server_digest) saved_server_digest_.reset();
  if (!has_recorded_backup_name_) {
    CO_RETURN_IF_ERROR(co_await store_generation(context_.object_store, backup.position.term));
    CO_RETURN_IF_ERROR(co_await store_version_object(context_.object_store, get_active_version()));
  }
  CO_RETURN_IF_ERROR(co_await save_lost_disks(store, context_.object_store));
  // This term's backups need no check of their format, and no caller waits for their removal.
  std::vector<std::string> replaced_names;
  std::erase_if(previous, [&](const ObjectInfo& object) {
    const Result<HistoryPosition> position = parse_cluster_backup_name(object.name);
    if (!position || position->term_id != backup.position.term_id) return false;
    if (object.name < make_cluster_backup_name(backup.position)) {
      replaced_names.push_back(object.name);
    }
    return true;
  });
  CO_RETURN_IF_ERROR(
      co_await store_cluster_backup(context_.object_store, backup, std::move(previous)));
  // The next backup repeats a failed removal.
  std::ignore = start_task(context_.runtime, removal_tasks_,
                           context_.object_store.remove_objects(std::move(replaced_names)));
  // The object then existed before any rollback of etcd, so each later check finds it.
  CO_RETURN_IF_ERROR(co_await check_history(store, backup.position, "this node"));
  saved_server_digest_ = server_digest;
  if (has_recorded_backup_name_) co_return {};
  const BackupNameRecord record{make_cluster_backup_name(backup.position)};
  // The condition holds until the term is replaced, so the next term reads the final value.
  CO_RETURN_IF_ERROR(co_await store.commit({{{make_ended_term_key(backup.position.term), 0}},
                                            {{kBackupNameKey, encode_record(record)}}}));
  has_recorded_backup_name_ = true;
  co_return {};
}

// One at a time for a database, so that a higher name never has older pointers.
Task<Result<std::vector<ShardPointer>>> BackupWriter::save_database(DatabaseId database_id) {
  while (!saving_ids_.insert(database_id).second) co_await save_signal_.wait();
  const absl::Cleanup release = [this, database_id] {
    saving_ids_.erase(database_id);
    has_ended_backup_ = true;
    save_signal_.notify_all();
  };
  Result<std::vector<ShardPointer>> pointers = co_await save_current_state(database_id);
  if (pointers || !is_damage(pointers.error())) co_return pointers;
  CO_RETURN_IF_ERROR(co_await repair_manifests(context_, database_id));
  co_return co_await save_current_state(database_id);
}

bool BackupWriter::SavedRetention::covers_record(const DatabaseRecord& database) const {
  size_t kept_count = 0;
  for (const LeaseRecord& lease : database.leases) {
    const bool is_short = lease.max_duration_seconds <= kMaxUnsavedLeaseSeconds;
    // Leases keep their order, and new ones are appended.
    if (kept_count == leases.size()) {
      if (is_short) continue;
      return false;
    }
    const LeaseRecord& saved = leases[kept_count++];
    if (saved.lsn != lease.lsn || saved.holder != lease.holder ||
        saved.max_duration_seconds != lease.max_duration_seconds ||
        lease.expiry_unix_time_ms < saved.expiry_unix_time_ms ||
        (!is_short &&
         lease.expiry_unix_time_ms > saved.expiry_unix_time_ms + kMaxUnsavedLeaseExtensionMs)) {
      return false;
    }
  }
  return kept_count == leases.size() && window_seconds == database.retention.window_seconds;
}

std::shared_ptr<BackupWriter::SavedRetention> BackupWriter::find_covering_retention(
    const DatabaseRecord& database) const {
  const auto saved = saved_retentions_.find(database.id);
  if (saved == saved_retentions_.end() || !saved->second->covers_record(database)) return nullptr;
  return saved->second;
}

Task<Status> BackupWriter::save_retention_change(DatabaseId database_id) {
  // Renewals and publications change the record, so each attempt of a client would need a backup.
  if (!retention_change_ids_.insert(database_id).second) {
    co_return co_await save_leases(database_id);
  }
  const absl::Cleanup release = [this, database_id] { retention_change_ids_.erase(database_id); };
  CO_RETURN_IF_ERROR(co_await save_database(database_id));
  co_return co_await save_record_copy(database_id);
}

Task<Status> BackupWriter::save_leases(DatabaseId database_id) {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr || !find_covering_retention(*database)) {
    CO_RETURN_IF_ERROR(co_await save_database(database_id));
  }
  co_return co_await save_record_copy(database_id);
}

Task<Status> BackupWriter::save_record_copy(DatabaseId database_id) {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr) co_return {};  // It has been deleted.
  const auto entry = saved_retentions_.find(database_id);
  if (entry == saved_retentions_.end()) {
    co_return make_error(ErrorCode::kUnavailable, "another backup of database_id={} has started",
                         database_id);
  }
  const std::shared_ptr<SavedRetention> saved = entry->second;
  if (saved->has_record_copy) co_return {};
  // The record can already have the change of a later request.
  const bool is_covered = saved->covers_record(*database);
  CO_RETURN_IF_ERROR(co_await store_record_copy(context_.object_store, *database, saved->position));
  saved->has_record_copy = is_covered;
  co_return {};
}

// Each term stores every backup, so this reaches the databases of earlier releases.
Task<Status> BackupWriter::store_missing_record_copy(DatabaseRecord database,
                                                     HistoryPosition position) {
  const DatabaseRecord* current = context_.catalog.find_database(database.id);
  if (current == nullptr) co_return {};
  // No backup is older than that of the creation, and each later change stores its own copy.
  if (!current->log.is_created) checked_copy_ids_.insert(database.id);
  if (checked_copy_ids_.contains(database.id)) co_return {};
  const auto copy = co_await load_newer_record_copy(context_.object_store, database.id,
                                                    /*has_readable_backup=*/false);
  if (!copy && !is_damage(copy.error())) co_return Failure(copy.error());
  if (!copy || !*copy) {
    const Status status = co_await store_record_copy(context_.object_store, database, position);
    // The collection that frees space needs this backup. The next one tries again.
    if (!status) co_return is_store_full(status.error()) ? Status() : status;
  }
  checked_copy_ids_.insert(database.id);
  co_return {};
}

Result<DatabaseRecord> BackupWriter::copy_record(DatabaseId database_id) const {
  const auto entry = context_.catalog.get_databases().find(database_id);
  if (entry == context_.catalog.get_databases().end())
    return make_missing_database_error(database_id);
  DatabaseRecord database = entry->second.record;
  // A backup is stored only after the log has started, which the record may not show yet.
  database.log.is_created = true;
  return database;
}

Task<Result<std::vector<ShardPointer>>> BackupWriter::save_current_state(DatabaseId database_id) {
  CO_ASSIGN_OR_RETURN(const DatabaseRecord database, copy_record(database_id));
  std::vector<ShardPointer> pointers;
  if (!database.is_deleted) {
    CO_ASSIGN_OR_RETURN(pointers,
                        co_await load_manifest_pointers(context_.metadata_store, database_id));
  }
  const auto saved = saved_digests_.find(database_id);
  if (saved != saved_digests_.end() && saved->second == compute_digest(database, pointers))
    co_return pointers;
  // The pointers belong to the record unless a shard was retired while they were read. The
  // transaction also gives this backup a position of its own.
  CO_RETURN_IF_ERROR(co_await context_.writer.confirm_term());
  CO_ASSIGN_OR_RETURN(const DatabaseRecord current, copy_record(database_id));
  if (current.retention.lsn != database.retention.lsn ||
      current.is_deleted != database.is_deleted) {
    // The next step of retention needs a backup, and so waits for this one.
    co_return co_await save_current_state(database_id);
  }
  const HistoryPosition position = term_.get_committed_position();
  const std::string name = make_database_backup_name(database_id, position);
  saved_digests_.erase(database_id);  // A failed upload may take effect.
  if (!find_covering_retention(current)) saved_retentions_.erase(database_id);
  const Status status = co_await store_database(name, current, pointers);
  count_backup("database", status);
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(co_await store_missing_record_copy(current, position));
  saved_digests_[database_id] = compute_digest(current, pointers);
  if (auto& retention = saved_retentions_[database_id]; !retention) {
    retention = std::make_shared<SavedRetention>(
        SavedRetention{current.leases, current.retention.window_seconds, position});
  }
  co_return pointers;
}

// Fails if a recovery has begun a later generation than that of this term.
Task<Status> BackupWriter::check_generation() {
  CO_ASSIGN_OR_RETURN(const auto backups,
                      co_await list_backups(context_.object_store, kClusterBackupPrefix));
  if (backups.empty())
    co_return make_error(ErrorCode::kUnavailable, "prefix={} has no backup", kClusterBackupPrefix);
  CO_ASSIGN_OR_RETURN(const HistoryPosition position,
                      parse_cluster_backup_name(backups.back().name));
  if (get_generation_base(position.term) <= term_.get_number()) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "a recovery has replaced term={} by term={}",
                       term_.get_number(), position.term);
}

Task<Result<BackupWriter::PreparedBackup>> BackupWriter::prepare_backup(
    std::string name, DatabaseRecord database, std::vector<ShardPointer> pointers) {
  ObjectStore& object_store = context_.object_store;
  std::erase_if(pointers, [&](const auto& entry) { return !database.find_shard(entry.shard_id); });
  CO_ASSIGN_OR_RETURN(
      std::vector<ObjectInfo> previous,
      co_await list_backups(object_store, make_database_backup_prefix(database.id)));
  // The callers delete what this backup does not need, so a recovery has to choose it.
  if (!previous.empty() && previous.back().name > name) {
    co_return make_error(ErrorCode::kUnavailable, "object={} is newer than the backup name={}",
                         previous.back().name, name);
  }
  // An earlier term may have stored the same content.
  const std::string term_start_name = make_database_backup_name(database.id, {term_.get_number()});
  if (previous.size() == 1 && previous.front().name < term_start_name) {
    const Result<DatabaseBackup> stored = co_await load_database_backup(object_store, database.id);
    if (stored && stored->encoded_record == encode_record(database) &&
        compute_digest(database, stored->shards) == compute_digest(database, pointers)) {
      co_return PreparedBackup{};
    }
  }
  CO_ASSIGN_OR_RETURN(DatabaseBackup backup,
                      co_await make_backup(context_, std::move(database), std::move(pointers)));
  Buffer content = co_await run_offloaded(context_.runtime, [backup = std::move(backup)] {
    return encode_versioned(DatabaseBackup::kFormat, backup);
  });
  co_return PreparedBackup{std::move(content), std::move(previous)};
}

// A recovery advances the cluster's backup before it reads those of the databases, and
// check_generation follows the upload. So either the recovery finds this backup, or the callers
// delete nothing.
Task<Status> BackupWriter::store_database(std::string name, DatabaseRecord database,
                                          std::vector<ShardPointer> pointers) {
  ObjectStore& object_store = context_.object_store;
  const Future<Status> cluster_backup = cluster_saving_.request_execution();
  Result<PreparedBackup> backup =
      co_await prepare_backup(name, std::move(database), std::move(pointers));
  CO_RETURN_IF_ERROR(co_await cluster_backup);
  CO_RETURN_IF_ERROR(backup);
  if (backup->content.empty()) co_return {};
  if (!backup->previous.empty()) {
    CO_RETURN_IF_ERROR(co_await replace_backup(object_store, DatabaseBackup::kFormat, name,
                                               backup->content, std::move(backup->previous)));
    co_return co_await generation_check_.request_execution();
  }
  // A client waits for a database's first backup.
  CO_RETURN_IF_ERROR(co_await object_store.put_unconfirmed(name, {.content = backup->content}));
  const Future<Status> generation = generation_check_.request_execution();
  CO_RETURN_IF_ERROR((co_await object_store.confirm_uploads({std::move(name)})).front());
  co_return co_await generation;
}

// In ascending order, so that the record of the deletion is the last to go.
Task<Status> BackupWriter::remove_database(DatabaseId database_id, ListingMethod list) {
  ObjectStore& object_store = context_.object_store;
  // A scrub must not store the backup again.
  while (saving_ids_.contains(database_id)) co_await save_signal_.wait();
  saved_digests_.erase(database_id);
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects,
                      co_await (object_store.*list)(make_database_backup_prefix(database_id)));
  for (const ObjectInfo& object : objects) {
    CO_RETURN_IF_ERROR(co_await object_store.remove(object.name));
  }
  saved_digests_.erase(database_id);
  saved_retentions_.erase(database_id);
  checked_copy_ids_.erase(database_id);
  co_return {};
}

Task<Status> BackupWriter::discard_database(DatabaseId database_id) {
  constexpr ListingMethod kList = &ObjectStore::list_unconfirmed;
  CO_ASSIGN_OR_RETURN(const auto backups, co_await list_current_backups(context_, kList));
  // Only the presence of the current backup shows that the cluster's store has answered.
  if (backups.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "prefix={} has no backup", kClusterBackupPrefix);
  }
  CO_RETURN_IF_ERROR(co_await context_.writer.confirm_term());
  co_return co_await remove_database(database_id, kList);
}

// A difference is no finding, because a concurrent backup or a new term also causes one.
Task<Status> BackupWriter::replace_outdated_backup(DatabaseId database_id,
                                                   const DatabaseBackup& stored) {
  const Result<DatabaseRecord> record = stored.decode_database();
  const auto saved = saved_digests_.find(database_id);
  if (saved != saved_digests_.end() &&
      (!record || saved->second != compute_digest(*record, stored.shards))) {
    saved_digests_.erase(saved);
  }
  // Also if it is the last one that was stored, because it can name a layer that a repair has
  // replaced.
  const auto pointers = co_await save_database(database_id);
  if (pointers || context_.catalog.find_database(database_id) == nullptr) co_return {};
  co_return wrap_error(pointers.error(), "cannot replace the outdated backup under {}: {}",
                       make_database_backup_prefix(database_id), pointers.error().message);
}

Task<Result<std::optional<Finding>>> BackupWriter::repair_backup(DatabaseId database_id) {
  const bool is_cluster = database_id == DatabaseId::kNone;
  const auto discard_value = [](const auto& /*value*/) {};
  Status status;
  if (is_cluster) {
    status = (co_await load_cluster_backup(context_.object_store)).map(discard_value);
  } else {
    const auto backup = co_await load_database_backup(context_.object_store, database_id);
    // The backup of a deletion stays while branches share objects, and a recovery needs it.
    const bool is_live = context_.catalog.find_database(database_id) != nullptr;
    if (!is_live && !has_saved(database_id)) co_return std::nullopt;
    status = backup.map(discard_value);
    if (backup) status = co_await replace_outdated_backup(database_id, *backup);
  }
  if (status) co_return std::nullopt;
  if (!is_damage(status.error())) co_return Failure(status.error());
  // After an upgrade from release 0.1.0, the first backup can still be due.
  if (!is_cluster && !has_saved(database_id) && status.error().code == ErrorCode::kNotFound &&
      co_await save_database(database_id)) {
    co_return std::nullopt;
  }
  log_error("backup_damaged", {{"database_id", database_id}, {"error", status.error()}});
  Finding finding{FindingTarget::kBackup,
                  database_id,
                  is_cluster ? kClusterBackupPrefix : make_database_backup_prefix(database_id),
                  status.error().message,
                  "",
                  context_.runtime.get_unix_time_ms()};
  if (is_cluster) {
    status = co_await request_cluster_backup();
  } else {
    saved_digests_.erase(database_id);
    saved_retentions_.erase(database_id);
    status = (co_await save_database(database_id)).map(discard_value);
  }
  if (status) finding.repair_source = "etcd";
  co_return finding;
}

}  // namespace pagestore
