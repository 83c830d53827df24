#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>

#include "net/system_runtime.h"

namespace pagestore {

// Runs the system calls of one directory store, whose file system can block them for any time.
// They have a thread pool of their own, and neither the caller nor the runtime's destructor waits
// for a blocked one.
class DirectoryJobRunner {
 public:
  static constexpr Duration kDefaultTimeout = 30s;

  explicit DirectoryJobRunner(SystemRuntime& runtime);
  ~DirectoryJobRunner();

  // work() returns a Result, and owns everything that it uses. Returns kTimeout if it takes
  // timeout, or if it is queued and no job ends for timeout. It may then still take effect.
  template <typename Work, typename T = std::invoke_result_t<Work>>
  Task<T> run_job(Work work, Duration timeout = kDefaultTimeout) {
    auto result = std::make_shared<std::optional<T>>();
    Callback job = [result, work = std::move(work)]() mutable { result->emplace(work()); };
    CO_RETURN_IF_ERROR(co_await run_callback(std::move(job), timeout));
    co_return std::move(**result);
  }

 private:
  // Lets the pool's threads find the runner for as long as it exists.
  struct Link {
    std::mutex mutex;
    std::atomic<DirectoryJobRunner*> runner;
  };
  struct RunningJob {
    Semaphore::Permit permit;
    Promise<bool> has_finished;
  };

  Task<Status> run_callback(Callback job, Duration timeout);
  Task<> submit_job(Callback job, Promise<bool> has_finished, std::optional<TimePoint>& start_time);
  Task<> expire_job(Promise<bool> has_finished, const std::optional<TimePoint>& start_time,
                    Duration timeout);
  static void post_completion(const std::shared_ptr<Link>& link, uint64_t job_id);

  SystemRuntime& runtime_;
  const std::shared_ptr<Link> link_ = std::make_shared<Link>();
  Semaphore permits_;
  absl::flat_hash_map<uint64_t, RunningJob> running_jobs_;
  uint64_t last_job_id_ = 0;
  TimePoint last_completion_time_;
};

}  // namespace pagestore
