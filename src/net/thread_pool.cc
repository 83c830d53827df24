#include "net/thread_pool.h"

#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <optional>
#include <thread>
#include <tuple>

namespace pagestore {

namespace {

constexpr size_t kMaxIoThreadCount = 64;
constexpr int kBackgroundNiceIncrement = 10;

constexpr int kMinPartitionedCpuCount = 16;

struct CpuPartition {
  cpu_set_t loop_cpus{};
  cpu_set_t other_cpus{};
};

std::optional<CpuPartition> cpu_partition;

}  // namespace

void partition_cpus() {
  cpu_set_t allowed_cpus;
  if (::sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus) != 0) return;
  const int cpu_count = CPU_COUNT(&allowed_cpus);
  if (cpu_count < kMinPartitionedCpuCount) return;
  CpuPartition& partition = cpu_partition.emplace();
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (!CPU_ISSET(cpu, &allowed_cpus)) continue;
    const bool is_loop_cpu = CPU_COUNT(&partition.loop_cpus) < cpu_count * 5 / 8;
    CPU_SET(cpu, is_loop_cpu ? &partition.loop_cpus : &partition.other_cpus);
  }
}

void set_thread_role(ThreadRole role) {
  if (cpu_partition) {
    const bool is_urgent = role != ThreadRole::kBackground && role != ThreadRole::kBlockingIo;
    ::sched_setaffinity(0, sizeof(cpu_set_t),
                        is_urgent ? &cpu_partition->loop_cpus : &cpu_partition->other_cpus);
  }
  if (role == ThreadRole::kEventLoop) ::prctl(PR_SET_TIMERSLACK, 1);
  if (role != ThreadRole::kBackground) return;
  const sched_param parameters{};
  ::sched_setscheduler(0, SCHED_BATCH, &parameters);
  std::ignore = ::nice(kBackgroundNiceIncrement);  // On Linux this affects one thread.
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
