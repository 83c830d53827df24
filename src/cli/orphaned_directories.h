// Finds the directories that an interrupted drop, creation or move of a database has left in the
// store.
#pragma once

#include "cli/class_catalogs.h"

namespace pagestore {

// Returns the directories of each database that has a relation map, but no row in pg_database once
// the running transactions have aborted. Also returns a directory with a relation map outside of
// its database's tablespace, if catalogs has the pg_class of that tablespace, and no row of it
// names a relation of the directory. Returns none if a page that shows this is corrupt, or if
// pg_database has lost a row that its index has.
Task<Result<std::vector<DirectoryId>>> read_orphaned_directories(SnapshotReader& reader,
                                                                 const RestoreContent& content,
                                                                 const ClassCatalogs& catalogs);

}  // namespace pagestore
