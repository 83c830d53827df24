// Finds the directories that an interrupted drop, creation or move of a database has left in the
// store.
#pragma once

#include <set>

#include "cli/class_catalogs.h"

namespace pagestore {

struct OrphanedDirectories {
  // Those of each database that has a relation map, but no row in pg_database once the running
  // transactions have aborted.
  std::vector<DirectoryId> of_dropped_databases;
  // Those with a relation map outside of their database's tablespace, in which no row of its
  // pg_class names a relation. Their drop must not be logged: that record makes a standby discard
  // the dirty buffers and the logical slots of the whole database.
  std::set<DirectoryId> abandoned_copies;
};

// Returns the pages of a shared catalog or its index, or kCorruption if one is absent.
Task<Result<std::vector<Page>>> read_shared_relation(SnapshotReader& reader, uint32_t oid);

// Omits the abandoned copies of a database whose pg_class is not in catalogs. Returns no directory
// if a page of pg_database is corrupt, or if it has lost a row that its index has.
Task<Result<OrphanedDirectories>> read_orphaned_directories(SnapshotReader& reader,
                                                            const RestoreContent& content,
                                                            const ClassCatalogs& catalogs);

}  // namespace pagestore
