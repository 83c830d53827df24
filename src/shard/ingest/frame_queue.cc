#include "shard/ingest/frame_queue.h"

namespace pagestore {
namespace {

// A leader never replaces its own entries, so a commit implies that of the earlier entries of the
// same epoch. It implies nothing about those of other epochs.
bool implies_commit(const LogPosition& commit_position, const LogPosition& position) {
  return position.epoch == commit_position.epoch && position.index <= commit_position.index;
}

}  // namespace

void FrameQueue::add_frame(const StreamFrame& frame, const StreamFrame::Batch* batch) {
  CHECK(frame.from == get_end_position(frame.from), "from={}", frame.from);
  frames_.push_back({.from = frame.from,
                     .to = frame.to,
                     .is_live = true,
                     .delegation = frame.delegation,
                     .is_early = frame.is_early && !implies_commit(proven_position_, frame.to)});
  if (batch != nullptr) frames_.back().batches.push_back(*batch);
}

void FrameQueue::discard_early_frames() {
  while (!frames_.empty() && frames_.back().is_early) frames_.pop_back();
}

void FrameQueue::add_proof(const CommitProof& proof) {
  if (proof_key_ != 0 && proof.position.index > proven_position_.index &&
      proof == make_commit_proof(proof_key_, proof.position)) {
    proven_position_ = proof.position;
    record_commit(proof.position);
  }
}

void FrameQueue::record_commit(const LogPosition& position) {
  for (StreamFrame& frame : frames_) {
    if (implies_commit(position, frame.to)) frame.is_early = false;
  }
}

StreamFrame FrameQueue::take_frame() {
  CHECK(has_committed_frame());
  StreamFrame frame = std::move(frames_.front());
  frames_.pop_front();
  return frame;
}

}  // namespace pagestore
