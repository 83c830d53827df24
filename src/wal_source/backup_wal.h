// Checks a base backup against the WAL in its own pg_wal.
#pragma once

#include <optional>

#include "postgres/base_backup.h"
#include "wal_source/replication_connection.h"

namespace pagestore::wal_source {

struct BackupWal {
  Lsn end_lsn;  // The backup's consistency point.
  std::optional<postgres::Checkpoint> start_checkpoint;
  postgres::Checkpoint end_checkpoint;  // That of pg_control, advanced by the truncations of SLRUs.
};

// Validates the records from the start of the backup to its end. Returns nullopt if pg_wal has no
// segment. If it has only part of that WAL, returns kInvalidWal for a backup with a manifest, and
// nullopt for one without, which can be a copy of a running server's files.
Result<std::optional<BackupWal>> verify_backup_wal(const postgres::BaseBackupReader& backup);

// Reads the checkpoint of backup, which has no WAL, from the WAL of its server.
Result<postgres::Checkpoint> receive_start_checkpoint(
    const std::string& conninfo, const postgres::BaseBackupReader& backup,
    const ReplicationConnection::WaitCheck& check_wait);

// As receive_start_checkpoint, for BackupWal::end_checkpoint. Reads all WAL of the backup.
Result<postgres::Checkpoint> receive_end_checkpoint(
    const std::string& conninfo, const postgres::BaseBackupReader& backup,
    const ReplicationConnection::WaitCheck& check_wait);

// Call after the last run of backup. Returns kCorruption for an invalid page that the backup's WAL
// does not replace or remove. Without that WAL, it accepts a page that a concurrent write explains.
Status check_invalid_pages(const postgres::BaseBackupReader& backup, bool has_wal);
// As check_invalid_pages without WAL, but also accepts a page that the server's WAL of the backup
// replaces or removes.
Status check_streamed_invalid_pages(const std::string& conninfo,
                                    const postgres::BaseBackupReader& backup,
                                    const ReplicationConnection::WaitCheck& check_wait);

// Call after the last run of backup. Returns kInvalidArgument if it lacks a tablespace that its WAL
// neither creates nor drops. Without that WAL, it returns them for the validation.
Result<postgres::CatalogRows> check_missing_tablespaces(const postgres::BaseBackupReader& backup,
                                                        bool has_wal);

}  // namespace pagestore::wal_source
