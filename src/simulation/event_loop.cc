#include "simulation/event_loop.h"

#include <algorithm>
#include <map>

namespace pagestore {

namespace {

// Time must advance even if a task only yields.
constexpr Duration kMinTimerDelay = 1us;
constexpr Duration kMaxOffloadDuration = 500us;
constexpr Duration kMaxTimerDelay = 24h * 365 * 10;

}  // namespace

bool EventLoop::run_next_event(TimePoint deadline) {
  if (!ready_queues_.empty()) {
    EventQueue* queue = ready_queues_.front();
    ready_queues_.pop_front();
    queue->run_posted_callbacks();
    return true;
  }
  while (!timers_.empty() && timers_.top().time <= deadline) {
    const ScheduledTimer timer = timers_.top();
    timers_.pop();
    time_ = std::max(time_, timer.time);
    if (timer.id == TimerId::kNone ? timer.queue->fire_waiting_timer()
                                   : timer.queue->fire_or_queue_timer(timer.id)) {
      return true;
    }
  }
  time_ = std::max(time_, deadline);
  return false;
}

TimePoint EventQueue::get_time() const {
  if (callback_start_cost_) return busy_end_time_ + (cost_model_() - *callback_start_cost_);
  return std::max(loop_.time_, busy_end_time_);
}

Duration EventQueue::get_backlog_duration() const {
  return callback_start_cost_ ? get_time() - busy_start_time_ : 0s;
}

void EventQueue::run_without_cost(Callback& work) {
  StepBudget* const step_budget = std::exchange(current_step_budget, nullptr);
  const Duration start_cost = callback_start_cost_ ? cost_model_() : 0s;
  work();
  if (callback_start_cost_) *callback_start_cost_ += cost_model_() - start_cost;
  current_step_budget = step_budget;
}

void EventQueue::post(Callback callback) {
  posted_callbacks_.push_back(std::move(callback));
  mark_ready();
}

TimerId EventQueue::start_timer(Duration delay, Callback callback) {
  const TimerId id{++loop_.last_timer_id_};
  timer_callbacks_.emplace(id, std::move(callback));
  loop_.timers_.push({get_time() + std::clamp(delay, kMinTimerDelay, kMaxTimerDelay), id, this});
  return id;
}

void EventQueue::cancel_timer(TimerId id) {
  // The callback's destructor may cancel other timers, so it runs after the removal.
  const auto removed_node = timer_callbacks_.extract(id);
}

void EventQueue::offload(Callback work, Callback completion) {
  start_timer(loop_.get_random_source().draw_duration(0s, kMaxOffloadDuration),
              [this, work = std::move(work), completion = std::move(completion)]() mutable {
                run_without_cost(work);
                work = nullptr;
                completion();
              });
}

void EventQueue::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (is_paused) return;
  mark_ready();
  for (const TimerId id : std::exchange(deferred_timers_, {})) {
    loop_.timers_.push({loop_.time_, id, this});
  }
}

void EventQueue::clear() {
  while (!posted_callbacks_.empty() || !timer_callbacks_.empty()) {
    const std::deque<Callback> posted_callbacks = std::exchange(posted_callbacks_, {});
    std::map<TimerId, Callback> ordered_callbacks;  // Destroyed in a reproducible order.
    for (auto& [id, callback] : timer_callbacks_) ordered_callbacks[id] = std::move(callback);
    timer_callbacks_.clear();
  }
  deferred_timers_.clear();
}

void EventQueue::mark_ready() {
  if (!std::exchange(is_ready_, true)) loop_.ready_queues_.push_back(this);
}

void EventQueue::run_posted_callbacks() {
  while (!posted_callbacks_.empty() && !is_paused_) {
    Callback callback = std::move(posted_callbacks_.front());
    posted_callbacks_.pop_front();
    run_callback(std::move(callback));
  }
  is_ready_ = false;
}

bool EventQueue::fire_or_queue_timer(TimerId id) {
  if (waiting_timers_.empty()) {
    if (busy_end_time_ <= loop_.time_) return fire_timer(id);
    loop_.timers_.push({busy_end_time_, TimerId::kNone, this});
  }
  waiting_timers_.push_back(id);
  return false;
}

bool EventQueue::fire_waiting_timer() {
  bool has_fired = false;
  if (busy_end_time_ <= loop_.time_) {
    const TimerId id = waiting_timers_.front();
    waiting_timers_.pop_front();
    has_fired = fire_timer(id);
  }
  if (!waiting_timers_.empty()) loop_.timers_.push({get_time(), TimerId::kNone, this});
  return has_fired;
}

bool EventQueue::fire_timer(TimerId id) {
  const auto entry = timer_callbacks_.find(id);
  if (entry == timer_callbacks_.end()) return false;
  if (is_paused_) {
    deferred_timers_.push_back(id);
    return false;
  }
  Callback callback = std::move(entry->second);
  timer_callbacks_.erase(entry);
  loop_.add_to_trace(loop_.time_.time_since_epoch().count() ^ static_cast<uint64_t>(id) << 32);
  step_budget_.used_bytes = 0;
  ++counts_.wakeup_count;
  run_callback(std::move(callback));
  return true;
}

void EventQueue::run_callback(Callback callback) {
  ++loop_.event_count_;
  ++counts_.callback_count;
  loop_.running_queue_name_ = name_;
  if (cost_model_) {
    // A task that yields continues after kMinTimerDelay.
    if (loop_.time_ > busy_end_time_ + kMinTimerDelay) busy_start_time_ = loop_.time_;
    busy_end_time_ = get_time();
    callback_start_cost_ = cost_model_();
  }
  current_step_budget = &step_budget_;
  callback();
  current_step_budget = nullptr;
  if (callback_start_cost_) busy_end_time_ = get_time();
  callback_start_cost_.reset();
  loop_.running_queue_name_ = {};
}

}  // namespace pagestore
