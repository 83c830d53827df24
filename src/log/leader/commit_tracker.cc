#include "log/leader/commit_tracker.h"

#include <algorithm>

#include "base/result.h"
#include "log/log_state.h"

namespace pagestore {
namespace {

// Returns the highest value that a majority of values has reached.
uint64_t find_quorum_value(VoterValues<uint64_t> values) {
  CHECK(!values.empty());
  std::ranges::sort(values, std::greater());
  return values[get_majority(values.size()) - 1];
}

}  // namespace

void CommitTracker::start_epoch(uint64_t commit_index, uint64_t first_own_index) {
  CHECK(commit_index <= first_own_index, "commit_index={} first_own_index={}", commit_index,
        first_own_index);
  commit_index_ = commit_index;
  first_own_index_ = first_own_index;
}

bool CommitTracker::apply_progress(std::span<const VoterProgress> voters, uint64_t last_index) {
  CHECK(commit_index_ <= last_index, "commit_index={} last_index={}", commit_index_, last_index);
  VoterValues<uint64_t> durable_indexes;
  VoterValues<uint64_t> rounds;
  for (const VoterProgress& voter : voters) {
    CHECK(voter.durable_index <= voter.synced_index && voter.synced_index <= last_index,
          "durable_index={} synced_index={} last_index={}", voter.durable_index, voter.synced_index,
          last_index);
    CHECK(voter.confirmed_round <= current_round_, "confirmed_round={} current_round={}",
          voter.confirmed_round, current_round_);
    durable_indexes.push_back(voter.durable_index);
    rounds.push_back(voter.confirmed_round);
  }
  confirmed_round_ = std::max(confirmed_round_, find_quorum_value(std::move(rounds)));
  // Without the ends, damage of every copy would look like a power loss during the write.
  const uint64_t index = find_quorum_value(std::move(durable_indexes));
  if (index < first_own_index_ || index <= commit_index_) return false;
  commit_index_ = index;
  return true;
}

}  // namespace pagestore
