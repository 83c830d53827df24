#pragma once

#include <map>
#include <set>

#include "controller/term_context.h"

namespace pagestore {

// The evidence against a branch's inherited versions is in the logs of its ancestors, whose closed
// shards replay nothing. This makes them check it whenever such a log has grown.
class AncestorChecker {
 public:
  explicit AncestorChecker(const TermContext& context) : context_(context) {}

  // Call it for a new database, and for each one at the start of a term, because the previous
  // controller may have missed the last growth.
  void add_database(const DatabaseRecord& database);
  void record_commit_lsn(DatabaseId database_id, Lsn commit_lsn);
  // Call it for each reply to a ping. After a gap, the worker's logs can have grown unreported.
  void record_report(const WorkerId& worker);

 private:
  struct Ancestor {
    std::set<DatabaseId> descendant_ids;  // Can include deleted ones.
    Lsn commit_lsn;                       // The highest that was reported.
  };

  void queue_check(DatabaseId database_id);
  Task<> run_checks();
  Task<Status> check_ancestor(DatabaseId database_id);

  const TermContext& context_;
  std::map<DatabaseId, Ancestor> ancestors_;
  std::set<DatabaseId> queued_ids_;
  std::map<WorkerId, TimePoint> report_times_;
  TaskGroup tasks_;
};

}  // namespace pagestore
