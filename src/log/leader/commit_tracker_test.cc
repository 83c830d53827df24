#include "log/leader/commit_tracker.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

using Progress = std::vector<VoterProgress>;

CommitTracker make_tracker(uint64_t commit_index, uint64_t first_own_index) {
  CommitTracker tracker;
  tracker.start_epoch(commit_index, first_own_index);
  return tracker;
}

TEST(CommitTrackerTest, CommitsWhatDurableEndsOfMajorityCover) {
  CommitTracker tracker = make_tracker(0, 1);
  EXPECT_FALSE(tracker.apply_progress(Progress{{9, 9}, {9, 0}, {9, 0}}, 9));
  EXPECT_TRUE(tracker.apply_progress(Progress{{9, 9}, {9, 4}, {9, 2}}, 9));
  EXPECT_EQ(tracker.get_commit_index(), 4);
  // Four voters need three.
  EXPECT_TRUE(tracker.apply_progress(Progress{{9, 9}, {9, 8}, {9, 5}, {9, 2}}, 9));
  EXPECT_EQ(tracker.get_commit_index(), 5);
}

TEST(CommitTrackerTest, InheritedEntriesCommitOnlyWithEntryOfOwnEpoch) {
  CommitTracker tracker = make_tracker(2, 7);
  EXPECT_FALSE(tracker.apply_progress(Progress{{7, 6}, {7, 6}, {7, 6}}, 7));
  EXPECT_EQ(tracker.get_commit_index(), 2);
  EXPECT_TRUE(tracker.apply_progress(Progress{{7, 7}, {7, 7}, {}}, 7));
  EXPECT_EQ(tracker.get_commit_index(), 7);
}

TEST(CommitTrackerTest, RestartedVoterLowersNeitherCommitIndexNorRound) {
  CommitTracker tracker = make_tracker(0, 1);
  const uint64_t round = tracker.start_confirmation_round();
  EXPECT_TRUE(tracker.apply_progress(Progress{{5, 5, round}, {5, 5, round}, {}}, 5));
  const uint64_t next_round = tracker.start_confirmation_round();
  EXPECT_FALSE(tracker.apply_progress(Progress{{5, 5, next_round}, {}, {}}, 5));
  EXPECT_EQ(tracker.get_commit_index(), 5);
  EXPECT_EQ(tracker.get_confirmed_round(), round);
}

TEST(CommitTrackerDeathTest, AbortsIfVoterIsAheadOfLeaderOrOfItsOwnSync) {
  CommitTracker tracker = make_tracker(0, 1);
  EXPECT_DEATH(tracker.apply_progress(Progress{{6, 5}}, 5), "synced_index=6 last_index=5");
  EXPECT_DEATH(tracker.apply_progress(Progress{{4, 5}}, 5), "durable_index=5 synced_index=4");
  EXPECT_DEATH(tracker.apply_progress(Progress{{5, 5, 1}}, 5), "confirmed_round=1");
}

}  // namespace
}  // namespace pagestore
