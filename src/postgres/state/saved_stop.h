// The records with which a compute's clean stop saves what PostgreSQL keeps without WAL. They
// follow the server's shutdown checkpoint, and end with a second, marked one.
#pragma once

#include "postgres/page.h"
#include "postgres/state/control_state.h"
#include "postgres/wal_writer.h"

namespace pagestore::postgres {

// Returns true if the last checkpoint of state is marked, so that the store has all forks of the
// unlogged relations as of a clean stop, and no server has run since.
[[nodiscard]] bool has_saved_stop(const ControlState& state);

// Appends a marked copy of the shutdown checkpoint. backup_start_lsn is that of the ControlState.
void append_marked_checkpoint(WalWriter& writer, Checkpoint checkpoint, Lsn backup_start_lsn);

// Appends the changes of unlogged relations.
class UnloggedRecordWriter {
 public:
  // Stock redo of these changes would create main forks, which fails a standby's promotion. So they
  // are store records (postgres/store_record.h) once cluster_version permits that.
  UnloggedRecordWriter(WalWriter& writer, uint32_t cluster_version)
      : writer_(writer), writes_store_records_(cluster_version >= 9) {}

  void append_main_truncation(const RelationId& relation, BlockNumber block_count);
  // Leaves no visibility bit and no leaf of the free space map.
  void append_map_truncation(const RelationId& relation);
  // Appends the image of a page whose pd_lsn is not a position in the WAL.
  void append_page(const PageKey& key, Page page);

 private:
  void append_truncation(const RelationId& relation, BlockNumber block_count, uint32_t flags);
  void append_record(const WalRecord& record);

  WalWriter& writer_;
  bool writes_store_records_;
};

}  // namespace pagestore::postgres
