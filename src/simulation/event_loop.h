// Virtual time, and the event queues of all simulated processes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <optional>
#include <queue>
#include <string>
#include <vector>

#include "base/step_budget.h"
#include "runtime/scheduler.h"
#include "simulation/random_source.h"

namespace pagestore {

class EventQueue;

// Returns the CPU time of all work so far, in any queue. Its increase during a callback is the
// duration of that callback.
using CostModel = std::function<Duration()>;

// Runs the callbacks of its EventQueues in an order that depends only on the seed.
class EventLoop {
 public:
  explicit EventLoop(uint64_t seed) : random_(seed) {}

  [[nodiscard]] TimePoint get_time() const { return time_; }
  [[nodiscard]] RandomSource& get_random_source() { return random_; }

  // Runs the posted callbacks if there are any, otherwise the next timer. If no timer is due by
  // deadline, advances the time to deadline and returns false.
  bool run_next_event(TimePoint deadline);

  // Returns the name of the queue whose callback is running; empty outside of callbacks.
  [[nodiscard]] std::string_view get_running_queue_name() const { return running_queue_name_; }

  void add_to_trace(uint64_t value) { trace_hash_ = RandomSource::mix_bits(trace_hash_ + value); }
  [[nodiscard]] uint64_t get_trace_hash() const { return trace_hash_; }
  [[nodiscard]] uint64_t get_event_count() const { return event_count_; }

 private:
  friend class EventQueue;

  struct ScheduledTimer {
    TimePoint time;
    TimerId id;
    EventQueue* queue;

    bool operator>(const ScheduledTimer& other) const {
      return time != other.time ? time > other.time : id > other.id;
    }
  };

  RandomSource random_;
  std::string_view running_queue_name_;
  TimePoint time_{1h};
  uint64_t last_timer_id_ = 0;
  uint64_t trace_hash_ = 1;
  uint64_t event_count_ = 0;
  std::priority_queue<ScheduledTimer, std::vector<ScheduledTimer>, std::greater<>> timers_;
  std::deque<EventQueue*> ready_queues_;
};

// The work of one event loop so far.
struct LoopCounts {
  uint64_t wakeup_count = 0;  // Timers, arrivals of frames and completions that it has handled.
  uint64_t callback_count = 0;
  uint64_t send_count = 0;  // Writes to a socket, each of any number of frames.
  uint64_t sent_bytes = 0;
};

// The posted callbacks and timers of one event loop. Must exist for as long as its loop runs.
class EventQueue {
 public:
  EventQueue(EventLoop& loop, std::string name) : loop_(loop), name_(std::move(name)) {}
  EventQueue(const EventQueue&) = delete;

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] LoopCounts& get_counts() { return counts_; }

  // From now on, callbacks take time, and the timers that become due meanwhile wait in order.
  void set_cost_model(CostModel cost_model) { cost_model_ = std::move(cost_model); }
  // A step is a timer's callback with the callbacks that it posts.
  void set_max_step_bytes(size_t byte_count) { step_budget_ = {name_, byte_count}; }
  // Runs work as if on another core.
  void run_without_cost(Callback& work);
  // Is ahead of the loop's time by the work that this queue has done in advance.
  [[nodiscard]] TimePoint get_time() const;
  [[nodiscard]] Duration get_backlog_duration() const;

  void post(Callback callback);
  TimerId start_timer(Duration delay, Callback callback);
  void cancel_timer(TimerId id);
  // As in Scheduler. Both run in one callback, after a random delay.
  void offload(Callback work, Callback completion);

  // While paused, callbacks accumulate. They run in their original order on resumption.
  void set_paused(bool is_paused);
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // Destroys all callbacks, including those that their destructors add.
  void clear();

 private:
  friend class EventLoop;

  void mark_ready();
  void run_callback(Callback callback);
  void run_posted_callbacks();
  // Returns false if the timer was cancelled or has been deferred by a pause.
  bool fire_timer(TimerId id);
  // These also return false while the queue is busy.
  bool fire_or_queue_timer(TimerId id);
  bool fire_waiting_timer();

  EventLoop& loop_;
  const std::string name_;
  std::deque<Callback> posted_callbacks_;
  absl::flat_hash_map<TimerId, Callback> timer_callbacks_;
  std::vector<TimerId> deferred_timers_;
  LoopCounts counts_;
  StepBudget step_budget_;
  CostModel cost_model_;
  std::optional<Duration> callback_start_cost_;  // Set during a callback with a cost.
  TimePoint busy_start_time_;
  TimePoint busy_end_time_;
  std::deque<TimerId> waiting_timers_;  // While not empty, a timer with the ID kNone is pending.
  bool is_ready_ = false;
  bool is_paused_ = false;
};

}  // namespace pagestore
