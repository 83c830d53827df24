#pragma once

#include "runtime/scheduler.h"

namespace pagestore {

// Returns the time on which read leases expire: that of scheduler, plus the time for which the
// machine has been suspended. The other servers' clocks advance during a suspension.
[[nodiscard]] TimePoint get_lease_time(Scheduler& scheduler);

}  // namespace pagestore
