// Audits a sample of one window of log at a time, for the databases whose pieces reach a worker.
#pragma once

#include "audit/window_audit.h"

namespace pagestore::audit {

struct AuditorOptions {
  Duration interval = 5s;  // Between two windows of one worker.
  size_t window_bytes = 256 * kKiB;
  uint32_t windows_per_fsm_audit = 8;
};

// Runs no task and holds no memory while the worker receives no pieces.
class BackgroundAuditor {
 public:
  BackgroundAuditor(Runtime& runtime, RpcEndpoint& endpoint, AuditorOptions options)
      : runtime_(runtime), endpoint_(endpoint), options_(options) {}

  [[nodiscard]] bool is_ready() const { return tasks_.get_task_count() == 0; }
  // Audits the window that starts at first_index, and then pauses. Requires is_ready.
  void start_audit(std::shared_ptr<Database> database, uint64_t first_index) {
    tasks_.spawn(run_audit(std::move(database), first_index));
  }

 private:
  Task<> run_audit(std::shared_ptr<Database> database, uint64_t first_index);
  Task<Status> audit_sample(Database& database, uint64_t first_index);

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  const AuditorOptions options_;
  TaskGroup tasks_;
};

}  // namespace pagestore::audit
