// Adds the store's relation files to a FileTree when they are first needed, so that a start waits
// for no size.
#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "compute/cache/database_store.h"
#include "compute/cache/page_cache.h"
#include "compute/files/file_tree.h"

namespace pagestore::compute {

class RelationCatalog {
 public:
  RelationCatalog(DatabaseStore& store, PageCache& cache, FileTree& tree, const StartupState& state)
      : store_(store), cache_(cache), tree_(tree), has_saved_stop_(state.has_saved_stop) {
    for (const ForkId& fork_id : state.fork_ids) unloaded_forks_.try_emplace(fork_id);
  }

  // Reads the sizes of all forks, one batch at a time. The kernel serializes the lookups of a
  // directory, so one that waits for the store delays every other name there.
  Task<> prefetch_sizes();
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
  // Returns those of the unloaded fork_ids that exist.
  Task<Result<std::vector<ForkListing>>> read_sizes(std::vector<ForkId> fork_ids);

  DatabaseStore& store_;
  PageCache& cache_;
  FileTree& tree_;
  const bool has_saved_stop_;
  absl::btree_map<ForkId, std::optional<ForkSize>> unloaded_forks_;  // With the prefetched sizes.
};

}  // namespace pagestore::compute
