#pragma once

#include "controller/displaced_shards.h"
#include "controller/load_tracker.h"
#include "controller/repair_queue.h"
#include "controller/shard_migrator.h"

namespace pagestore {

// Spreads replicas over zones, and evens out the numbers of shard primaries, log replicas and log
// leaderships for each worker. It runs once after servers have joined, returned or left, and after
// a takeover. It moves a busy shard only back to its former server, and prefers idle logs.
class Rebalancer {
 public:
  Rebalancer(const TermContext& context, const LoadTracker& loads, const RepairQueue& repairs,
             ShardMigrator& migrator);

  // Makes sure that a rebalancing starts after rebalance_delay.
  void on_availability_change();
  [[nodiscard]] DisplacedShards& get_displaced_shards() { return displaced_shards_; }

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

  Task<> run_rebalancings();
  // Moves at most one member of each log. Returns true if it has moved any.
  Task<bool> spread_over_zones();
  [[nodiscard]] bool is_available(const std::string& node_name) const;
  Task<> return_displaced_shards(std::string node_name);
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
  const LoadTracker& loads_;
  const RepairQueue& repairs_;
  ShardMigrator& migrator_;
  DisplacedShards displaced_shards_{context_};
  // When the oldest and the newest change that no rebalancing has followed yet are due.
  TimePoint first_due_time_ = TimePoint::max();
  TimePoint last_due_time_;
  TaskGroup tasks_;
};

}  // namespace pagestore
