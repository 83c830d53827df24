#include "net/thread_pool.h"

#include <jemalloc/jemalloc.h>
#include <pthread.h>
#include <semaphore.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <thread>
#include <utility>

#include "base/fork_guard.h"
#include "net/poller.h"

// Sanitized builds and test programs do not link jemalloc.
#pragma weak mallctl

namespace pagestore {

namespace {

constexpr size_t kMaxIoThreadCount = 64;
// The names of all servers of a lost zone can time out together.
constexpr size_t kMaxResolverThreadCount = 512;
constexpr size_t kMaxHandshakeThreadCount = 4;
constexpr Duration kForegroundPollDuration = 3ms;
constexpr Duration kMaxDrainDuration = 5s;
constexpr time_t kIdleSeconds = 1;
constexpr unsigned kMinPollingCpuCount = 8;

std::atomic<bool> uses_allocator_caches = true;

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

template <ThreadPool& (*GetPool)()>
ThreadPool* ThreadPool::create_pool(const char* name, ThreadRole role, size_t max_thread_count) {
  static auto* const pool = new ThreadPool(name, role, max_thread_count);
  // Nothing is destroyed: the jobs belong to the parent, and one of its threads may hold the mutex.
  register_child_handler(
      [] { new (pool) ThreadPool(pool->name_, pool->role_, pool->max_thread_count_); });
  return pool;
}

template <ThreadPool& (*GetPool)()>
ThreadPool* ThreadPool::drain_at_exit(ThreadPool* pool) {
  std::atexit([] { GetPool().wait_until_idle(); });
  return pool;
}

void ThreadPool::wait_until_idle() {
  const auto deadline = std::chrono::steady_clock::now() + kMaxDrainDuration;
  while (std::chrono::steady_clock::now() < deadline) {
    if (const std::unique_lock lock(mutex_, std::try_to_lock);
        lock.owns_lock() && idle_workers_.size() == thread_count_) {
      return;
    }
    std::this_thread::sleep_for(100us);
  }
}

ThreadPool& ThreadPool::get_io_pool() {
  const ForkGuard guard;
  static auto* const pool =
      create_pool<get_io_pool>("blocking-io", ThreadRole::kBlockingIo, kMaxIoThreadCount);
  return *pool;
}

ThreadPool& ThreadPool::get_object_store_pool() {
  const ForkGuard guard;
  static auto* const pool = create_pool<get_object_store_pool>(
      "object-store-io", ThreadRole::kBlockingIo, kMaxIoThreadCount);
  return *pool;
}

ThreadPool& ThreadPool::get_resolver_pool() {
  const ForkGuard guard;
  static auto* const pool =
      create_pool<get_resolver_pool>("resolver", ThreadRole::kBlockingIo, kMaxResolverThreadCount);
  return *pool;
}

ThreadPool& ThreadPool::get_foreground_pool() {
  const ForkGuard guard;
  static auto* const pool = drain_at_exit<get_foreground_pool>(create_pool<get_foreground_pool>(
      "foreground", ThreadRole::kForeground, std::max(2U, std::thread::hardware_concurrency())));
  return *pool;
}

ThreadPool& ThreadPool::get_handshake_pool() {
  const ForkGuard guard;
  static auto* const pool = drain_at_exit<get_handshake_pool>(create_pool<get_handshake_pool>(
      "handshake", ThreadRole::kBlockingIo, kMaxHandshakeThreadCount));
  return *pool;
}

ThreadPool& ThreadPool::get_background_pool() {
  const ForkGuard guard;
  static auto* const pool = create_pool<get_background_pool>(
      "background", ThreadRole::kBackground, std::max(2U, std::thread::hardware_concurrency()));
  return *pool;
}

class ThreadPool::Worker {
 public:
  explicit Worker(ThreadRole role) {
    ::sem_init(&semaphore_, 0, 0);
    // On a small machine, event loops need the cores more.
    if (role == ThreadRole::kForeground &&
        std::thread::hardware_concurrency() >= kMinPollingCpuCount) {
      poller_.set_poll_duration(kForegroundPollDuration, PollCondition::kHighLoad);
    }
  }

  void assign_job(Callback job) {
    job_ = std::move(job);
    ::sem_post(&semaphore_);
  }

  Callback wait_for_job() {
    bool has_run_job = true;
    while (::sem_trywait(&semaphore_) != 0) {
      if (poller_.should_poll(std::chrono::steady_clock::now(), std::exchange(has_run_job, false)))
        continue;
      if (sleep_until_assigned()) break;
    }
    has_cached_memory_ = true;
    return std::exchange(job_, nullptr);
  }

 private:
  // May return false early.
  bool sleep_until_assigned() {
    if (!poller_.has_reserved_cpu() && !has_cached_memory_) return ::sem_wait(&semaphore_) == 0;
    timespec deadline{};
    ::clock_gettime(CLOCK_REALTIME, &deadline);
    deadline.tv_sec += kIdleSeconds;
    if (::sem_timedwait(&semaphore_, &deadline) == 0) return true;
    // The allocator's cache of a sleeping thread would otherwise keep freed memory for ever.
    if (&mallctl != nullptr) mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0);
    has_cached_memory_ = false;
    return false;
  }

  sem_t semaphore_{};
  Callback job_;
  Poller poller_;
  bool has_cached_memory_ = true;
};

void ThreadPool::submit(Callback job) {
  std::unique_lock lock(mutex_);
  if (!idle_workers_.empty()) {
    Worker* const worker = idle_workers_.back();
    idle_workers_.pop_back();
    lock.unlock();
    return worker->assign_job(std::move(job));
  }
  jobs_.push_back(std::move(job));
  const bool is_first_job = thread_count_ == 0;
  lock.unlock();
  if (is_first_job) add_spare_thread();
}

void ThreadPool::add_spare_thread() {
  std::unique_lock lock(mutex_);
  if (!idle_workers_.empty() || is_thread_starting_ || thread_count_ == max_thread_count_) return;
  ++thread_count_;
  is_thread_starting_ = true;
  lock.unlock();
  start_service_thread(name_, role_, [this] { run_jobs(); });
}

void ThreadPool::disable_allocator_caches() { uses_allocator_caches = false; }

void ThreadPool::run_jobs() {
  if (bool is_enabled = uses_allocator_caches; !is_enabled && &mallctl != nullptr) {
    mallctl("thread.tcache.enabled", nullptr, nullptr, &is_enabled, sizeof(is_enabled));
  }
  Worker worker(role_);
  std::unique_lock lock(mutex_);
  is_thread_starting_ = false;
  while (true) {
    Callback job;
    if (jobs_.empty()) {
      idle_workers_.push_back(&worker);
    } else {
      job = std::move(jobs_.front());
      jobs_.pop_front();
    }
    lock.unlock();
    if (!job) job = worker.wait_for_job();
    add_spare_thread();
    std::exchange(job, nullptr)();
    lock.lock();
  }
}

}  // namespace pagestore
