#pragma once

#include "client/database.h"
#include "postgres/base_backup.h"

namespace pagestore {

// Appends the backup to the empty log of database, and shows progress. After a failure the database
// holds part of the backup and must be deleted, so open the reader before creating the database.
Task<Status> import_base_backup(Runtime& runtime, Database& database,
                                postgres::BaseBackupReader reader);

}  // namespace pagestore
