// The threads that all event loops of the process share.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "runtime/scheduler.h"

namespace pagestore {

enum class ThreadRole : uint8_t {
  kEventLoop,   // Has no timer slack.
  kForeground,  // The kernel's default scheduling.
  kBlockingIo,  // The kernel's default scheduling.
  kBackground,  // Low priority.
};

// Applies to the calling thread. It affects latency only, so a refusal by the kernel is ignored.
void set_thread_role(ThreadRole role);

// On 16 or more CPUs, makes set_thread_role keep background and I/O threads off the CPUs of event
// loops. A loop that shares a CPU with one waits for its whole time slice of 3 ms. Call it before
// any other thread exists, in a process that starts no other.
void partition_cpus();

// Starts a detached thread that blocks all signals.
void start_service_thread(const char* name, ThreadRole role, Callback body);

// Starts threads on demand. Neither the pools nor their threads ever end.
class ThreadPool {
 public:
  // For system calls that block, which a request may be waiting for.
  static ThreadPool& get_io_pool();
  // For computation that a request is about to wait for.
  static ThreadPool& get_foreground_pool();
  // For other computation.
  static ThreadPool& get_background_pool();

  void submit(Callback job);

 private:
  ThreadPool(const char* name, ThreadRole role, size_t max_thread_count)
      : name_(name), role_(role), max_thread_count_(max_thread_count) {}

  [[noreturn]] void run_jobs();

  const char* const name_;
  const ThreadRole role_;
  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable job_added_;
  std::deque<Callback> jobs_;
  size_t thread_count_ = 0;
  size_t idle_thread_count_ = 0;
};

}  // namespace pagestore
