// A restore suffices for a server that starts at its LSN. Recovery from there needs more.
#pragma once

#include "compute/compute.h"
#include "compute/recovery_start.h"

namespace pagestore::compute {

// Adds that to the files of writer and to state, which ComputeHost::restore_standby has produced.
Status complete_standby_files(const postgres::DataDirectoryWriter& writer,
                              const RecoveryStart& start, StartupState& state);

}  // namespace pagestore::compute
