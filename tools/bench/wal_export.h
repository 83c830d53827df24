#pragma once

#include <filesystem>

#include "tools/bench/workload.h"

namespace pagestore::bench {

struct WalExport {
  Lsn start_lsn;
  Lsn preload_end_lsn;
  Lsn end_lsn;
  // These two cover the log after the preload.
  uint64_t record_count = 0;
  double elapsed_seconds = 0;
};

// Writes the log of the workload's first database as segment files, as fast as possible.
// directory must be empty or missing.
Result<WalExport> export_wal(const Workload& workload, const std::filesystem::path& directory);

}  // namespace pagestore::bench
