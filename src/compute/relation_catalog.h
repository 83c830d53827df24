// Adds the store's relation files to a FileTree when they are first needed, so that a start reads
// no sizes.
#pragma once

#include <set>

#include "compute/cache/database_store.h"
#include "compute/cache/page_cache.h"
#include "compute/files/file_tree.h"

namespace pagestore::compute {

class RelationCatalog {
 public:
  RelationCatalog(DatabaseStore& store, PageCache& cache, FileTree& tree, const StartupState& state)
      : store_(store),
        cache_(cache),
        tree_(tree),
        has_saved_stop_(state.has_saved_stop),
        unloaded_forks_(state.fork_ids.begin(), state.fork_ids.end()) {}

  // Creates each missing directory that has a relation.
  Task<Status> create_directories();
  // Both have no effect for a path of another kind.
  Task<Status> load_relation(std::string file_path);
  Task<Status> load_directory(std::string directory_path);
  // Loads the unlogged relations, unless they start as the store has them.
  Task<Status> load_reset_relations();
  // Returns the directories in which the store has a relation of that database. Lists all
  // relations.
  Task<Result<std::set<DirectoryId>>> list_stored_directories(uint32_t database_oid);

 private:
  // Loads all forks of the first unloaded relations in the inclusive range. Returns false if it has
  // none.
  Task<Result<bool>> load_batch(RelationId first, RelationId last);

  DatabaseStore& store_;
  PageCache& cache_;
  FileTree& tree_;
  const bool has_saved_stop_;
  absl::btree_set<ForkId> unloaded_forks_;
};

}  // namespace pagestore::compute
