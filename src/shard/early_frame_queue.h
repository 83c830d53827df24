#pragma once

#include <list>

#include "protocol/commit_proof.h"
#include "protocol/stream_messages.h"

namespace pagestore {

// Holds one replica's early frames outside its store until their entries are known to be committed.
class EarlyFrameQueue {
 public:
  // Keeps frame with only batch, which may be null. Ignores it unless it starts at the end of the
  // last frame, or at store_position if there is none.
  void add_frame(const StreamFrame& frame, const StreamFrame::Batch* batch,
                 const LogPosition& store_position);
  void discard_frames() { frames_.clear(); }

  void set_proof_key(uint64_t proof_key) { proof_key_ = proof_key; }
  // Ignores a proof that does not match the key, such as one of another leader.
  void add_proof(const CommitProof& proof);
  // position comes from a log replica.
  void record_commit(const LogPosition& position);
  [[nodiscard]] Lsn get_commit_lsn() const { return commit_position_.lsn; }

  // Removes and returns the first frame if it is committed.
  std::optional<StreamFrame> take_committed_frame();

 private:
  std::list<StreamFrame> frames_;
  uint64_t proof_key_ = 0;
  LogPosition commit_position_;
};

}  // namespace pagestore
