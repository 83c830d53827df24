#pragma once

#include <deque>

#include "shard/hosted_database.h"
#include "storage/shard_store.h"

namespace pagestore {

// Commits one replica's failures to the log, and tells when they are final: no replica can serve
// their versions any longer, because all read leases from before the commit have expired.
//
// A manifest does not say whether its failures are in the log, so this class commits every failure
// that it has not seen in a committed entry. A repeated finding is harmless.
class FindingReporter {
 public:
  // store is the replica's current one.
  FindingReporter(Runtime& runtime, HostedDatabase& database, HashRange range,
                  const std::shared_ptr<ShardStore>& store)
      : runtime_(runtime), database_(database), range_(range), store_(store) {}

  // As in ShardStoreHost.
  void on_failures_changed();
  // Quarantines the shard's part of a finding from the log. end_lsn is that of the shard.
  void apply_finding(const LogFinding& finding, Lsn end_lsn, bool is_committed);
  // Returns true if every failure that can affect a read of key is final. Without a key, that is
  // every failure.
  [[nodiscard]] bool are_failures_final(std::optional<PageKey> key);
  // Returns the failures that are not final, in any number.
  [[nodiscard]] LogFinding make_pending_finding();
  [[nodiscard]] bool is_reporting() const { return task_.get_task_count() > 0; }

 private:
  struct CommittedFailures {
    storage::Quarantine failures;
    TimePoint final_time;
  };

  // Returns the failures that the store has gained since the last call.
  [[nodiscard]] storage::Quarantine take_new_failures();
  void record_commit(storage::Quarantine failures);
  void remove_final_failures();
  Task<> run_reports();
  // Moves up to LogFinding::kMaxFailureCount failures from uncommitted_failures_ to commits_.
  Task<Status> commit_next_finding();

  Runtime& runtime_;
  HostedDatabase& database_;
  const HashRange range_;
  const std::shared_ptr<ShardStore>& store_;
  bool has_store_changed_ = false;
  storage::Quarantine listed_failures_;  // The store's, at the last take_new_failures.
  // Both keep the failures that the store has released since, by a repair of its own layers.
  storage::Quarantine uncommitted_failures_;
  std::deque<CommittedFailures> commits_;  // In ascending order of final_time.
  TaskGroup task_;
};

}  // namespace pagestore
