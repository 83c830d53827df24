#include "tools/bench/background_pool.h"

#include <pthread.h>

#include "net/thread_placement.h"

namespace pagestore {
bool refresh_trial(bool);
}

namespace pagestore::bench {
namespace {

void run_jobs(const std::stop_token& stop_token, std::vector<BackgroundJob> jobs,
              Duration poll_interval) {
  pthread_setname_np(pthread_self(), "background");
  set_thread_role(ThreadRole::kBlockingIo);
  while (!jobs.empty() && !stop_token.stop_requested()) {
    refresh_trial(true);
    bool has_progressed = false;
    std::erase_if(jobs, [&](const BackgroundJob& job) {
      const StepResult result = job();
      has_progressed |= result != StepResult::kBlocked;
      return result == StepResult::kFinished;
    });
    if (!has_progressed) std::this_thread::sleep_for(poll_interval);
  }
}

}  // namespace

BackgroundPool::BackgroundPool(std::vector<BackgroundJob> jobs, size_t thread_count,
                               Duration poll_interval) {
  std::vector<std::vector<BackgroundJob>> jobs_by_thread(thread_count);
  for (size_t index = 0; index < jobs.size(); ++index) {
    jobs_by_thread[index % thread_count].push_back(std::move(jobs[index]));
  }
  for (auto& thread_jobs : jobs_by_thread) {
    threads_.emplace_back(run_jobs, std::move(thread_jobs), poll_interval);
  }
}

}  // namespace pagestore::bench
