#pragma once

#include "protocol/read_lease_messages.h"

namespace pagestore {

// Counts the replies of a log's replicas to one request for a read lease.
class LeaseQuorum {
 public:
  void add_reply(const LogMember& sender, ReadLeaseRequest::Reply reply);

  // Returns true if a majority of the voters of the best log have replied and are not recovering.
  // That log could win an election, so it has every entry that was committed before the request.
  [[nodiscard]] bool is_complete() const;
  // Returns the distinct last findings of all replies, in ascending order of index.
  [[nodiscard]] const std::vector<LogPosition>& get_last_findings() const { return last_findings_; }
  // Returns the highest of all replies.
  [[nodiscard]] Lsn get_commit_lsn() const { return commit_lsn_; }

 private:
  Lsn commit_lsn_;
  LogPosition best_position_;
  std::vector<LogMember> best_voters_;
  std::vector<LogMember> current_members_;  // The senders that are not recovering.
  std::vector<LogPosition> last_findings_;
};

}  // namespace pagestore
