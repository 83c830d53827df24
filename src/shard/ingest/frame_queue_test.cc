#include "shard/ingest/frame_queue.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

constexpr uint64_t kProofKey = 7;

LogPosition make_position(uint64_t epoch, uint64_t index) { return {epoch, index, Lsn{index * 8}}; }

// The queue starts with the early frames of indexes 11 and 12 in epoch 2.
class FrameQueueTest : public testing::Test {
 protected:
  FrameQueueTest() {
    queue.set_proof_key(kProofKey);
    add_early_frame(2, 11);
    add_early_frame(2, 12);
  }

  void add_early_frame(uint64_t epoch, uint64_t index) {
    queue.add_frame({.from = queue.get_end_position(make_position(1, 10)),
                     .to = make_position(epoch, index),
                     .is_early = true},
                    nullptr);
  }

  FrameQueue queue;
};

TEST_F(FrameQueueTest, ProofCommitsNoLaterFrame) {
  queue.add_proof(make_commit_proof(kProofKey, make_position(2, 11)));
  EXPECT_EQ(queue.take_frame().to, make_position(2, 11));
  EXPECT_FALSE(queue.has_committed_frame());
}

TEST_F(FrameQueueTest, CommitInAnotherEpochCommitsNoFrame) {
  for (const LogPosition& position : {make_position(1, 12), make_position(3, 13)}) {
    queue.add_proof(make_commit_proof(kProofKey, position));
    EXPECT_EQ(queue.get_proven_position(), position);
    queue.record_commit(position);
    EXPECT_FALSE(queue.has_committed_frame());
  }
}

TEST_F(FrameQueueTest, ProofThatPrecedesFrameAppliesOnlyToItsEpoch) {
  queue.add_proof(make_commit_proof(kProofKey, make_position(3, 11)));
  for (const uint64_t epoch : {2, 3, 4}) {
    queue.discard_all_frames();
    add_early_frame(epoch, 11);
    EXPECT_EQ(queue.has_committed_frame(), epoch == 3);
  }
}

TEST_F(FrameQueueTest, IgnoresProofWithWrongOrZeroKey) {
  queue.add_proof(make_commit_proof(kProofKey + 1, make_position(2, 12)));
  queue.set_proof_key(0);
  queue.add_proof(make_commit_proof(0, make_position(2, 12)));
  EXPECT_FALSE(queue.has_committed_frame());
}

}  // namespace
}  // namespace pagestore
