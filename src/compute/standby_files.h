// A restore suffices for a server that starts at its LSN. Recovery from there needs more.
#pragma once

#include "compute/compute.h"
#include "compute/files/file_tree.h"
#include "compute/startup/recovery_start.h"

namespace pagestore::compute {

// Adds that to the files of writer and to state, which ComputeHost::restore_standby has produced.
Status complete_standby_files(const postgres::DataDirectoryWriter& writer,
                              const RecoveryStart& start, StartupState& state);

// A base backup starts at restart_lsn. If that precedes a patched record, its recovery fails there,
// because it has the tablespace in place. Until then, tree has a file on which a backup fails.
void update_backup_guard(FileTree& tree, const RecoveryStart& start, Lsn restart_lsn);

}  // namespace pagestore::compute
