#include "net/thread_pool.h"

#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

namespace pagestore {

namespace {

constexpr size_t kMaxIoThreadCount = 64;
constexpr int kBackgroundNiceIncrement = 10;
// Since Linux 6.12 a waking thread preempts one that has a longer time slice.
constexpr Duration kEventLoopTimeSlice = 200us;

// The first version of struct sched_attr, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

}  // namespace

void set_thread_role(ThreadRole role) {
  SchedulingAttributes attributes{.nice = getpriority(PRIO_PROCESS, 0)};
  if (role == ThreadRole::kEventLoop) {
    prctl(PR_SET_TIMERSLACK, 1);
    if (sched_getscheduler(0) != SCHED_OTHER) return;  // The operator has chosen a policy.
    attributes.runtime_ns = kEventLoopTimeSlice.count();
  } else if (role == ThreadRole::kBackground) {
    attributes.policy = SCHED_BATCH;
    attributes.nice = std::min(attributes.nice + kBackgroundNiceIncrement, PRIO_MAX - 1);
  }
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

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
  lock.unlock();
  if (needs_thread) start_service_thread(name_, role_, [this] { run_jobs(); });
  job_added_.notify_one();
}

void ThreadPool::run_jobs() {
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    job_added_.wait(lock, [this] { return !jobs_.empty(); });
    --idle_thread_count_;
    Callback job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
  }
}

}  // namespace pagestore
