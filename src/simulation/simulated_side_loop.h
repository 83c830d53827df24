#pragma once

#include "runtime/side_loop.h"
#include "simulation/event_loop.h"

namespace pagestore {

// Returns a loop on side_events. A callback takes up to 50 microseconds to the other loop.
[[nodiscard]] std::unique_ptr<SideLoop> create_simulated_side_loop(Scheduler& owner,
                                                                   EventQueue& side_events);

}  // namespace pagestore
