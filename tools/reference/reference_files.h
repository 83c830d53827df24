// Connects a ReferenceReplayer to PostgreSQL's files.
#pragma once

#include <filesystem>

#include "postgres/data_directory.h"
#include "postgres/reference_replayer.h"

namespace pagestore::reference {

// Imports every fork of a plain-format base backup, and returns the cursor at which replay starts.
Result<postgres::WalCursor> import_base_backup(ReferenceReplayer& replayer,
                                               const std::filesystem::path& directory);

// Applies the records from cursor that end at or below until_lsn, and returns the cursor after
// them. Returns kInvalidWal if the segment files end before until_lsn, unless that is kMaxLsn.
Result<postgres::WalCursor> replay_wal_directory(ReferenceReplayer& replayer,
                                                 const std::filesystem::path& directory,
                                                 const postgres::WalCursor& cursor, Lsn until_lsn);

// Writes every fork, and the main fork of each unlogged relation as the end of recovery does.
// Returns the number of pages in the replayer's forks.
Result<uint64_t> export_forks(const ReferenceReplayer& replayer,
                              const postgres::DataDirectoryWriter& writer);

}  // namespace pagestore::reference
