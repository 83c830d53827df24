// Coroutines.
//
// Cancellation is destruction: destroying a Task or a TaskGroup destroys the suspended frames, and
// every awaitable of this directory tolerates that. Therefore
//   - declare a TaskGroup as the last member of the object that its tasks use;
//   - never destroy a TaskGroup from one of its own tasks: move the owner into Scheduler::post;
//   - pass by value whatever a task uses after its caller may have returned;
//   - never make a capturing lambda a coroutine.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace pagestore {

namespace task_internal {

template <typename T>
struct ResultSlot {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }
};

template <>
struct ResultSlot<void> {
  void return_void() {}
  void take_value() {}
};

}  // namespace task_internal

// A coroutine that starts when it is awaited or spawned.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_internal::ResultSlot<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    std::coroutine_handle<> continuation;

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  [[nodiscard]] bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Owns concurrently running tasks.
class TaskGroup {
 public:
  TaskGroup() = default;
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup() { cancel_all(); }

  // Runs task up to its first suspension before returning.
  void spawn(Task<> task);
  void cancel_all();
  [[nodiscard]] size_t get_task_count() const { return task_count_; }

 private:
  struct Root;
  struct RootPromise;
  static Root run_root(TaskGroup& group, Task<> task);

  RootPromise* first_root_ = nullptr;
  size_t task_count_ = 0;
};

}  // namespace pagestore
