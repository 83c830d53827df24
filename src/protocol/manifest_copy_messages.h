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

// From the controller to a degraded shard worker. Returns the manifests of its
// primaries with a read that cannot fetch a block.
struct ListStalledPrimariesRequest {
  static constexpr uint16_t kType = 314;
  using Response = std::vector<ShardManifest>;
};

enum class FileCacheState : uint8_t { kAbsent, kPartial, kComplete };

// Like FindManifestCopiesRequest. Returns for each manifest the state of each of
// its files on the worker's disk, or no states if that lacks the manifest.
struct GetFileCacheStatesRequest {
  static constexpr uint16_t kType = 315;
  using Response = std::vector<std::vector<FileCacheState>>;

  std::vector<ShardManifest> manifests;
};

}  // namespace pagestore
