#pragma once

#include "runtime/synchronization.h"

namespace pagestore {

// As yield_to_io, for work that a request waits for. yield_to_io uses a timer, and on a busy loop
// the due timers run in order within a small share, so it waits behind all background tasks.
inline Task<> yield_in_foreground(Scheduler& scheduler) {
  const Promise<bool> promise(scheduler);
  scheduler.post_after_poll([promise] { promise.set_value(true); });
  co_await promise.get_future();
}

}  // namespace pagestore
