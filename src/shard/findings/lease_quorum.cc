#include "shard/findings/lease_quorum.h"

#include <algorithm>

#include "log/log_state.h"

namespace pagestore {

void LeaseQuorum::add_reply(const LogMember& sender, ReadLeaseRequest::Reply reply) {
  const auto get_rank = [](const LogPosition& end) { return std::pair(end.epoch, end.index); };
  if (get_rank(reply.last_position) > get_rank(best_position_)) {
    best_position_ = reply.last_position;
    best_voters_ = std::move(reply.voters);
  }
  commit_lsn_ = std::max(commit_lsn_, *reply.commit_lsn);
  if (!reply.is_recovering) current_members_.push_back(sender);
  const LogPosition& finding = reply.last_finding;
  if (finding.index != 0 && std::ranges::count(last_findings_, finding) == 0) {
    last_findings_.insert(
        std::ranges::upper_bound(last_findings_, finding.index, {}, &LogPosition::index), finding);
  }
}

bool LeaseQuorum::is_complete() const {
  const size_t current_count = std::ranges::count_if(best_voters_, [&](const LogMember& voter) {
    return find_member(current_members_, voter) != nullptr;
  });
  return current_count >= get_majority(best_voters_.size());
}

}  // namespace pagestore
