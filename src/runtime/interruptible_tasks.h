// Tasks that a third party can cancel while their callers continue.
#pragma once

#include <boost/intrusive/list.hpp>
#include <span>

#include "runtime/task.h"

namespace pagestore {

// Lists the running tasks, oldest first, each with a Context for the decision to interrupt it.
// Running a task through it allocates nothing.
template <typename Context>
class InterruptibleTasks {
 public:
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Entry : Hook {
    Context context;
    std::coroutine_handle<> caller;  // Null after an interruption.
  };
  using List = boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>>;

  // Runs the task, and returns nothing if it has been interrupted.
  template <typename T>
  class [[nodiscard]] Awaiter {
   public:
    Awaiter(InterruptibleTasks& owner, Context context, Task<T> task)
        : owner_(owner), entry_{{}, context}, task_(std::move(task)) {}
    Awaiter(const Awaiter&) = delete;

    [[nodiscard]] bool await_ready() const { return false; }
    std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
      entry_.caller = caller;
      owner_.entries_.push_back(entry_);
      return task_.await_suspend(caller);
    }
    std::optional<T> await_resume() {
      entry_.unlink();
      Task<T> task = std::move(task_);
      if (!entry_.caller) return std::nullopt;
      return task.await_resume();
    }

   private:
    InterruptibleTasks& owner_;
    Entry entry_;
    Task<T> task_;
  };

  [[nodiscard]] List& get_entries() { return entries_; }

  // Destroys the tasks and resumes their callers before it returns, so call it from a timer.
  static void interrupt_tasks(std::span<Entry* const> entries) {
    List pending;  // A resumed caller can destroy other entries.
    for (Entry* const entry : entries) {
      entry->unlink();
      pending.push_back(*entry);
    }
    while (!pending.empty()) std::exchange(pending.front().caller, nullptr).resume();
  }

 private:
  List entries_;
};

}  // namespace pagestore
