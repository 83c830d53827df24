// Lets a read carry the news of a commit from the leader to a shard. See journal/early-frames.md.
#pragma once

#include "protocol/log_entry.h"

namespace pagestore {

// A leader's statement that position is committed. The default value states nothing.
struct CommitProof {
  LogPosition position;
  uint64_t mac = 0;

  friend bool operator==(const CommitProof&, const CommitProof&) = default;
};

// proof_key is LogDelegation::proof_key. No client knows it, so none can make a shard ingest an
// uncommitted entry.
[[nodiscard]] CommitProof make_commit_proof(uint64_t proof_key, const LogPosition& position);

}  // namespace pagestore
