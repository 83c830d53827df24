#include "controller/shared_objects.h"

#include "base/test_hook.h"
#include "metadata/kept_objects.h"
#include "storage/format/manifest.h"
#include "storage/publication/collector.h"

namespace pagestore {
namespace {

constexpr Duration kMaxCreationWait = 5s;

}  // namespace

Task<Result<SharedObjects::NameSet>> SharedObjects::list_shared_names(DatabaseId database_id) {
  NameSet names;
  if (is_test_hook_active("defect.controller.ignore_branch_references")) co_return names;
  if (!kept_hashes_) CO_RETURN_IF_ERROR(co_await load_kept_objects());
  if (const auto kept = kept_hashes_->find(database_id); kept != kept_hashes_->end()) {
    names.hashes_.insert(kept->second.begin(), kept->second.end());
  }
  CO_RETURN_IF_ERROR(co_await families_.visit_relatives(
      database_id,
      std::bind_front(&SharedObjects::add_references, this, database_id, std::ref(names))));
  co_return names;
}

// Only a recovery writes the list, before the first term of its generation.
Task<Status> SharedObjects::load_kept_objects() {
  std::map<DatabaseId, std::vector<size_t>> hashes;
  if (get_generation_base(context_.writer.get_term()) != 0) {
    CO_ASSIGN_OR_RETURN(const auto records, co_await load_records<KeptObjectsRecord>(
                                                context_.metadata_store, kKeptObjectPrefix));
    for (const Stored<KeptObjectsRecord>& stored : records) {
      for (const std::string& name : stored.record.object_names) {
        hashes[storage::parse_database_id(name)].push_back(std::hash<std::string>()(name));
      }
    }
  }
  kept_hashes_ = std::move(hashes);
  co_return {};
}

Task<Status> SharedObjects::add_references(DatabaseId ancestor_id, NameSet& names,
                                           DatabaseId relative_id) {
  const auto entry = context_.catalog.get_databases().find(relative_id);
  if (entry == context_.catalog.get_databases().end()) co_return {};
  const std::optional<BranchRecord>& branch = *entry->second.record.branch;
  if (!branch || std::ranges::count(branch->ancestors, ancestor_id,
                                    &BranchRecord::Ancestor::database_id) == 0) {
    co_return {};
  }
  while (!references_.contains(relative_id)) {
    const Status status = co_await load_references(relative_id);
    if (status) continue;
    if (context_.catalog.find_database(relative_id) != nullptr) co_return status;
    co_return co_await confirm_deletion(relative_id);
  }
  const std::vector<size_t>& hashes = references_.at(relative_id);
  names.hashes_.insert(hashes.begin(), hashes.end());
  co_return {};
}

// Returns the pointers of the branch's backup, from which those in etcd derive. A full store takes
// no new backup, so the result then has the pointers of both the stored one and etcd.
Task<Result<std::vector<ShardPointer>>> SharedObjects::load_saved_pointers(DatabaseId branch_id) {
  auto saved = co_await backups_.save_database(branch_id);
  if (saved || !is_store_full(saved.error())) co_return saved;
  CO_ASSIGN_OR_RETURN(auto pointers,
                      co_await load_manifest_pointers(context_.metadata_store, branch_id));
  // An older backup, which such a listing can select, has no fewer references.
  CO_ASSIGN_OR_RETURN(const DatabaseBackup backup,
                      co_await load_database_backup(context_.object_store, branch_id,
                                                    &ObjectStore::list_unconfirmed));
  for (const DatabaseBackup::Shard& shard : backup.shards) {
    pointers.push_back({shard.shard_id, shard.pointer});
  }
  co_return pointers;
}

// Succeeds when no recovery can bring the deleted branch back, so that it references nothing. Its
// own descendants are members of the family.
Task<Status> SharedObjects::confirm_deletion(DatabaseId branch_id) {
  const auto is_in_family = [&] {
    const auto entry = context_.catalog.get_databases().find(branch_id);
    return entry != context_.catalog.get_databases().end() &&
           families_.has_branch(entry->second.record);
  };
  if (!is_in_family()) co_return {};
  const auto saved = co_await backups_.save_database(branch_id);
  co_return saved || !is_in_family() ? Status() : Failure(saved.error());
}

Task<Status> SharedObjects::load_references(DatabaseId branch_id) {
  const Failure refusal =
      make_error(ErrorCode::kUnavailable,
                 "the branch with database_id={} is being created or deleted", branch_id);
  // A backup must not precede the start of the log.
  const TimePoint deadline = context_.runtime.get_time() + kMaxCreationWait;
  for (const DatabaseRecord* database = context_.catalog.find_database(branch_id);
       database == nullptr || !database->log.is_created;
       database = context_.catalog.find_database(branch_id)) {
    if (database == nullptr || !co_await context_.writer.wait_for_change(deadline))
      co_return refusal;
  }
  CO_ASSIGN_OR_RETURN(auto pointers, co_await load_saved_pointers(branch_id));
  CollectionRoots roots;
  for (ShardPointer& entry : pointers)
    roots.pointers.emplace_back(entry.shard_id, std::move(entry.pointer));
  CO_ASSIGN_OR_RETURN(const auto names, co_await load_referenced_names(
                                            context_.runtime, context_.object_store, roots));
  const DatabaseRecord* const database = context_.catalog.find_database(branch_id);
  if (database == nullptr) co_return refusal;
  std::vector<size_t> hashes;
  for (const std::string& name : names) {
    const DatabaseId owner_id = storage::parse_database_id(name);
    if (owner_id == branch_id || owner_id == DatabaseId::kNone) continue;
    hashes.push_back(std::hash<std::string>()(name));
  }
  // Of two concurrent calls, the one with the later pointers has fewer references.
  const auto [known, is_new] = references_.try_emplace(branch_id, hashes);
  if (hashes.size() < known->second.size()) {
    known->second = std::move(hashes);
    notify_ancestors(*database);
  }
  co_return {};
}

Task<Status> SharedObjects::refresh_references(DatabaseId database_id) {
  const DatabaseRecord* const database = context_.catalog.find_database(database_id);
  const auto known = references_.find(database_id);
  if (database == nullptr || !*database->branch ||
      (known != references_.end() && known->second.empty())) {
    co_return {};
  }
  co_return co_await load_references(database_id);
}

void SharedObjects::remove_database(const DatabaseRecord& database) {
  families_.remove_database(database);
  if (references_.erase(database.id) > 0) notify_ancestors(database);
}

void SharedObjects::notify_ancestors(const DatabaseRecord& database) {
  for (const auto& ancestor : (*database.branch)->ancestors) on_release_(ancestor.database_id);
}

}  // namespace pagestore
