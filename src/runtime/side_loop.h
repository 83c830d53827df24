#pragma once

#include <map>
#include <memory>
#include <vector>

#include "runtime/network.h"
#include "runtime/synchronization.h"

namespace pagestore {

// A second event loop, which takes work off a worker's loop, the owner. The two share no state and
// never block each other; they post callbacks. A callback is destroyed on either thread, so it may
// own only what any thread may destroy: no Promise, Timer or RpcChannel.
class SideLoop {
 public:
  using ConnectionHandler = absl::AnyInvocable<void(std::shared_ptr<Connection>)>;

  explicit SideLoop(Scheduler& owner) : owner_(owner) {}
  SideLoop(const SideLoop&) = delete;
  virtual ~SideLoop() = default;

  [[nodiscard]] virtual Scheduler& get_side_scheduler() = 0;

  // Call these on the owner.

  // Callbacks run in order. Those that one callback of the owner posts run together, without any
  // other work of the side loop between them, and cost one wake-up.
  void post_to_side(Callback callback);
  // Takes an accepted connection from its handlers at once, also inside one of them. on_moved gets
  // it on the side loop, with its unread and unsent frames, after the callbacks posted so far.
  virtual void move_connection(std::shared_ptr<Connection> connection,
                               ConnectionHandler on_moved) = 0;
  // No posted callback runs afterwards, on either loop. The caller may then destroy the objects of
  // the side loop, and has to do so before it destroys this one.
  void stop();

  // Call these on the side loop.

  // Callbacks run in order.
  void post_to_owner(Callback callback);
  // Runs the task that start_task returns on the owner. Cancelling the result cancels that task.
  template <typename T>
  Task<T> call_owner(absl::AnyInvocable<Task<T>()> start_task) {
    const auto result = std::make_shared<std::optional<T>>();
    absl::AnyInvocable<Task<>()> start_work = [start_task = std::move(start_task),
                                               result]() mutable {
      return store_result(start_task(), result);
    };
    co_await run_on_owner(std::move(start_work));
    co_return std::move(**result);
  }

 protected:
  // Both deliver in order. The first is called on the owner, the second on the side loop.
  virtual void send_to_side(Callback callback) = 0;
  virtual void send_to_owner(Callback callback) = 0;
  // Returns when the side loop runs no callback and will run no further one.
  virtual void stop_side() = 0;

 private:
  template <typename T>
  static Task<> store_result(Task<T> task, std::shared_ptr<std::optional<T>> result) {
    result->emplace(co_await task);
  }

  Task<> run_on_owner(absl::AnyInvocable<Task<>()> start_work);
  Task<> serve_call(uint64_t call_id, absl::AnyInvocable<Task<>()> start_work);

  Scheduler& owner_;
  // Written by the owner only after stop_side. Callbacks that can outlive this object share it.
  const std::shared_ptr<bool> is_stopped_ = std::make_shared<bool>(false);

  // Of the side loop.
  uint64_t last_call_id_ = 0;
  std::map<uint64_t, Promise<bool>> pending_calls_;

  // Of the owner.
  std::vector<Callback> unsent_callbacks_;
  std::map<uint64_t, TaskGroup> served_calls_;
};

}  // namespace pagestore
