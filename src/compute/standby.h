// A compute that waits until the log lets it replace the writer.
#pragma once

#include "compute/compute.h"

namespace pagestore::compute {

struct Takeover {
  std::unique_ptr<Writer> writer;
  WalPosition position;  // Of the log before that writer.
};

// on_watch is called after each answer of the log's leader. Outlasts
// every outage, and can be cancelled.
Task<Result<Takeover>> wait_for_takeover(const ComputeContext& context,
                                         std::function<void()> on_watch);

}  // namespace pagestore::compute
