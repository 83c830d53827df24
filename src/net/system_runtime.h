#pragma once

#include <memory>

#include "runtime/runtime.h"
#include "runtime/synchronization.h"
#include "security/credentials.h"

namespace pagestore {

// A Runtime on the operating system's sockets, files and clock. One per thread. Objects that use it
// must be destroyed before it. Its destructor waits for running disk operations and offloaded work.
class SystemRuntime : public Runtime {
 public:
  // With credentials every connection uses TLS and a token. Without, connections are plaintext and
  // limited to loopback.
  static Result<std::unique_ptr<SystemRuntime>> create(CredentialsPtr credentials = nullptr);

  [[nodiscard]] virtual const CredentialsPtr& get_credentials() const = 0;

  // Runs the loop on the calling thread until stop(). May be called again afterwards.
  virtual void run() = 0;
  // Thread-safe.
  virtual void stop() = 0;
  // Thread-safe.
  virtual void post_from_any_thread(Callback callback) = 0;
  // Sets how long the loop polls without sleeping after its last event, if events are frequent. A
  // positive duration also makes timers exact to a few microseconds, instead of late by the wakeup
  // latency of the CPU.
  virtual void set_busy_poll_duration(Duration duration) = 0;
  // The same, but only while the loop's load is high; see PollPolicy.
  virtual void set_high_load_poll_duration(Duration duration) = 0;
  // Reports the loop's steps from now on; see StepMonitor.
  virtual void enable_step_monitor() = 0;
  // For a socket that a library owns. Returns false if timeout passes first.
  virtual Future<bool> wait_until_readable(int descriptor, Duration timeout) = 0;
  // Calls on_readable after each poll that finds descriptor readable or failed, until the result is
  // destroyed. That must precede the close of descriptor, and may happen in on_readable.
  [[nodiscard]] virtual std::shared_ptr<void> watch_descriptor(int descriptor,
                                                               Callback on_readable) = 0;

  // Runs the loop until task has returned.
  template <typename T>
  T run_task(Task<T> task) {
    std::optional<T> result;
    TaskGroup group;
    group.spawn(store_result_and_stop(std::move(task), result));
    while (!result) run();
    return std::move(*result);
  }

 private:
  template <typename T>
  Task<> store_result_and_stop(Task<T> task, std::optional<T>& result) {
    co_await yield_to_io(*this);
    result.emplace(co_await task);
    stop();
  }
};

}  // namespace pagestore
