#pragma once

#include "net/system_runtime.h"
#include "runtime/side_loop.h"

namespace pagestore {

// Starts a thread with its own SystemRuntime, which has the credentials of owner and reports its
// steps. It neither polls nor reserves a CPU. owner must outlive the result.
Result<std::unique_ptr<SideLoop>> create_side_loop(SystemRuntime& owner,
                                                   const std::string& thread_name);

// Returns a side loop whose work runs on the thread of owner. Timers on it outlast SideLoop::stop.
[[nodiscard]] std::unique_ptr<SideLoop> create_inline_side_loop(SystemRuntime& owner);

}  // namespace pagestore
