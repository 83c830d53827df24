// A base backup that is received from a live server.
#pragma once

#include "wal_source/replication_connection.h"
#include "wal_source/tar_backup.h"

namespace pagestore::wal_source {

// A replication slot that retains the WAL of a backup until a receiver takes it.
class BackupSlot {
 public:
  BackupSlot(std::string conninfo, std::string name)
      : conninfo_(std::move(conninfo)), name_(std::move(name)) {}

  // Replaces a slot that retains no WAL. Returns kAlreadyExists for any other, because its follower
  // would release the WAL of this backup, or lose its own.
  Status create_slot();
  // Drops the slot if create_slot has created it, and logs a failure.
  void drop_created_slot() const;

 private:
  Status open_slot(ReplicationConnection& connection);
  // Fails unless the slot is still at restart_lsn_, since an address can move to another server.
  Status drop_unchanged_slot(ReplicationConnection& connection) const;

  std::string conninfo_;
  std::string name_;
  bool is_created_ = false;
  ReplicationConnection::Endpoint endpoint_;  // Of the server that has the slot.
  std::optional<Lsn> restart_lsn_;
};

// Returns after the backup's checkpoint. See BaseBackupReader::open_stream.
Result<postgres::BaseBackupReader> start_server_backup(const std::string& conninfo,
                                                       CancellationCheck check_cancelled);

}  // namespace pagestore::wal_source
