#pragma once

#include "net/io_ring.h"
#include "net/job_runner.h"
#include "runtime/disk.h"

namespace pagestore {

// Small transfers and syncs use ring, and everything else the I/O pool. If ring is null, the pool
// does all of it. runner and ring outlive the disk's operations.
[[nodiscard]] std::unique_ptr<Disk> create_system_disk(JobRunner& runner, IoRing* ring);

}  // namespace pagestore
