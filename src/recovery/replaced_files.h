// A recovery returns to the layer files that were replaced after the backup, also by a repair.
// A shard must know the damaged ones, to repair them again before their log is released.
#pragma once

#include <map>

#include "storage/format/manifest.h"

namespace pagestore::recovery {

using FilesByName = std::map<std::string, storage::FileInfo>;

// Returns the files of saved that newer does not have.
FilesByName list_replaced_files(const storage::Manifest& saved, const storage::Manifest& newer);

// Returns the files that are missing, unreadable or fail their CRC.
Task<Result<std::vector<storage::DamagedFile>>> find_damaged_files(ObjectStore& object_store,
                                                                   FilesByName files);

}  // namespace pagestore::recovery
