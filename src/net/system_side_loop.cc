#include "net/system_side_loop.h"

#include <future>
#include <thread>

#include "net/tcp_connection.h"

namespace pagestore {
namespace {

class SystemSideLoop final : public SideLoop {
 public:
  explicit SystemSideLoop(SystemRuntime& owner) : SideLoop(owner), owner_runtime_(owner) {}
  ~SystemSideLoop() override { stop(); }

  Status start(const std::string& thread_name) {
    std::promise<Status> outcome;
    std::future<Status> status = outcome.get_future();
    thread_ = std::thread([=, this, outcome = std::move(outcome)]() mutable {
      pthread_setname_np(pthread_self(), thread_name.c_str());
      auto runtime = SystemRuntime::create(owner_runtime_.get_credentials());
      if (!runtime) return outcome.set_value(Failure(runtime.error()));
      runtime_ = std::move(*runtime);
      runtime_->enable_step_monitor();
      outcome.set_value({});
      runtime_->run();
    });
    return status.get();
  }

  Scheduler& get_side_scheduler() override { return get_side_runtime(); }

  void move_connection(std::shared_ptr<Connection> connection,
                       ConnectionHandler on_moved) override {
    auto& source = dynamic_cast<TcpConnection&>(*connection);
    // The callback keeps the handle, whose destruction would close the socket.
    source.detach([this, is_alive = std::weak_ptr(is_alive_), handle = std::move(connection),
                   on_moved = std::move(on_moved)](auto detached) mutable {
      if (is_alive.expired()) return;
      post_to_side(
          [this, detached = std::move(detached), on_moved = std::move(on_moved)]() mutable {
            on_moved(dynamic_cast<TcpNetwork&>(get_side_runtime().get_network()).attach(*detached));
          });
    });
  }

 private:
  SystemRuntime& get_side_runtime() { return runtime_ != nullptr ? *runtime_ : owner_runtime_; }

  void send_to_side(Callback callback) override {
    if (runtime_ == nullptr) return callback();
    runtime_->post_from_any_thread(std::move(callback));
  }

  void send_to_owner(Callback callback) override {
    if (runtime_ == nullptr) return owner_runtime_.post(std::move(callback));
    owner_runtime_.post_from_any_thread(std::move(callback));
  }

  void stop_side() override {
    if (runtime_ != nullptr) runtime_->stop();
    if (thread_.joinable()) thread_.join();
  }

  SystemRuntime& owner_runtime_;
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  std::unique_ptr<SystemRuntime> runtime_;  // Null without a thread.
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<SideLoop>> create_side_loop(SystemRuntime& owner,
                                                   const std::string& thread_name) {
  auto loop = std::make_unique<SystemSideLoop>(owner);
  RETURN_IF_ERROR(loop->start(thread_name));
  return loop;
}

std::unique_ptr<SideLoop> create_inline_side_loop(SystemRuntime& owner) {
  return std::make_unique<SystemSideLoop>(owner);
}

}  // namespace pagestore
