#pragma once

#include "protocol/shard_messages.h"

namespace pagestore {

struct ShardManifest {
  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  ManifestPointer pointer;
};

// From the controller to a shard worker, which need not host the shards. Returns the indexes of the
// manifests of which the worker's disk has an intact copy.
struct FindManifestCopiesRequest {
  static constexpr uint16_t kType = 313;
  using Response = std::vector<uint32_t>;

  std::vector<ShardManifest> manifests;
};

}  // namespace pagestore
