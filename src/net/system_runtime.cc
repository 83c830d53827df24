#include "net/system_runtime.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <condition_variable>
#include <deque>

#include "base/log.h"
#include "net/callback_inbox.h"
#include "net/poller.h"
#include "net/step_monitor.h"
#include "net/system_disk.h"
#include "net/tcp_network.h"
#include "net/timer_queue.h"

namespace pagestore {

namespace {

// Pending I/O is handled before due timers, but delays them by about this much at most, or by twice
// the duration of the previous batch of timers and deferred callbacks, which so cannot starve I/O.
constexpr Duration kMaxIoDurationBeforeTimers = 200us;
// Further due timers wait for the next poll, so that background steps do not add up before a read.
// After more I/O and deferred callbacks, timers get a fraction of the time of those.
constexpr Duration kMinTimerBatchDuration = 50us;
constexpr int kTimerShareDivisor = 3;
constexpr int kMaxRoundsBetweenPolls = 4;
constexpr Duration kWakeupLatency = 60us;
constexpr Duration kMaxTimerDelay = 24h * 365 * 10;

// Container runtimes commonly forbid io_uring.
std::unique_ptr<IoRing> create_ring_if_permitted() {
  Result<std::unique_ptr<IoRing>> ring = IoRing::create();
  if (ring) return std::move(*ring);
  log_debug("io_uring_unavailable", {{"error", ring.error()}});
  return nullptr;
}

// Some values are secrets, such as LogDelegation::proof_key, and others are public IDs, so no value
// may be predictable from the others.
class SecureRandomGenerator {
 public:
  uint64_t generate_value() {
    if (unused_count_ == 0) {
      CHECK(::getentropy(values_.data(), sizeof(values_)) == 0, "errno={}", errno);
      unused_count_ = values_.size();
    }
    return values_[--unused_count_];
  }

 private:
  std::array<uint64_t, 32> values_{};  // getentropy returns at most 256 bytes.
  size_t unused_count_ = 0;
};

class DescriptorWatch : public std::enable_shared_from_this<DescriptorWatch> {
 public:
  DescriptorWatch(boost::asio::io_context& context, int descriptor, Callback on_readable)
      : readiness_(context, descriptor), on_readable_(std::move(on_readable)) {}
  ~DescriptorWatch() { readiness_.release(); }

  void start_wait() {
    readiness_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                          [reference = weak_from_this()](const boost::system::error_code& error) {
                            const std::shared_ptr<DescriptorWatch> watch = reference.lock();
                            if (error || !watch) return;
                            watch->on_readable_();
                            watch->start_wait();
                          });
  }

 private:
  boost::asio::posix::stream_descriptor readiness_;
  Callback on_readable_;
};

// Wakes a sleeping loop from any thread, without a lock. boost::asio::post wakes it while holding a
// mutex that the loop then needs, so the loop would wait for the thread that it has just preempted.
class WakeupEvent {
 public:
  explicit WakeupEvent(boost::asio::io_context& context) : event_(context, create_descriptor()) {
    start_read();
  }

  void notify_loop() {
    if (!is_pending_.exchange(true)) ::eventfd_write(event_.native_handle(), 1);
  }

 private:
  // Reports a failure as the constructors of Boost.Asio do.
  static int create_descriptor() {
    const int descriptor = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    if (descriptor >= 0) return descriptor;
    throw boost::system::system_error(errno, boost::system::system_category(), "eventfd");
  }

  void start_read() {
    event_.async_read_some(boost::asio::buffer(&counter_, sizeof(counter_)),
                           [this](const boost::system::error_code& error, size_t /*byte_count*/) {
                             if (error) return;
                             is_pending_ = false;
                             start_read();
                           });
  }

  boost::asio::posix::stream_descriptor event_;
  eventfd_t counter_ = 0;
  std::atomic<bool> is_pending_ = false;
};

class EventLoopRuntime final : public SystemRuntime, private JobRunner {
 public:
  explicit EventLoopRuntime(CredentialsPtr credentials) : credentials_(std::move(credentials)) {
    if (ring_ == nullptr) return;
    ring_readiness_.assign(::fcntl(ring_->get_descriptor(), F_DUPFD_CLOEXEC, 0));
    watch_ring();
  }

