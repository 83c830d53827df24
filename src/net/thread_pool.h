// The threads that all event loops of the process share.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "net/poller.h"
#include "net/thread_placement.h"
#include "runtime/scheduler.h"

namespace pagestore {

// Starts a detached thread that blocks all signals.
void start_service_thread(const char* name, ThreadRole role, Callback body);

// Starts threads on demand. Neither the pools nor their threads ever end.
class ThreadPool {
 public:
  // For system calls that block, which a request may be waiting for.
  static ThreadPool& get_io_pool();
  // For computation that a request is about to wait for. Its busy threads poll for jobs.
  static ThreadPool& get_foreground_pool();
  // For other computation.
  static ThreadPool& get_background_pool();

  void submit(Callback job);

 private:
  ThreadPool(const char* name, ThreadRole role, size_t max_thread_count)
      : name_(name), role_(role), max_thread_count_(max_thread_count) {}

  [[noreturn]] void run_jobs();
  // Returns with lock held and a job queued.
  void wait_for_job(std::unique_lock<std::mutex>& lock, Poller& poller);

  const char* const name_;
  const ThreadRole role_;
  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable job_added_;
  std::deque<Callback> jobs_;
  size_t thread_count_ = 0;
  size_t idle_thread_count_ = 0;  // Includes those that poll.
  size_t polling_thread_count_ = 0;
  std::atomic<bool> has_jobs_ = false;  // A hint for those that poll; may be stale if true.
};

}  // namespace pagestore
