#pragma once

#include <map>

#include "controller/term_context.h"

namespace pagestore {

// Replaces the leader of a busy log about 70 ms after its worker has stopped, as in a pause.
// ServerMonitor takes 300 ms, because a false suspicion of a server causes thousands of elections.
// Here it causes one, and at most once a minute for each log (journal/failure-detector.md).
class BusyLeaderMonitor {
 public:
  explicit BusyLeaderMonitor(const TermContext& context) : context_(context) {}

  // The probes of leader end 2 s after its last report of a busy log.
  void record_report(const WorkerId& leader, DatabaseId database_id, uint64_t bytes_per_second);

 private:
  using ProbeFuture = Future<Result<EmptyResponse>>;

  Task<> run_probes(WorkerId leader);
  Task<> replace_stalled_leader(WorkerId leader, DatabaseId database_id, const ProbeFuture& probe);
  // Returns the highest commit index of the followers. Fails unless all of them answer.
  Task<Result<uint64_t>> fetch_commit_index(DatabaseId database_id, const LogRecord& log) const;

  const TermContext& context_;
  std::map<WorkerId, std::map<DatabaseId, TimePoint>> report_times_;
  std::map<DatabaseId, TimePoint> replacement_times_;
  TaskGroup tasks_;
};

}  // namespace pagestore