  ~EventLoopRuntime() override {
    {
      const std::lock_guard lock(link_->mutex);
      link_->runtime = nullptr;
    }
    std::unique_lock lock(job_mutex_);
    job_finished_.wait(lock, [this] { return running_job_count_ == 0; });
    lock.unlock();
    // The destructors of callbacks may use every part of the runtime.
    std::exchange(job_completions_, {});
    inbox_.take_callbacks([](Callback /*callback*/) {});
    while (!posted_callbacks_.empty() || !deferred_callbacks_.empty() || !timers_.is_empty()) {
      std::exchange(posted_callbacks_, {});
      std::exchange(deferred_callbacks_, {});
      while (!timers_.is_empty()) timers_.take_first();
    }
    context_.shutdown();
  }

  [[nodiscard]] const CredentialsPtr& get_credentials() const override { return credentials_; }

  void run() override {
    std::call_once(thread_role_flag_, [this] {
      set_thread_role(ThreadRole::kEventLoop);
      const cpu_set_t* shared_cpus = find_shared_cpus();
      if (ring_ != nullptr && shared_cpus != nullptr) ring_->set_worker_cpus(*shared_cpus);
    });
    step_start_time_ = get_time();
    run_ready_work();
    while (!is_stop_requested_) run_iteration();
    is_stop_requested_ = false;
    poller_.release_cpu();
  }

  void stop() override {
    is_stop_requested_ = true;
    wakeup_event_.notify_loop();
  }

  void post_from_any_thread(Callback callback) override {
    inbox_.add_callback(std::move(callback));
    if (is_sleeping_) wakeup_event_.notify_loop();
  }

  void set_busy_poll_duration(Duration duration) override {
    poller_.set_poll_duration(duration, PollCondition::kFrequentEvents);
  }
  void set_high_load_poll_duration(Duration duration) override {
    poller_.set_poll_duration(duration, PollCondition::kHighLoad);
  }

  void enable_step_monitor() override { step_monitor_.emplace(); }

  Future<bool> wait_until_readable(int descriptor, Duration timeout) override {
    const int duplicate = ::fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
    if (duplicate < 0) return make_ready_future(true);  // The caller's read reports the error.
    const Promise<bool> promise(*this);
    auto watched = std::make_shared<boost::asio::posix::stream_descriptor>(context_, duplicate);
    const TimerId timer_id = start_timer(timeout, [watched] { watched->cancel(); });
    watched->async_wait(boost::asio::posix::descriptor_base::wait_read,
                        [this, watched, promise, timer_id](const boost::system::error_code& error) {
                          cancel_timer(timer_id);
                          promise.set_value(!error);
                        });
    return promise.get_future();
  }

  std::shared_ptr<void> watch_descriptor(int descriptor, Callback on_readable) override {
    const auto watch =
        std::make_shared<DescriptorWatch>(context_, descriptor, std::move(on_readable));
    watch->start_wait();
    return watch;
  }

  TimePoint get_time() override { return std::chrono::steady_clock::now(); }
  uint64_t get_unix_time_ms() override {
    return std::chrono::system_clock::now().time_since_epoch() / 1ms;
  }
  uint64_t get_random() override { return random_generator_.generate_value(); }
  Network& get_network() override { return network_; }
  Disk& get_disk() override { return *disk_; }

  void post(Callback callback) override { posted_callbacks_.push_back(std::move(callback)); }

  void post_after_poll(Callback callback) override {
    deferred_callbacks_.push_back(std::move(callback));
  }

  Duration get_backlog_duration() override {
    return backlog_start_time_ ? get_time() - *backlog_start_time_ : 0s;
  }

  TimerId start_timer(Duration delay, Callback callback) override {
    return timers_.add(get_time() + std::clamp<Duration>(delay, 0s, kMaxTimerDelay),
                       std::move(callback));
  }

  void cancel_timer(TimerId id) override { timers_.remove(id); }

  void offload(Callback work, Callback completion) override {
    run_job(ThreadPool::get_background_pool(), std::move(work), std::move(completion));
  }

