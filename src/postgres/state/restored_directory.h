// Writes what a data directory needs besides relation forks and SLRU segments.
#pragma once

#include "postgres/data_directory.h"
#include "postgres/state/control_state.h"

namespace pagestore::postgres {

// Returns the base backup's own pg_control.
Result<ControlFile> parse_backup_control_file(const ControlState& state);

// Returns the state in control_page for a reader. Corrects the fields that the import and redo
// leave wrong after a standby's backup; a change of redo would contradict the stored images.
[[nodiscard]] ControlState decode_control_state(ByteSpan control_page);

// Returns true if relation is the file of a prepared transaction that has ended before the base
// backup, and whose status has been truncated. PostgreSQL would not start with it.
[[nodiscard]] bool is_obsolete_prepared_file(const ControlState& state, const RelationId& relation);

// Returns true if relation holds one whole file, or the replication origins.
[[nodiscard]] bool is_restored_whole(const RelationId& relation);

// Writes the file or directory of a relation that is_restored_whole from all of its pages. Returns
// kCorruption if they are malformed, or name a path outside the directory.
Status write_state_relation(const DataDirectoryWriter& writer, const ControlState& state,
                            const RelationId& relation, const Buffer& pages);

// Follows the last write_state_relation, which only stages the configuration files.
Status install_staged_files(const DataDirectoryWriter& writer, const ControlState& state,
                            uid_t server_user_id);

// Calls has_unfiltered_content for the staged files.
Result<bool> has_unfiltered_staged_files(const DataDirectoryWriter& writer);

struct RestorePoint {
  Lsn lsn;
  uint32_t new_timeline = 0;
  int64_t unix_time = 0;  // Of the restore.
  // The server takes over from the source instead of being a copy, so it runs the subscriptions.
  bool replaces_source = false;
};

// Writes the empty standard directories, the settings, and a WAL segment with a shutdown
// checkpoint. Returns the content of pg_control. Does not sync.
Result<Bytes> write_startup_files(const DataDirectoryWriter& writer, const ControlState& state,
                                  const RestorePoint& point);

// The last step: syncs the directory, and only then creates pg_control and syncs again. PostgreSQL
// refuses to start without that file.
Status publish_control_file(const DataDirectoryWriter& writer, ByteSpan content);

}  // namespace pagestore::postgres
