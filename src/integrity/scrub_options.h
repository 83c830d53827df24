#pragma once

#include "runtime/scheduler.h"

namespace pagestore {

// The settings of one worker.
struct ScrubOptions {
  uint32_t mib_per_second = 8;
  // From the end of a pass over every database to the start of the next. The first one starts after
  // 1/24 to 1/12 of this, so that a server that restarts daily is scrubbed too.
  Duration interval = 24h;
};

}  // namespace pagestore
