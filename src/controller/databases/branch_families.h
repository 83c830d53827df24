#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>

#include "controller/term_context.h"
#include "storage/read/mutex_table.h"

namespace pagestore {

// Returns the LSN up to which two different databases have the same versions; 0 if they have none.
[[nodiscard]] Lsn compute_shared_lsn(const DatabaseRecord& left, const DatabaseRecord& right);

// A family is a database that is no branch, its root, with all of its descendants. The creations of
// a family's branches are serialized with each other, and with the last step of visit_relatives.
class BranchFamilies {
 public:
  using Lock = storage::MutexTable<DatabaseId>::Lock;
  using Visitor = std::function<Task<Status>(DatabaseId)>;

  explicit BranchFamilies(const TermContext& context) : context_(context) {}

  [[nodiscard]] static DatabaseId get_root_id(const DatabaseRecord& database) {
    return *database.branch ? (*database.branch)->ancestors.front().database_id : database.id;
  }

  void add_database(const DatabaseRecord& database);
  // The deletion of database is in its backup, so no recovery brings it back.
  void remove_database(const DatabaseRecord& database);
  [[nodiscard]] bool has_branch(const DatabaseRecord& database) const {
    return branches_.contains({get_root_id(database), database.id});
  }

  // A creation holds this from before it reads its parent's state until its record is committed.
  Task<Lock> lock_family(DatabaseId root_id) { return mutexes_.acquire_lock(root_id); }
  // Calls visit once for each other member of the family. A branch that it has not visited has
  // read its parent's state after the last of those calls.
  Task<Status> visit_relatives(DatabaseId database_id, Visitor visit);

  // Returns the descendants of database that are not deleted. It may be deleted itself.
  [[nodiscard]] std::vector<const DatabaseRecord*> list_descendants(
      const DatabaseRecord& database) const;

  // While a branch of the database is being created, its retention LSN stays at or below this.
  [[nodiscard]] Lsn get_retention_limit(DatabaseId database_id) const;
  // kMaxLsn removes the limit.
  void set_retention_limit(DatabaseId database_id, Lsn lsn);

 private:
  Task<Status> visit_new_members(DatabaseId root_id, absl::btree_set<DatabaseId>& visited_ids,
                                 const Visitor& visit);

  const TermContext& context_;
  absl::btree_set<std::pair<DatabaseId, DatabaseId>> branches_;  // The root and the branch.
  std::map<DatabaseId, Lsn> retention_limits_;
  storage::MutexTable<DatabaseId> mutexes_{context_.runtime};
};

}  // namespace pagestore
