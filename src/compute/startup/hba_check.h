// PostgreSQL parses hba_file only in a postmaster that is about to start its recovery.
#pragma once

#include "compute/compute.h"
#include "node/child_process.h"
#include "postgres/data_directory.h"

namespace pagestore::compute {

// Adds a subdirectory on which a postmaster gets that far, and then fails for the lack of pg_wal.
Status write_hba_check_directory(const postgres::DataDirectoryWriter& writer,
                                 ByteSpan control_file);

// Starts program on that subdirectory of the mount point, without the configuration or the
// addresses of any other server. settings has the assignments of hba_file and of what its parser
// reads.
Result<ChildProcess> start_hba_check(const ComputeContext& context, const std::string& program,
                                     std::span<const std::string> settings);

// Returns kInvalidArgument if the process, which has exited, could not read or parse hba_path.
Status read_hba_check_result(const ChildProcess& process, const std::string& hba_path,
                             const fuse::FileOwner& owner);

}  // namespace pagestore::compute
