// The threads that all event loops of the process share.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "net/thread_placement.h"
#include "runtime/scheduler.h"

namespace pagestore {

// Starts a detached thread that blocks all signals.
void start_service_thread(const char* name, ThreadRole role, Callback body);

// Keeps one spare thread, up to a limit. Neither the pools nor their threads ever end.
class ThreadPool {
 public:
  // For system calls that block, which a request may be waiting for.
  static ThreadPool& get_io_pool();
  // For the system calls of a directory object store, which can block for any time.
  static ThreadPool& get_object_store_pool();
  // For lookups of host names, which can block for any time.
  static ThreadPool& get_resolver_pool();
  // For computation that a request is about to wait for. Its busy threads poll for jobs.
  static ThreadPool& get_foreground_pool();
  // For the public key operations of new connections. Few threads, because anyone can ask for them.
  static ThreadPool& get_handshake_pool();
  // Threads that start afterwards keep no freed memory for themselves.
  static void disable_allocator_caches();
  // For other computation.
  static ThreadPool& get_background_pool();

  // Never waits for a thread of the pool to be scheduled, as signalling a condition variable can.
  // Only the first call starts a thread itself, which can wait for the kernel's address-space lock.
  void submit(Callback job);

 private:
  class Worker;

  ThreadPool(const char* name, ThreadRole role, size_t max_thread_count)
      : name_(name), role_(role), max_thread_count_(max_thread_count) {}

  // A forked child has the state of the pool but not its threads, so it gets an empty pool.
  template <ThreadPool& (*GetPool)()>
  static ThreadPool* create_pool(const char* name, ThreadRole role, size_t max_thread_count);
  // OpenSSL's exit handler frees what a running job uses. Call once, after OpenSSL's
  // initialization, so that this handler runs first.
  template <ThreadPool& (*GetPool)()>
  static ThreadPool* drain_at_exit(ThreadPool* pool);
  void wait_until_idle();
  [[noreturn]] void run_jobs();
  void add_spare_thread();

  const char* const name_;
  const ThreadRole role_;
  const size_t max_thread_count_;
  std::mutex mutex_;
  // At least one of these two is empty.
  std::deque<Callback> jobs_;
  std::vector<Worker*> idle_workers_;  // The last one has the warmest cache, and may be polling.
  size_t thread_count_ = 0;
  bool is_thread_starting_ = false;
};

}  // namespace pagestore
