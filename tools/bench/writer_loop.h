#pragma once

#include <thread>

#include "tools/bench/append_driver.h"

namespace pagestore::bench {

// A second event loop of a generator, with its own client. The appends run there, so that the
// commit latency does not include the time that the first loop spends on reads.
class WriterLoop {
 public:
  // What belongs to the second loop. Tasks of run_task may use it.
  struct State {
    SystemRuntime& runtime;
    Client& client;
    std::deque<AppendDriver> drivers;
  };
  using TaskFactory = std::function<Task<Status>(State&)>;

  // The methods are called on the loop of caller_runtime, which must outlive the result.
  static Result<std::unique_ptr<WriterLoop>> start(SystemRuntime& caller_runtime,
                                                   std::vector<Address> seed_addresses);
  // Cancels the running tasks.
  ~WriterLoop();

  // Runs a task on the second loop. The result arrives after all that the task has posted.
  Future<Status> run_task(TaskFactory make_task);
  void set_busy_poll_duration(Duration duration);

 private:
  explicit WriterLoop(SystemRuntime& caller_runtime) : caller_runtime_(caller_runtime) {}

  Task<> run_and_reply(TaskFactory make_task, Promise<Status> promise);

  SystemRuntime& caller_runtime_;
  State* state_ = nullptr;  // Both are on the stack of thread_.
  TaskGroup* tasks_ = nullptr;
  std::mutex stop_mutex_;  // Keeps the second runtime alive until its stop() has returned.
  std::jthread thread_;
};

}  // namespace pagestore::bench
