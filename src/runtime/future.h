// The result of an operation that has already started.
#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <utility>

#include "runtime/scheduler.h"

namespace pagestore {

namespace future_internal {

template <typename T>
struct State {
  std::optional<T> value;
  std::coroutine_handle<> waiter;
};

}  // namespace future_internal

// Can be awaited once. Dropping a Future does not cancel its operation.
template <typename T>
class [[nodiscard]] Future {
 public:
  explicit Future(std::shared_ptr<future_internal::State<T>> state) : state_(std::move(state)) {}
  Future(Future&&) noexcept = default;
  Future& operator=(Future&&) noexcept = default;

  [[nodiscard]] bool is_ready() const { return state_->value.has_value(); }

  class Awaiter {
   public:
    explicit Awaiter(std::shared_ptr<future_internal::State<T>> state) : state_(std::move(state)) {}
    Awaiter(const Awaiter&) = delete;
    ~Awaiter() { state_->waiter = nullptr; }

    [[nodiscard]] bool await_ready() const { return state_->value.has_value(); }
    void await_suspend(std::coroutine_handle<> waiter) { state_->waiter = waiter; }
    T await_resume() { return std::move(*state_->value); }

   private:
    std::shared_ptr<future_internal::State<T>> state_;
  };

  Awaiter operator co_await() const { return Awaiter(state_); }

 private:
  std::shared_ptr<future_internal::State<T>> state_;
};

// The producing side of a Future. Copies refer to the same result. If no copy sets a value, the
// waiter stays suspended until it is cancelled.
template <typename T>
class Promise {
 public:
  explicit Promise(Scheduler& scheduler)
      : scheduler_(&scheduler), state_(std::make_shared<future_internal::State<T>>()) {}

  [[nodiscard]] Future<T> get_future() const { return Future<T>(state_); }
  [[nodiscard]] bool has_value() const { return state_->value.has_value(); }
  // Returns true if no Future and no other copy of this Promise exists.
  [[nodiscard]] bool is_abandoned() const { return state_.use_count() == 1; }

  // The first value is kept. The waiter resumes from the event loop, never inside this call.
  void set_value(T value) const {
    if (has_value()) return;
    state_->value.emplace(std::move(value));
    if (!state_->waiter) return;
    // A weak reference, so that a cancelled waiter's value is destroyed at the cancellation.
    scheduler_->post([weak_state = std::weak_ptr(state_)] {
      std::coroutine_handle<> waiter;
      if (const auto state = weak_state.lock()) waiter = std::exchange(state->waiter, nullptr);
      if (waiter) waiter.resume();
    });
  }

 private:
  Scheduler* scheduler_;
  std::shared_ptr<future_internal::State<T>> state_;
};

template <typename T>
Future<T> make_ready_future(T value) {
  auto state = std::make_shared<future_internal::State<T>>();
  state->value.emplace(std::move(value));
  return Future<T>(std::move(state));
}

}  // namespace pagestore
