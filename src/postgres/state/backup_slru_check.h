#pragma once

#include <filesystem>

#include "postgres/control_file.h"

namespace pagestore::postgres {

// Returns kCorruption if the backup in directory lacks a page of pg_xact, pg_multixact or
// pg_commit_ts that was in use at checkpoint, its start. Later records change such a page without
// initializing it, which would hide the loss. A restore leaves other missing pages missing.
Status check_current_slru_pages(const std::filesystem::path& directory,
                                const Checkpoint& checkpoint, bool tracks_commit_timestamps);

}  // namespace pagestore::postgres
