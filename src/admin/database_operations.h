// Operations on a database. Each result is the document that docs/openapi.yaml describes.
#pragma once

#include "admin/admin_session.h"
#include "admin/snapshot/restore_point.h"
#include "protocol/admin_messages.h"
#include "protocol/merge_messages.h"

namespace pagestore {

[[nodiscard]] Json describe_database_summary(const DatabaseSummary& summary);
// shard is a logical shard.
[[nodiscard]] Json describe_shard(const DatabaseRoute& route, const ShardInfo& shard);
// Returns false for an aborted child, and for a parent that ends below the retention LSN.
[[nodiscard]] bool is_listed_shard(const DatabaseRoute& route, const ShardInfo& shard);
// Returns null while the replica has not loaded its manifest, and so does not know its size.
[[nodiscard]] Json describe_stored_bytes(const ShardStatus& status);
Result<StripeHash> parse_stripe_hash(std::string_view text);

// Returns null for a database that is no branch.
[[nodiscard]] Json describe_branch(const DatabaseRoute& route);
// Has the latencies of an idle database.
Task<Result<Json>> describe_database(Database& database);
// Also measures the latencies.
Task<Result<Json>> describe_active_database(RpcEndpoint& endpoint, Database& database);
[[nodiscard]] Json describe_validation(const Validation& validation,
                                       std::string_view database_name);
// Asks every replica of every shard. One that does not answer has an "error".
Task<Json> describe_replicas(AdminSession session, DatabaseRoute route);
// Unless is_forced, returns kConflict if the database has a live writer, and fails if its log does
// not answer.
Task<Result<Json>> delete_database(AdminSession session, Database& database, bool is_forced);
// Sets request.parent_id and request.lsn.
Task<Result<Json>> create_branch(AdminSession session, Database& parent, HistoryTarget target,
                                 CreateBranchRequest request);
Task<Result<Json>> lease_lsn(AdminSession session, LeaseLsnRequest request);

// These return when the operation has finished.
Task<Result<Json>> split_shard(AdminSession session, SplitShardRequest request);
Task<Result<Json>> merge_shards(AdminSession session, MergeShardsRequest request);
// An empty target_name lets the controller choose.
Task<Result<Json>> migrate_shard(AdminSession session, DatabaseRoute route, ShardId shard_id,
                                 std::string target_name);

}  // namespace pagestore
