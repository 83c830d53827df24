// The right to write the routing state. Safety depends on etcd's transactions alone; the timeouts
// only decide when a standby tries to take the term.
#pragma once

#include "controller/cluster_clock.h"
#include "controller/controller_options.h"
#include "metadata/history.h"
#include "metadata/worker_context.h"

namespace pagestore {

class Term {
 public:
  // Waits as a standby, and returns when this controller has replaced the term record.
  static Task<Term> acquire(WorkerContext& context, const ControllerOptions& options);

  // Commits transaction together with a new term record, on the condition that the previous one is
  // unchanged. Retries until the outcome is known. Returns kConflict if a condition of transaction
  // fails, and kFenced if another controller has taken the term. Calls must not overlap.
  Task<Result<uint64_t>> commit(Transaction transaction);

  // The ID is never returned again, provided that it is used only in a later commit.
  [[nodiscard]] DatabaseId allocate_database_id(bool has_restarted_log_server);

  // Returns false for an ID that only a later term can have allocated.
  [[nodiscard]] bool has_allocated(DatabaseId id) const {
    return id <= DatabaseId{committed_database_id_};
  }

  [[nodiscard]] ClusterClock& get_clock() { return clock_; }

  [[nodiscard]] uint64_t get_number() const { return record_.term; }
  [[nodiscard]] uint64_t get_revision() const { return revision_; }
  [[nodiscard]] HistoryPosition get_committed_position() const { return committed_position_; }
  [[nodiscard]] TimePoint get_commit_time() const { return commit_time_; }
  // Returns for how long this term has been committing without an outage.
  [[nodiscard]] Duration get_uninterrupted_duration() const;

 private:
  Term(WorkerContext& context, TermRecord record, uint64_t revision)
      : context_(context),
        record_(std::move(record)),
        revision_(revision),
        commit_time_(context.runtime.get_time()) {}

  Task<Result<uint64_t>> resolve_conflict(TermRecord proposed);

  WorkerContext& context_;
  ClusterClock clock_{context_.runtime};
  TermRecord record_;
  uint64_t revision_;
  // Unlike a revision, it occurs in no other history of etcd, because it has the term's random ID.
  std::string committed_value_ = encode_record(record_);
  uint64_t committed_database_id_ = record_.last_database_id;
  HistoryPosition committed_position_ = get_history_position(record_);
  TimePoint commit_time_;
  TimePoint resumption_time_ = commit_time_;
  TimePoint start_time_ = commit_time_;
  bool has_allocated_id_ = false;
};

}  // namespace pagestore
