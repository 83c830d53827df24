// A successor's pg_wal lacks the segments that its predecessor has not archived, so PostgreSQL's
// archive would have a gap after each replacement. A compute therefore refuses archive_mode.
#pragma once

#include "compute/compute.h"
#include "fuse/file_system.h"

namespace pagestore::compute {

// Fails if the server of command would archive WAL. Its data directory must be mounted, and the
// task must not be cancelled.
Task<Status> check_archive_mode(const ComputeContext& context, std::vector<std::string> command);

// Refuses a content of postgresql.auto.conf that turns archive_mode on.
[[nodiscard]] fuse::Reply<> check_archive_mode_setting(std::string_view content);

}  // namespace pagestore::compute
