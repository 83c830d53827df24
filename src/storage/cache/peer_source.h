#pragma once

#include "protocol/shard_messages.h"

namespace pagestore {

// The disk caches of other shard servers, which answer much sooner than an object store.
class PeerSource {
 public:
  virtual ~PeerSource() = default;

  // Returns an unverified prefix of the range with at least request.min_bytes, or kNotFound.
  // is_urgent tells that a read waits, so a peer that is silent for some milliseconds is given up.
  virtual Task<Result<Buffer>> read_range(ReadCachedRangeRequest request, bool is_urgent) = 0;
};

}  // namespace pagestore
