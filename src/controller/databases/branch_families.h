#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <list>

#include "controller/term_context.h"
#include "storage/read/mutex_table.h"

namespace pagestore {

// Returns the LSN up to which two different databases have the same versions; 0 if they have none.
[[nodiscard]] Lsn compute_shared_lsn(const DatabaseRecord& left, const DatabaseRecord& right);

// A family is a database that is no branch, its root, with all of its descendants. The creations of
// a family's branches run concurrently, but not during the last step of visit_relatives.
class BranchFamilies {
  struct CreationState {
    DatabaseId root_id = DatabaseId::kNone;
    DatabaseId parent_id = DatabaseId::kNone;
    Lsn retention_limit = kMaxLsn;
  };

 public:
  // Exists from before a creation reads its parent's state until its record is committed.
  class Creation {
   public:
    Creation(BranchFamilies& families, DatabaseId root_id, DatabaseId parent_id)
        : families_(families),
          state_(families.creations_.insert(families.creations_.end(), {root_id, parent_id})) {}
    Creation(const Creation&) = delete;
    ~Creation() {
      families_.creations_.erase(state_);
      families_.creation_signal_.notify_all();
    }

    // The parent's retention LSN stays at or below lsn.
    void set_retention_limit(Lsn lsn) { state_->retention_limit = lsn; }

   private:
    BranchFamilies& families_;
    std::list<CreationState>::iterator state_;
  };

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

  // Waits for the earlier calls of lock_family.
  Task<std::unique_ptr<Creation>> begin_creation(DatabaseId root_id, DatabaseId parent_id);
  // Waits for the family's creations, and excludes further ones.
  Task<Lock> lock_family(DatabaseId root_id);
  // Calls visit once for each other member of the family. A branch that it has not visited has
  // read its parent's state after the last of those calls.
  Task<Status> visit_relatives(DatabaseId database_id, Visitor visit);

  // Returns the descendants of database that are not deleted. It may be deleted itself.
  [[nodiscard]] std::vector<const DatabaseRecord*> list_descendants(
      const DatabaseRecord& database) const;

  // Returns the lowest limit of the creations with this parent, or kMaxLsn.
  [[nodiscard]] Lsn get_retention_limit(DatabaseId database_id) const;

 private:
  Task<Status> visit_new_members(DatabaseId root_id, absl::btree_set<DatabaseId>& visited_ids,
                                 const Visitor& visit);

  const TermContext& context_;
  absl::btree_set<std::pair<DatabaseId, DatabaseId>> branches_;  // The root and the branch.
  std::list<CreationState> creations_;
  Signal creation_signal_{context_.runtime};
  storage::MutexTable<DatabaseId> mutexes_{context_.runtime};
};

}  // namespace pagestore
