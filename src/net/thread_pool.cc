#include "net/thread_pool.h"

#include <pthread.h>

#include <algorithm>
#include <csignal>
#include <thread>

namespace pagestore {

namespace {

constexpr size_t kMaxIoThreadCount = 64;
constexpr Duration kForegroundPollDuration = 3ms;
constexpr Duration kIdleReservationDuration = 200ms;

}  // namespace

void start_service_thread(const char* name, ThreadRole role, Callback body) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  std::thread([name, role, body = std::move(body)]() mutable {
    pthread_setname_np(pthread_self(), name);
    set_thread_role(role);
    body();
  }).detach();
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

ThreadPool& ThreadPool::get_io_pool() {
  static auto* const pool =
      new ThreadPool("blocking-io", ThreadRole::kBlockingIo, kMaxIoThreadCount);
  return *pool;
}

ThreadPool& ThreadPool::get_foreground_pool() {
  static auto* const pool = new ThreadPool("foreground", ThreadRole::kForeground,
                                           std::max(2U, std::thread::hardware_concurrency()));
  return *pool;
}

ThreadPool& ThreadPool::get_background_pool() {
  static auto* const pool = new ThreadPool("background", ThreadRole::kBackground,
                                           std::max(2U, std::thread::hardware_concurrency()));
  return *pool;
}

void ThreadPool::submit(Callback job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  const bool needs_thread = jobs_.size() > idle_thread_count_ && thread_count_ < max_thread_count_;
  if (needs_thread) ++thread_count_;
  const bool needs_wakeup = jobs_.size() > polling_thread_count_;
  lock.unlock();
  has_jobs_.store(true, std::memory_order_relaxed);
  if (needs_thread) start_service_thread(name_, role_, [this] { run_jobs(); });
  if (needs_wakeup) job_added_.notify_one();
}

void ThreadPool::wait_for_job(std::unique_lock<std::mutex>& lock, Poller& poller) {
  const auto has_job = [this] { return !jobs_.empty(); };
  bool should_poll = role_ == ThreadRole::kForeground;
  for (bool has_run_job = true; should_poll && !has_job();) {
    has_jobs_.store(false, std::memory_order_relaxed);
    ++polling_thread_count_;
    lock.unlock();
    do {
      should_poll =
          poller.should_poll(std::chrono::steady_clock::now(), std::exchange(has_run_job, false));
    } while (should_poll && !has_jobs_.load(std::memory_order_relaxed));
    lock.lock();
    --polling_thread_count_;
  }
  if (poller.has_reserved_cpu() && !job_added_.wait_for(lock, kIdleReservationDuration, has_job)) {
    poller.release_cpu();
  }
  job_added_.wait(lock, has_job);
}

void ThreadPool::run_jobs() {
  Poller poller;
  // On a small machine, event loops need the cores more.
  if (find_shared_cpus() != nullptr) poller.set_poll_duration(kForegroundPollDuration);
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    wait_for_job(lock, poller);
    --idle_thread_count_;
    Callback job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
  }
}

}  // namespace pagestore
