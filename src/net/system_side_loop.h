#pragma once

#include "net/system_runtime.h"
#include "runtime/side_loop.h"

namespace pagestore {

// Starts a thread with its own SystemRuntime, which has the credentials of owner, reports its steps
// and polls like set_high_load_poll_duration. owner must outlive the result.
Result<std::unique_ptr<SideLoop>> create_side_loop(SystemRuntime& owner,
                                                   const std::string& thread_name,
                                                   Duration high_load_poll_duration);

}  // namespace pagestore
