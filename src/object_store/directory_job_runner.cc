#include "object_store/directory_job_runner.h"

#include "net/thread_pool.h"

namespace pagestore {
namespace {

// Bounds the memory of the jobs that remain after their timeouts.
constexpr size_t kMaxRunningJobCount = 64;

}  // namespace

DirectoryJobRunner::DirectoryJobRunner(SystemRuntime& runtime)
    : runtime_(runtime), permits_(runtime, kMaxRunningJobCount) {
  link_->runner = this;
}

DirectoryJobRunner::~DirectoryJobRunner() {
  const std::lock_guard lock(link_->mutex);
  link_->runner = nullptr;
}

Task<Status> DirectoryJobRunner::run_callback(Callback job, Duration timeout) {
  const Promise<bool> has_finished(runtime_);
  std::optional<TimePoint> start_time;
  TaskGroup tasks;
  tasks.spawn(submit_job(std::move(job), has_finished, start_time));
  tasks.spawn(expire_job(has_finished, start_time, timeout));
  if (co_await has_finished.get_future()) co_return {};
  co_return make_error(ErrorCode::kTimeout,
                       "the object store's file system has not responded for timeout_seconds={}",
                       timeout / 1s);
}

Task<> DirectoryJobRunner::submit_job(Callback job, Promise<bool> has_finished,
                                      std::optional<TimePoint>& start_time) {
  Semaphore::Permit permit = co_await permits_.acquire();
  start_time = runtime_.get_time();
  const uint64_t job_id = ++last_job_id_;
  running_jobs_.emplace(job_id, RunningJob{std::move(permit), std::move(has_finished)});
  ThreadPool::get_object_store_pool().submit(
      [link = link_, job_id, job = std::move(job)]() mutable {
        std::exchange(job, nullptr)();
        post_completion(link, job_id);
      });
}

Task<> DirectoryJobRunner::expire_job(Promise<bool> has_finished,
                                      const std::optional<TimePoint>& start_time,
                                      Duration timeout) {
  for (Duration delay = timeout; delay > 0s;
       delay = start_time.value_or(last_completion_time_) + timeout - runtime_.get_time()) {
    co_await sleep_for(runtime_, delay);
  }
  has_finished.set_value(false);
}

void DirectoryJobRunner::post_completion(const std::shared_ptr<Link>& link, uint64_t job_id) {
  const std::lock_guard lock(link->mutex);
  if (link->runner == nullptr) return;
  link->runner.load()->runtime_.post_from_any_thread([link, job_id] {
    if (DirectoryJobRunner* runner = link->runner) {
      runner->last_completion_time_ = runner->runtime_.get_time();
      runner->running_jobs_.extract(job_id).mapped().has_finished.set_value(true);
    }
  });
}

}  // namespace pagestore