  void offload_urgently(Callback work, Callback completion) override {
    run_job(ThreadPool::get_foreground_pool(), std::move(work), std::move(completion));
  }

  void run_in_parallel(Callback work) override {
    ThreadPool::get_foreground_pool().submit(std::move(work));
  }

 private:
  // Allows destroying the pending handlers while the other members still exist.
  struct IoContext : boost::asio::io_context {
    IoContext() : io_context(1) {}
    using io_context::shutdown;
  };

  // Lets other threads find the runtime for as long as it exists.
  struct Link {
    explicit Link(EventLoopRuntime* owner) : runtime(owner) {}

    std::mutex mutex;
    EventLoopRuntime* runtime;
  };

  Scheduler& get_scheduler() override { return *this; }

  void record_wakeup() override {
    if (!is_sleeping_.load(std::memory_order_relaxed)) return;
    is_sleeping_ = false;
    step_start_time_ = get_time();
  }

  // completion stays on this thread, so that it is also destroyed here.
  uint64_t register_completion(Callback completion) {
    job_completions_.emplace(++last_job_id_, std::move(completion));
    return last_job_id_;
  }

  void post_completion(uint64_t job_id) {
    post_from_any_thread([this, job_id] { job_completions_.extract(job_id).mapped()(); });
  }

  Callback create_notifier(Callback completion) override {
    return [link = link_, job_id = register_completion(std::move(completion))] {
      const std::lock_guard lock(link->mutex);
      if (link->runtime != nullptr) link->runtime->post_completion(job_id);
    };
  }

  void run_job(ThreadPool& pool, Callback work, Callback completion) override {
    const uint64_t job_id = register_completion(std::move(completion));
    ++running_job_count_;
    pool.submit([this, job_id, work = std::move(work)]() mutable {
      work();
      work = nullptr;
      post_completion(job_id);
      const std::lock_guard lock(job_mutex_);
      if (--running_job_count_ == 0) job_finished_.notify_all();
    });
  }

  void run_iteration() {
    const TimePoint now = get_time();
    if (has_handled_event_) finish_step(now);
    step_start_time_ = now;
    const bool should_poll = poller_.should_poll(now, std::exchange(has_handled_event_, false));
    if (!backlog_start_time_) backlog_start_time_ = now;
    if (timers_.get_first_deadline() <= now || !deferred_callbacks_.empty()) {
      run_shared_iteration(now);
      has_handled_event_ = true;
    } else if (handle_one_event()) {
      has_handled_event_ = true;
    } else if (!should_poll && now < get_wakeup_deadline() && !has_refused_submission_ &&
               posted_callbacks_.empty()) {
      arm_wakeup_timer();
      is_sleeping_ = true;
      has_handled_event_ = inbox_.is_empty() && context_.run_one() != 0;
      record_wakeup();
    }
    has_handled_event_ |=
        inbox_.take_callbacks([this](Callback callback) { post(std::move(callback)); });
    run_ready_work();
  }

  void finish_step(TimePoint now) {
    if (step_monitor_) step_monitor_->record_step(std::exchange(step_start_time_, now), now);
  }

  // Returns false if no I/O is pending.
  bool handle_one_event() {
    if (context_.poll_one() != 0) return true;
    if (deferred_callbacks_.empty() && posted_callbacks_.empty()) backlog_start_time_.reset();
    return false;
  }

  // Gives I/O, deferred callbacks and timers their shares of the loop.
  void run_shared_iteration(TimePoint start_time) {
    size_t deferred_count = deferred_callbacks_.size();
    while (handle_one_event()) {
      run_ready_work();
      const TimePoint now = get_time();
      finish_step(now);
      if (now - start_time > std::max(kMaxIoDurationBeforeTimers, 2 * batch_duration_)) break;
    }
    const TimePoint batch_start_time = get_time();
    for (; deferred_count > 0; --deferred_count, deferred_callbacks_.pop_front()) {
      deferred_callbacks_.front()();
      run_ready_work();
    }
    const TimePoint now = get_time();
    run_timers_due_by(start_time, now + std::max(kMinTimerBatchDuration,
                                                 (now - start_time) / kTimerShareDivisor));
    batch_duration_ = get_time() - batch_start_time;
  }

