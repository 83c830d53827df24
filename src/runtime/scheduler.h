#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <cstdint>

namespace pagestore {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using Callback = absl::AnyInvocable<void()>;
using namespace std::chrono_literals;

constexpr TimePoint kNoDeadline = TimePoint::max();

enum class TimerId : uint64_t { kNone = 0 };

// One single-threaded event loop with its clock and random source. Everything that is built on a
// scheduler is used on that loop's thread only.
class Scheduler {
 public:
  virtual ~Scheduler() = default;

  // Returns monotonic time.
  [[nodiscard]] virtual TimePoint get_time() = 0;
  // Returns wall-clock time. No promise of the system depends on it.
  [[nodiscard]] virtual uint64_t get_unix_time_ms() = 0;
  [[nodiscard]] virtual uint64_t get_random() = 0;

  // Runs callback after the current one, in posting order, before the loop polls for I/O.
  virtual void post(Callback callback) = 0;
  // Runs callback after delay, and never before the loop has polled for I/O once.
  virtual TimerId start_timer(Duration delay, Callback callback) = 0;
  // Runs callback after the next poll for I/O, however many timers are due. For foreground work
  // that yields.
  virtual void post_after_poll(Callback callback) { start_timer(0s, std::move(callback)); }
  // Returns the time since the loop last had neither pending I/O nor such a callback.
  [[nodiscard]] virtual Duration get_backlog_duration() { return 0s; }
  // Has no effect if the timer has fired or id is kNone.
  virtual void cancel_timer(TimerId id) = 0;
  // Runs work on a thread pool, then completion on this loop. work owns everything that it uses,
  // because the caller can be cancelled meanwhile. The simulator runs both on the loop.
  virtual void offload(Callback work, Callback completion) = 0;
  // The same on a thread of normal priority, for short work that a request waits for.
  virtual void offload_urgently(Callback work, Callback completion) {
    offload(std::move(work), std::move(completion));
  }
  // Starts work on a thread of normal priority, or discards it, as the simulator does. For work
  // that the caller does itself if it has not started when its result is needed. work owns
  // everything that it uses.
  virtual void run_in_parallel(Callback /*work*/) {}
};

}  // namespace pagestore
