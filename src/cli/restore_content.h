// The content of a data directory at one LSN.
#pragma once

#include "cli/fork_export.h"
#include "postgres/state/restored_directory.h"

namespace pagestore {

struct RestoreContent {
  postgres::ControlState state;
  uint64_t system_identifier = 0;
  std::optional<ChecksumOptions> checksums;  // Present if the cluster has data checksums.
  std::vector<ForkListing> state_forks;
  std::vector<ForkListing> relation_forks;
};

// Also calls reader.omit_failed_fsm_keys.
Task<Result<RestoreContent>> read_restore_content(SnapshotReader& reader);

// Writes every file except pg_control, whose content it returns. Does not sync.
Task<Result<Bytes>> write_restore_content(SnapshotReader& reader,
                                          const postgres::DataDirectoryWriter& writer,
                                          const RestoreContent& content,
                                          const postgres::RestorePoint& point);

}  // namespace pagestore
