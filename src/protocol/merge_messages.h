// The merge of two adjacent shards.
#pragma once

#include "net/rpc.h"
#include "protocol/manifest_pointer.h"

namespace pagestore {

// To the active controller. Returns when the merge has finished, and kConflict if it was aborted.
struct MergeShardsRequest {
  static constexpr uint16_t kType = 60;
  struct Response {
    ShardInfo shard;  // Its start_lsn is the cutover LSN.
    DatabaseRoute route;
  };

  uint64_t request_token = 0;  // Random. A repetition waits for, or reports, the same merge.
  std::string name;
  ShardId shard_id = ShardId::kNone;
  ShardId adjacent_id = ShardId::kNone;        // On either side of shard_id.
  DatabaseId database_id = DatabaseId::kNone;  // As in GetRouteRequest.
};

// What the first manifest of a merged shard is built from.
struct MergePlan {
  struct Parent {
    HashRange range;
    ManifestPointer pointer;
  };

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  uint32_t stripe_size_pages = 0;
  Parent left;
  Parent right;
};

// To any shard worker, which runs StorageEngine::build_merged_shard. A repetition waits for the
// same job, which is cancelled when the repetitions stop.
struct BuildMergedShardRequest {
  static constexpr uint16_t kType = 360;
  static constexpr Duration kMaxWait = 200ms;
  using Response = std::optional<ManifestPointer>;  // Absent if the job runs on after kMaxWait.

  uint64_t job_token = 0;  // Random.
  MergePlan plan;
};

}  // namespace pagestore
