#include "tools/bench/writer_loop.h"

#include <future>

namespace pagestore::bench {

Result<std::unique_ptr<WriterLoop>> WriterLoop::start(SystemRuntime& caller_runtime,
                                                      std::vector<Address> seed_addresses) {
  std::unique_ptr<WriterLoop> loop(new WriterLoop(caller_runtime));
  std::promise<Status> started;
  std::future<Status> status = started.get_future();
  loop->thread_ = std::jthread([&self = *loop, started = std::move(started),
                                credentials = caller_runtime.get_credentials(),
                                options = ClientOptions{std::move(seed_addresses)}]() mutable {
    const Result<std::unique_ptr<SystemRuntime>> runtime = SystemRuntime::create(credentials);
    if (!runtime) return started.set_value(Failure(runtime.error()));
    (*runtime)->enable_step_monitor();
    const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(**runtime);
    Client client(**runtime, *endpoint, options);
    State state{**runtime, client};
    TaskGroup tasks;
    self.state_ = &state;
    self.tasks_ = &tasks;
    started.set_value({});
    (*runtime)->run();
    const std::lock_guard lock(self.stop_mutex_);
  });
  RETURN_IF_ERROR(status.get());
  return loop;
}

WriterLoop::~WriterLoop() {
  const std::lock_guard lock(stop_mutex_);
  if (state_ != nullptr) state_->runtime.stop();
}

Future<Status> WriterLoop::run_task(TaskFactory make_task) {
  const Promise<Status> promise(caller_runtime_);
  state_->runtime.post_from_any_thread([this, make_task = std::move(make_task), promise] {
    tasks_->spawn(run_and_reply(make_task, promise));
  });
  return promise.get_future();
}

void WriterLoop::set_busy_poll_duration(Duration duration) {
  SystemRuntime& runtime = state_->runtime;
  runtime.post_from_any_thread([&runtime, duration] { runtime.set_busy_poll_duration(duration); });
}

Task<> WriterLoop::run_and_reply(TaskFactory make_task, Promise<Status> promise) {
  const Status status = co_await make_task(*state_);
  caller_runtime_.post_from_any_thread([promise, status] { promise.set_value(status); });
}

}  // namespace pagestore::bench
