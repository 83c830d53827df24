// The base backup of a log that version 0.2.0 or earlier has imported.
#pragma once

#include "log/replica.h"

namespace pagestore {

// Derives it from the imported control page. Returns nullopt if the log lacks that page.
Task<Result<std::optional<postgres::PendingBackup>>> read_legacy_backup(ReplicaPtr replica);

}  // namespace pagestore
