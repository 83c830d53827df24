// The checks of a base backup that need its WAL. They read the shards at one LSN.
#pragma once

#include "client/database.h"

namespace pagestore {

// Describes what the base backup lacks.
using BackupDefect = std::optional<std::string>;

// lsn is at or above the consistency point, and control_page is the page of kControlKey there.
// Fails only if a read does.
Task<Result<BackupDefect>> find_backup_defect(Database& database, Lsn lsn, Buffer control_page);

}  // namespace pagestore
