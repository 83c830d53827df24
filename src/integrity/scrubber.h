#pragma once

#include <map>

#include "integrity/finding_log.h"
#include "integrity/scrub_options.h"
#include "integrity/scrub_pacer.h"
#include "net/rpc_handlers.h"

namespace pagestore {

// Runs the scrub passes of one worker, one at a time, and answers ScrubRequest. Between passes it
// holds one timer. A pass over one database pauses the periodic pass; one over all replaces it.
class Scrubber {
 public:
  // Verifies and repairs what the worker stores of one database, or of all for DatabaseId::kNone.
  // Returns the first error for which it skipped data. May be cancelled.
  using Pass = absl::AnyInvocable<Task<Status>(DatabaseId, ScrubPacer&)>;

  Scrubber(Scheduler& scheduler, RpcEndpoint& endpoint, uint64_t incarnation, FindingLog& findings,
           ScrubOptions options, Pass pass);

  // Returns the number of the pass that is running, or else of the next one.
  [[nodiscard]] uint64_t get_pass_number() const { return report_.finished_pass_count + 1; }

 private:
  struct PassResult {
    uint64_t finish_unix_time_ms = 0;
    uint64_t verified_bytes = 0;
    std::string error;
  };

  Task<Result<ScrubReport>> answer_request(ScrubRequest request);
  Task<> run_periodic_passes();
  Task<> run_pass(DatabaseId database_id, ScrubPacer& pacer);
  Task<> run_requested_passes();

  Scheduler& scheduler_;
  RpcHandlers handlers_;
  FindingLog& findings_;
  const ScrubOptions options_;
  Pass pass_;
  ScrubReport report_;
  // Of the last pass over all databases, and of the later ones. Another caller's pass can finish
  // between two polls.
  std::map<DatabaseId, PassResult> pass_results_;
  TimePoint periodic_pass_time_;
  std::deque<ScrubRequest> requests_;         // The first one is running.
  std::optional<ScrubPacer> periodic_pacer_;  // Set while a periodic pass is unfinished.
  TaskGroup periodic_task_;
  TaskGroup tasks_;
};

}  // namespace pagestore
