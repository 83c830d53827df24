// The file in which a log worker keeps the last position of etcd's history that it has seen.
#pragma once

#include "metadata/history.h"
#include "runtime/disk.h"

namespace pagestore {

// Returns nothing if the file does not exist.
Task<Result<std::optional<HistoryPosition>>> load_position_file(Disk& disk, std::string directory);
Task<Status> store_position_file(Disk& disk, std::string directory, HistoryPosition position);

}  // namespace pagestore
