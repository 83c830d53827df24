// The monotonic clock, which all processes of a machine share.
#pragma once

#include <condition_variable>

#include "runtime/synchronization.h"

namespace pagestore::bench {

[[nodiscard]] inline TimePoint get_current_time() { return std::chrono::steady_clock::now(); }

[[nodiscard]] inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

[[nodiscard]] inline Duration to_duration(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

// Rounds up; 0 for a negative duration.
[[nodiscard]] inline uint64_t to_microseconds(Duration duration) {
  return std::max<int64_t>(0, std::chrono::ceil<std::chrono::microseconds>(duration).count());
}

// Returns early if stop_token is set.
inline void sleep_until(const std::stop_token& stop_token, TimePoint time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop_token, time, [] { return false; });
}

// Returns at once if time has passed.
inline Task<> sleep_until_time(Scheduler& scheduler, TimePoint time) {
  for (TimePoint now = get_current_time(); now < time; now = get_current_time()) {
    co_await sleep_for(scheduler, time - now);
  }
}

}  // namespace pagestore::bench
