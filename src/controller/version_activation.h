#pragma once

#include "controller/backup_writer.h"
#include "protocol/version_messages.h"

namespace pagestore {

Task<Result<ClusterVersions>> load_versions(const TermContext& context);

// Performs the steps of metadata/cluster_version.h. A repetition finishes an interrupted call.
Task<Result<EmptyResponse>> activate_version(const TermContext& context, BackupWriter& backups,
                                             uint32_t version);

}  // namespace pagestore
