#pragma once

#include "client/client.h"
#include "postgres/base_backup.h"

namespace pagestore {

struct OpenedBackup {
  std::shared_ptr<postgres::BaseBackupReader> reader;
  bool has_wal = false;    // Its pg_wal reaches its consistency point.
  std::string conninfo;    // Of the server, if reader is streaming.
  bool has_source = true;  // False if the server of the backup no longer exists.
};

// Makes every check that does not need the content of relation files. requires_manifest is false
// only if the caller knows that the backup is complete, which no other check can establish.
Result<OpenedBackup> open_base_backup(const std::filesystem::path& directory,
                                      bool requires_manifest);

// Appends the backup to the empty log of database, and shows progress. Fails once a stop is
// requested (stop_signal.h). After a failure the database holds part of the backup and must be
// deleted.
Task<Status> import_base_backup(Runtime& runtime, Client& client, Database& database,
                                OpenedBackup backup);

// Imports a new base backup of a live server. Leaves the replication slot of `wal follow` on the
// server, unless it fails.
Task<Status> import_from_server(Runtime& runtime, Client& client, Database& database,
                                std::string conninfo);

}  // namespace pagestore
