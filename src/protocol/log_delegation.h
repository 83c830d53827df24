#pragma once

#include <cstdint>
#include <string>

namespace pagestore {

// The followers that relieve the leader of a busy log, by node name. An empty name
// stands for the leader. It is only a preference: any replica may stream and archive.
struct LogDelegation {
  std::string primary_source;    // Streams to the primaries of shards.
  std::string secondary_source;  // Streams to their secondaries, and uploads the archive.
  bool leader_archives = false;  // secondary_source has stalled, or would relieve no link.
  // The leader's secret for each CommitProof, which every source passes on to its shards; or 0.
  uint64_t proof_key = 0;

  [[nodiscard]] bool has_delegate() const {
    return !primary_source.empty() || !secondary_source.empty();
  }
  friend bool operator==(const LogDelegation&, const LogDelegation&) = default;
};

}  // namespace pagestore
