#pragma once

#include "controller/health/activity_tracker.h"
#include "controller/health/load_tracker.h"
#include "controller/placement/move_admission.h"
#include "controller/placement/shard_migrator.h"

namespace pagestore {

// Spreads replicas over zones, and evens out the numbers of shard primaries, log replicas and log
// leaderships for each worker. It moves no busy shard, and prefers idle logs. Reconciler decides
// when.
class Rebalancer {
 public:
  using ServerFilter = absl::AnyInvocable<bool(const std::string&) const>;

  // Counts are compared among the servers for which is_available holds.
  Rebalancer(const TermContext& context, const MoveAdmission& admission, const LoadTracker& loads,
             const ActivityTracker& activity, ShardMigrator& migrator, ServerFilter is_available)
      : context_(context),
        admission_(admission),
        loads_(loads),
        activity_(activity),
        migrator_(migrator),
        is_available_(std::move(is_available)) {}

  Task<> balance_zones_and_logs();
  Task<> balance_shard_counts() { return balance_counts(MoveKind::kShardPrimary); }
  Task<Status> move_primary(const MigrateShardRequest& request) {
    return run_move(MoveKind::kShardPrimary, {request.database_id, request.source_node_name,
                                              request.target_node_name, request.shard_id});
  }

 private:
  enum class MoveKind : uint8_t { kShardPrimary, kLogReplica, kLogLeader };
  struct Move {
    DatabaseId database_id = DatabaseId::kNone;
    std::string source_name;
    std::string target_name;
    ShardId shard_id = ShardId::kNone;
  };
  struct ServerCount {
    const CatalogServer* server = nullptr;
    int64_t count = 0;

    // Returns count + change for each worker.
    [[nodiscard]] double get_density(int change = 0) const;
  };
  using MovedKeys = absl::btree_set<ShardKey>;  // A log has ShardId::kNone.
  struct Plan {
    MoveKind kind = MoveKind::kShardPrimary;
    std::vector<ServerCount> counts;  // Including the planned moves.
    MovedKeys moved_keys;
    std::set<std::pair<std::string, std::string>> exhausted_pairs;  // Of source and target.
  };

  // Moves at most one member of each log. Returns true if it has moved any.
  Task<bool> spread_over_zones();
  Task<> balance_counts(MoveKind kind);
  [[nodiscard]] std::vector<ServerCount> count_by_server(MoveKind kind) const;
  Task<std::optional<Move>> plan_move(Plan& plan) const;
  [[nodiscard]] std::optional<Move> find_move(MoveKind kind, const CatalogServer& source,
                                              const std::string& target_name,
                                              const MovedKeys& moved_keys) const;
  [[nodiscard]] std::optional<ShardId> find_movable_shard(const DatabaseRecord& database,
                                                          const Move& move,
                                                          const MovedKeys& moved_keys) const;
  [[nodiscard]] bool is_log_stable(const LogRecord& log) const;
  [[nodiscard]] bool can_move_log(MoveKind kind, const LogRecord& log, const Move& move) const;
  [[nodiscard]] std::optional<Move> find_log_zone_move(const DatabaseRecord& database) const;
  // Returns true if it has replaced a secondary replica.
  bool spread_shard_replicas(DatabaseRecord& database) const;
  Task<Status> run_move(MoveKind kind, Move move);
  Task<Status> run_log_move(MoveKind kind, Move move);

  const TermContext& context_;
  const MoveAdmission& admission_;
  const LoadTracker& loads_;
  const ActivityTracker& activity_;
  ShardMigrator& migrator_;
  ServerFilter is_available_;
};

}  // namespace pagestore
