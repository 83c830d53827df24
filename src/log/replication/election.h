#pragma once

#include <deque>

#include "log/replica.h"
#include "log/replication/peer_link.h"
#include "protocol/branch_point.h"

namespace pagestore {

// How the voters of a log have answered a fence.
struct VoteCount {
  size_t current_count = 0;  // Fenced, and not recovering.
  size_t recovering_count = 0;
  size_t lost_count = 0;  // Known to have lost entries.
  size_t missing_count = 0;
  // Members of the route that have not answered, and are no voters of the best log so far.
  size_t missing_learner_count = 0;

  // Returns true if one of the fenced voters has every committed entry, provided that at most one
  // voter has lost entries: a majority is current, or all but at most one lost voter are fenced.
  [[nodiscard]] bool is_quorum() const;
  [[nodiscard]] bool has_current_majority() const;
};

// Makes the replica of an appointed leader hold the most up-to-date log of a fenced quorum.
class Election {
 public:
  Election(ReplicaPtr replica, PeerLinks& links, uint64_t epoch);

  // Retries until it can return the voters of the adopted log. Returns kNotLeader once a newer
  // epoch exists or cancel has been called.
  Task<Result<Voters>> run();
  void cancel();
  // Asks the replicas that have not answered again, without delay.
  void retry_now() { retry_signal_.notify_all(); }
  // Returns true if requests to too many voters have been failing.
  [[nodiscard]] bool is_isolated() const;
  // Returns true if no step has completed in time, whatever the cause. The election continues.
  [[nodiscard]] bool is_stalled() const;
  // Returns DatabaseRecord::starts_with_import, which a route lacks, once run has succeeded.
  [[nodiscard]] bool starts_with_import() const { return starts_with_import_; }
  // The same for BranchRecord::point.
  [[nodiscard]] const std::optional<BranchPoint>& get_branch_point() const { return branch_point_; }
  [[nodiscard]] const std::optional<LogTail>& get_archive_tail() const { return archive_tail_; }
  // Returns false if most voters have restarted, so that their disks can have been reverted.
  [[nodiscard]] bool has_current_majority() const { return has_current_majority_; }

 private:
  struct Participant {
    LogMember member;
    std::optional<FenceRequest::Vote> vote;
    bool has_other_disk = false;
    bool is_unreachable = false;
  };

  Task<Status> collect_quorum();
  Task<Status> confirm_appointment();
  void add_participants(const std::vector<LogMember>& members, TaskGroup& requests);
  Task<> request_vote(Participant& participant);
  [[nodiscard]] const Participant& find_best_participant() const;
  [[nodiscard]] Voters get_voters(const Participant& best) const;
  [[nodiscard]] VoteCount count_votes(const Voters& voters) const;
  [[nodiscard]] std::string describe_votes(const Voters& voters) const;
  Task<Status> compare_with_archive(const Participant& best);
  Task<Status> adopt_log(const Participant& source);
  [[nodiscard]] Status check_not_cancelled() const;

  LogEnvironment& environment_;
  ReplicaPtr replica_;
  PeerLinks& links_;
  uint64_t epoch_;
  uint64_t id_;
  Duration stall_timeout_;
  TimePoint start_time_;
  TimePoint progress_time_ = start_time_;
  bool is_fetching_ = false;
  bool is_cancelled_ = false;
  bool has_current_majority_ = false;
  bool starts_with_import_ = false;
  std::optional<BranchPoint> branch_point_;
  std::optional<LogTail> archive_tail_;
  std::deque<Participant> participants_;  // The first is this replica.
  Signal vote_signal_;
  Signal retry_signal_;
};

}  // namespace pagestore
