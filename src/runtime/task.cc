#include "runtime/task.h"

namespace pagestore {

struct TaskGroup::Root {
  using promise_type = RootPromise;
};

// A node of the group's intrusive list. The frame frees itself on completion.
struct TaskGroup::RootPromise {
  TaskGroup& group;
  RootPromise* previous = nullptr;
  RootPromise* next;

  RootPromise(TaskGroup& owner, Task<>& /*task*/) : group(owner), next(owner.first_root_) {
    if (next != nullptr) next->previous = this;
    group.first_root_ = this;
    ++group.task_count_;
  }
  ~RootPromise() {
    (previous != nullptr ? previous->next : group.first_root_) = next;
    if (next != nullptr) next->previous = previous;
    --group.task_count_;
  }

  Root get_return_object() { return {}; }
  std::suspend_never initial_suspend() noexcept { return {}; }
  std::suspend_never final_suspend() noexcept { return {}; }
  void return_void() {}
  void unhandled_exception() { std::terminate(); }
};

TaskGroup::Root TaskGroup::run_root(TaskGroup& /*group*/, Task<> task) { co_await task; }

void TaskGroup::spawn(Task<> task) { run_root(*this, std::move(task)); }

void TaskGroup::cancel_all() {
  while (first_root_ != nullptr) {
    std::coroutine_handle<RootPromise>::from_promise(*first_root_).destroy();
  }
}

}  // namespace pagestore
