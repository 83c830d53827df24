#pragma once

#include "base/json.h"
#include "client/cluster_scrub.h"

namespace pagestore {

constexpr uint64_t kMaxScrubRateMib = 1'000'000;

// Returns {"workers", "findings", "unrepaired_count"}.
[[nodiscard]] Json describe_scrub(const std::vector<WorkerScrubResult>& results);

}  // namespace pagestore
