#pragma once

#include <list>

#include "protocol/commit_proof.h"
#include "protocol/stream_messages.h"

namespace pagestore {

// The consecutive live frames that one replica has received and not ingested: first the committed
// ones, and then the early ones whose commit it does not know yet.
class FrameQueue {
 public:
  // Keeps frame with only batch, which may be null. frame has no map and no finding.
  void add_frame(const StreamFrame& frame, const StreamFrame::Batch* batch);
  void discard_all_frames() { frames_.clear(); }
  void discard_early_frames();

  void set_proof_key(uint64_t proof_key) { proof_key_ = proof_key; }
  // Ignores a proof that does not match the key, such as one of another leader.
  void add_proof(const CommitProof& proof);
  // position comes from a log replica.
  void record_commit(const LogPosition& position);
  [[nodiscard]] const LogPosition& get_proven_position() const { return proven_position_; }

  [[nodiscard]] size_t get_frame_count() const { return frames_.size(); }
  [[nodiscard]] LogPosition get_end_position(const LogPosition& store_position) const {
    return frames_.empty() ? store_position : frames_.back().to;
  }
  [[nodiscard]] bool has_committed_frame() const {
    return !frames_.empty() && !frames_.front().is_early;
  }
  // Requires has_committed_frame.
  StreamFrame take_frame();

 private:
  std::list<StreamFrame> frames_;
  uint64_t proof_key_ = 0;
  LogPosition proven_position_;  // A proof can arrive before its frame.
};

}  // namespace pagestore
