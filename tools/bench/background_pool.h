#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "runtime/scheduler.h"

namespace pagestore::bench {

enum class StepResult : uint8_t { kProgress, kBlocked, kFinished };
using BackgroundJob = std::function<StepResult()>;

// Calls each job, always on the same thread, until it is finished or the pool is destroyed. A
// thread whose jobs are all blocked sleeps for poll_interval, so no other thread has to wake it.
class BackgroundPool {
 public:
  BackgroundPool(std::vector<BackgroundJob> jobs, size_t thread_count, Duration poll_interval);

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace pagestore::bench
