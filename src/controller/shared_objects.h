#pragma once

#include <absl/container/flat_hash_set.h>

#include "controller/backup_writer.h"
#include "controller/databases/branch_families.h"

namespace pagestore {

// Knows the objects of their ancestors that branches reference, in etcd or in their backups. A
// branch never gains such a reference, so an outdated set of them is safe. For the branches without
// a record, it has the list of metadata/kept_objects.h.
class SharedObjects {
 public:
  // Holds the hashes of names. A collision only keeps an object.
  class NameSet {
   public:
    [[nodiscard]] bool contains(const std::string& name) const {
      return hashes_.contains(std::hash<std::string>()(name));
    }

   private:
    friend SharedObjects;
    absl::flat_hash_set<size_t> hashes_;
  };
  // Is called for each ancestor of a branch that has dropped references.
  using ReleaseListener = absl::AnyInvocable<void(DatabaseId)>;

  SharedObjects(const TermContext& context, BackupWriter& backups, BranchFamilies& families,
                ReleaseListener on_release)
      : context_(context),
        backups_(backups),
        families_(families),
        on_release_(std::move(on_release)) {}

  // Returns what the descendants of a database, which may be deleted, reference. A later branch
  // references only those objects, and the objects of the database's pointers after the call.
  Task<Result<NameSet>> list_shared_names(DatabaseId database_id);
  // For a database that has published manifests.
  Task<Status> refresh_references(DatabaseId database_id);
  // As BranchFamilies::remove_database.
  void remove_database(const DatabaseRecord& database);

 private:
  Task<Status> add_references(DatabaseId ancestor_id, NameSet& names, DatabaseId relative_id);
  Task<Status> confirm_deletion(DatabaseId branch_id);
  Task<Status> load_kept_objects();
  Task<Result<std::vector<ShardPointer>>> load_saved_pointers(DatabaseId branch_id);
  Task<Status> load_references(DatabaseId branch_id);
  void notify_ancestors(const DatabaseRecord& database);

  const TermContext& context_;
  BackupWriter& backups_;
  BranchFamilies& families_;
  ReleaseListener on_release_;
  std::map<DatabaseId, std::vector<size_t>> references_;  // Of the branches read in this term.
  std::optional<std::map<DatabaseId, std::vector<size_t>>> kept_hashes_;  // By the objects' owner.
};

}  // namespace pagestore
