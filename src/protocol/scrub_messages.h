// The scrub request, which every worker of a log or shard server answers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

enum class FindingTarget : uint8_t {
  kCachedPage,
  kCachedLayer,
  kStoredLayer,
  kManifest,
  kJournal,
  kArchive,
  kPage,    // A key that failed verification.
  kBackup,  // Of the metadata. Only in the response to VerifyBackupsRequest.
};

// Corruption that a read, a background task or a scrub has detected.
struct Finding {
  FindingTarget target = FindingTarget::kPage;
  DatabaseId database_id = DatabaseId::kNone;  // kNone for a journal segment.
  std::string name;                            // An object, a key or a log position.
  std::string cause;
  std::string repair_source;  // Empty while the corruption is not repaired.
  uint64_t unix_time_ms = 0;  // Of the detection.
};

struct ScrubReport {
  uint64_t incarnation = 0;  // Of the node. The other fields count from its start.
  bool is_running = false;
  uint64_t finished_pass_count = 0;
  uint64_t requested_pass_number = 0;  // The finished_pass_count that completes the request.
  // Of the last finished pass.
  uint64_t finish_unix_time_ms = 0;
  uint64_t verified_bytes = 0;
  std::string error;  // The first cause for which it skipped data; empty if there was none.
  std::vector<Finding> findings;  // The most recent ones, oldest first.
};

// Returns at once.
struct ScrubRequest {
  static constexpr uint16_t kType = 3;
  using Response = ScrubReport;

  DatabaseId database_id = DatabaseId::kNone;  // kNone selects every database.
  bool starts_pass = false;                    // Postpones a periodic pass that is running.
  uint64_t bytes_per_second = 0;               // Of that pass; 0 selects the worker's default.
};

// To a shard worker. Returns the databases of those shards that it has not scrubbed as their
// primary, in the pass first_pass_number or later. A log worker answers it for
// the logs that it leads, whose shard_id is ShardId::kNone.
struct ListSkippedDatabasesRequest {
  static constexpr uint16_t kType = 335;
  static constexpr size_t kMaxShardCount = 1024;
  using Response = std::vector<DatabaseId>;
  struct Shard {
    DatabaseId database_id = DatabaseId::kNone;
    ShardId shard_id = ShardId::kNone;
  };

  uint64_t first_pass_number = 0;
  std::vector<Shard> shards;
};

// To a shard worker. Returns the quarantine entries in the manifests of its primaries, in the order
// of database and shard. A response has all entries of a shard, and ends after kMinFindingCount.
struct ListQuarantineFindingsRequest {
  static constexpr uint16_t kType = 391;
  static constexpr size_t kMinFindingCount = 1024;
  using Shard = ListSkippedDatabasesRequest::Shard;
  struct Response {
    std::vector<Finding> findings;
    std::string error;                // Of the first manifest that could not be loaded, or empty.
    std::optional<Shard> last_shard;  // The next request's after_shard; absent at the end.
  };

  DatabaseId database_id = DatabaseId::kNone;  // kNone selects every database.
  Shard after_shard;
};

// To the controller. Verifies and repairs the next few backups of the metadata.
struct VerifyBackupsRequest {
  static constexpr uint16_t kType = 410;
  struct Response {
    std::vector<Finding> findings;
    DatabaseId last_id = DatabaseId::kNone;  // The next request's after_id; kNone at the end.
  };

  DatabaseId database_id = DatabaseId::kNone;  // kNone selects every database.
  DatabaseId after_id = DatabaseId::kNone;     // kNone includes the cluster's backup.
};

}  // namespace pagestore
