// Finds the directories that an interrupted DROP DATABASE or CREATE DATABASE has left in the store.
#pragma once

#include "cli/restore_content.h"

namespace pagestore {

// Returns the directories of each database that has a relation map, but no row in pg_database once
// the running transactions have aborted. Returns none if a page that shows this is corrupt, or if
// pg_database has lost a row that its index has.
Task<Result<std::vector<DirectoryId>>> read_orphaned_directories(SnapshotReader& reader,
                                                                 const RestoreContent& content);

}  // namespace pagestore
