#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>

namespace pagestore {

// What a leader knows of one voter, itself included. All zero for a recovering one.
struct VoterProgress {
  uint64_t synced_index = 0;
  uint64_t durable_index = 0;    // The durable end of the voter's journal covers it.
  uint64_t confirmed_round = 0;  // The last confirmation round that the voter has answered.
};

// One value for each voter.
template <typename T>
using VoterValues = absl::InlinedVector<T, 5>;

// The commit rule of one leader in one epoch. Performs no I/O, and checks its invariants:
// commit index <= last index, and durable index <= synced index <= last index for each voter.
class CommitTracker {
 public:
  // Entries up to commit_index were committed by earlier leaders. Later ones are committed only
  // together with first_own_index, the first entry of this epoch.
  void start_epoch(uint64_t commit_index, uint64_t first_own_index);

  // Advances the commit index and the confirmed round to what a majority of voters has reached.
  // last_index is that of the leader's log. Returns true if the commit index has advanced.
  bool apply_progress(std::span<const VoterProgress> voters, uint64_t last_index);
  // Returns a round whose confirmation shows that no newer leader had committed before this call.
  uint64_t start_confirmation_round() { return ++current_round_; }

  [[nodiscard]] uint64_t get_first_own_index() const { return first_own_index_; }
  [[nodiscard]] uint64_t get_commit_index() const { return commit_index_; }
  [[nodiscard]] uint64_t get_current_round() const { return current_round_; }
  [[nodiscard]] uint64_t get_confirmed_round() const { return confirmed_round_; }

 private:
  uint64_t first_own_index_ = 0;
  uint64_t commit_index_ = 0;
  uint64_t current_round_ = 0;
  uint64_t confirmed_round_ = 0;
};

}  // namespace pagestore
