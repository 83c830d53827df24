#pragma once

#include <string>

namespace pagestore {

// The followers that relieve a leader whose network link is the limit, by node name. An empty name
// stands for the leader. It is only a preference: any replica may stream and archive.
struct LogDelegation {
  std::string primary_source;    // Streams to the primaries of shards.
  std::string secondary_source;  // Streams to their secondaries, and uploads the archive.
  bool leader_archives = false;  // Because secondary_source has stalled.

  friend bool operator==(const LogDelegation&, const LogDelegation&) = default;
};

}  // namespace pagestore
