// Lets a standby replace an active controller that reaches etcd, but not another dependency.
//
// The active controller reports such a state in etcd. A standby takes the term only if it reaches
// strictly more, so an outage that both have causes no change of term.
#pragma once

#include "controller/backup_writer.h"
#include "controller/health/server_monitor.h"
#include "metadata/worker_context.h"

namespace pagestore {

// Runs on the active controller, and never returns. Writes nothing while all is reachable.
Task<> report_reachability(const WorkerContext& context, const ServerMonitor& monitor,
                           BackupWriter& backups, uint64_t term_id);

// Runs on a standby.
class ReachabilityComparator {
 public:
  explicit ReachabilityComparator(const WorkerContext& context);

  // Returns true if this controller has reached more than the holder of term, at each of the last
  // few reports.
  [[nodiscard]] bool should_replace_holder(const TermRecord& term) const;

 private:
  Task<> compare_reports();

  const WorkerContext& context_;
  uint64_t term_id_ = 0;
  int inferior_report_count_ = 0;  // Consecutive reports of term_id_.
  TimePoint expiry_time_;          // Of that count.
  TaskGroup tasks_;
};

}  // namespace pagestore