  void run_timers_due_by(TimePoint time, TimePoint end_time) {
    while (timers_.get_first_deadline() <= time) {
      timers_.take_first()();
      run_posted_callbacks();
      if (get_time() >= end_time) break;
    }
  }

  // Runs everything that needs no poll. Sockets are written before the disk, so that a replica
  // starts its own write as early as possible.
  // The rounds are limited, because a deep device queue has new completions after each.
  void run_ready_work() {
    int round_count = 0;
    do {
      do {
        run_posted_callbacks();
      } while (network_.flush_connections());
      if (ring_ != nullptr) has_refused_submission_ = !ring_->process_operations();
    } while (!posted_callbacks_.empty() && ++round_count < kMaxRoundsBetweenPolls);
    network_.start_reads();
  }

  void run_posted_callbacks() {
    while (!posted_callbacks_.empty()) {
      running_callbacks_.swap(posted_callbacks_);
      for (Callback& callback : running_callbacks_) std::exchange(callback, nullptr)();
      running_callbacks_.clear();
    }
  }

  // A loop that may poll wakes early, and polls until the timer is due.
  [[nodiscard]] TimePoint get_wakeup_deadline() const {
    if (timers_.is_empty()) return TimePoint::max();
    return timers_.get_first_deadline() - std::min(poller_.get_poll_duration(), kWakeupLatency);
  }

  // An earlier wakeup is left in place, so that starting and cancelling the timeout of a call
  // costs no system call.
  void arm_wakeup_timer() {
    const TimePoint deadline = get_wakeup_deadline();
    if (deadline >= wakeup_time_) return;
    wakeup_time_ = deadline;
    wakeup_timer_.expires_at(deadline);
    wakeup_timer_.async_wait([this](const boost::system::error_code& error) {
      if (!error) wakeup_time_ = TimePoint::max();
    });
  }

  // The handler only wakes the loop, which then takes the completions.
  void watch_ring() {
    ring_readiness_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                               [this](const boost::system::error_code& error) {
                                 if (error) return;
                                 record_wakeup();
                                 run_ready_work();
                                 watch_ring();
                               });
  }

  Duration batch_duration_{};  // Of the last deferred callbacks and timers.
  std::optional<TimePoint> backlog_start_time_;
  std::deque<Callback> deferred_callbacks_;
  std::vector<Callback> posted_callbacks_;
  std::vector<Callback> running_callbacks_;
  TimerQueue timers_;
  IoContext context_;
  boost::asio::executor_work_guard<IoContext::executor_type> work_guard_{context_.get_executor()};
  WakeupEvent wakeup_event_{context_};
  boost::asio::steady_timer wakeup_timer_{context_};
  TimePoint wakeup_time_ = TimePoint::max();
  const CredentialsPtr credentials_;
  TcpNetwork network_{context_, *this, credentials_};
  std::unique_ptr<IoRing> ring_ = create_ring_if_permitted();
  boost::asio::posix::stream_descriptor ring_readiness_{context_};
  bool has_refused_submission_ = false;
  std::unique_ptr<Disk> disk_ = create_system_disk(*this, ring_.get());
  SecureRandomGenerator random_generator_;

  CallbackInbox inbox_;
  std::atomic<bool> is_sleeping_ = false;
  std::atomic<bool> is_stop_requested_ = false;
  std::once_flag thread_role_flag_;
  Poller poller_;
  bool has_handled_event_ = false;
  std::optional<StepMonitor> step_monitor_;
  TimePoint step_start_time_;

  absl::flat_hash_map<uint64_t, Callback> job_completions_;
  uint64_t last_job_id_ = 0;
  std::mutex job_mutex_;
  std::condition_variable job_finished_;
  std::atomic<size_t> running_job_count_ = 0;
  const std::shared_ptr<Link> link_ = std::make_shared<Link>(this);
};

}  // namespace

Result<std::unique_ptr<SystemRuntime>> SystemRuntime::create(CredentialsPtr credentials) {
  try {
    return std::make_unique<EventLoopRuntime>(std::move(credentials));
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIoError, "cannot create an event loop: {}", error.what());
  }
}

}  // namespace pagestore
