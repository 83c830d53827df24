// What the C and C++ interfaces have in common.
#pragma once

#include <chrono>

namespace pagestore {

// A longer one would overflow a deadline.
constexpr std::chrono::milliseconds kMaxRetryTimeout = std::chrono::hours(24 * 365);

// spdlog's initial logger, which has no name, would write into the program's standard output.
// Only the first call has an effect.
void redirect_initial_logger();

}  // namespace pagestore
