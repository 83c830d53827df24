// Takes the place of the event loop for a file system whose operations block.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace pagestore::fuse {

// A leader/followers pool: the thread that reads a request also serves it, so a request costs one
// wakeup. Keeps one thread idle, up to max_thread_count.
class RequestThreads {
 public:
  // Reads once from the descriptor. Calls resume_polling before it blocks, unless the descriptor
  // has failed.
  using Handler = std::function<void(const std::function<void()>& resume_polling)>;

  // All threads have the file permissions of the calling one.
  RequestThreads(int descriptor, size_t max_thread_count, Handler on_readable);
  // Waits for the running handlers.
  ~RequestThreads();

 private:
  void start_thread();
  void run_handlers();
  void arm_descriptor(int operation) const;

  const int descriptor_;
  const size_t max_thread_count_;
  const Handler on_readable_;
  const int epoll_descriptor_;
  const int stop_descriptor_;
  std::atomic<size_t> idle_thread_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;  // Guards threads_ until is_stopping_ is set.
  std::vector<std::jthread> threads_;
};

}  // namespace pagestore::fuse
