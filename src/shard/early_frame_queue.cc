#include "shard/early_frame_queue.h"

namespace pagestore {

void EarlyFrameQueue::add_frame(const StreamFrame& frame, const StreamFrame::Batch* batch,
                                const LogPosition& store_position) {
  if (frame.from != (frames_.empty() ? store_position : frames_.back().to)) return;
  StreamFrame& copy = frames_.emplace_back(StreamFrame{
      .from = frame.from, .to = frame.to, .is_live = true, .delegation = frame.delegation});
  if (batch != nullptr) copy.batches.push_back(*batch);
}

void EarlyFrameQueue::add_proof(const CommitProof& proof) {
  if (proof_key_ != 0 && proof.position.index > commit_position_.index &&
      proof == make_commit_proof(proof_key_, proof.position)) {
    commit_position_ = proof.position;
  }
}

void EarlyFrameQueue::record_commit(const LogPosition& position) {
  if (position.index > commit_position_.index) commit_position_ = position;
}

// A leader never replaces its own entries, so a commit implies that of the earlier entries of the
// same epoch. It implies nothing about those of other epochs.
std::optional<StreamFrame> EarlyFrameQueue::take_committed_frame() {
  if (frames_.empty() || frames_.front().to.epoch != commit_position_.epoch ||
      frames_.front().to.index > commit_position_.index) {
    return std::nullopt;
  }
  StreamFrame frame = std::move(frames_.front());
  frames_.pop_front();
  return frame;
}

}  // namespace pagestore
