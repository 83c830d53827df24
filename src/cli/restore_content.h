// The content of a data directory at one LSN.
#pragma once

#include "cli/fork_export.h"
#include "postgres/state/restored_directory.h"
#include "postgres/state/slru_segments.h"

namespace pagestore {

struct RestoreContent {
  postgres::ControlState state;
  uint64_t system_identifier = 0;
  uint16_t major_version = 0;
  std::optional<ChecksumOptions> checksums;  // Present if the cluster has data checksums.
  std::vector<ForkListing> state_forks;
  std::vector<ForkListing> relation_forks;
  std::set<RelationId> saved_relations;  // The unlogged ones whose content a clean stop has saved.
};

// Lists the forks of scope. Also calls reader.omit_failed_fsm_keys.
Task<Result<RestoreContent>> read_restore_content(
    SnapshotReader& reader, postgres::ForkScope scope = postgres::ForkScope::kRelationsAndState);

// Writes every file except pg_control, whose content it returns. Does not sync. For
// deferred_segments, see restore_state_files. For server_user_id, see withhold_access_rules.
Task<Result<Bytes>> write_restore_content(
    SnapshotReader& reader, const postgres::DataDirectoryWriter& writer,
    const RestoreContent& content, const postgres::RestorePoint& point, uid_t server_user_id,
    std::vector<postgres::SlruSegment>* deferred_segments = nullptr);

}  // namespace pagestore
