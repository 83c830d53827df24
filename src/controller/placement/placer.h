#pragma once

#include "controller/catalog.h"
#include "controller/health/server_monitor.h"

namespace pagestore {

// Returns the active partitions of the logical shard of partition_id in ascending order of hash, or
// only partition_id if that is sealed or its logical shard is staged.
[[nodiscard]] std::vector<ShardId> list_sibling_ids(const ShardMap& map, ShardId partition_id);

// Chooses workers for new replicas. Among the servers that accept replicas it prefers one outside
// the zones of the other replicas, and then the least loaded one. In a large fleet it compares a
// random sample, so that a choice costs the same for any number of servers.
class Placer {
 public:
  Placer(Runtime& runtime, const Catalog& catalog, const ServerMonitor& monitor)
      : runtime_(runtime), catalog_(catalog), monitor_(monitor) {}

  // Returns true if the server is up, and not draining, lost or degraded.
  [[nodiscard]] bool accepts_replicas(const std::string& node_name) const;
  // Returns true if the shard server accepts replicas, and is not cut off from log.
  [[nodiscard]] bool can_serve_log(const std::string& node_name, const LogRecord& log) const;

  // See compute_reserved_loads.
  void set_reserved_loads(std::map<WorkerId, double> loads) { reserved_loads_ = std::move(loads); }
  // Returns the shard worker's load after the promotion of its warm replicas.
  [[nodiscard]] double get_committed_load(const WorkerId& worker) const;
  // Returns the workers that those promotions would saturate.
  [[nodiscard]] std::vector<WorkerId> list_overcommitted_workers() const;

  // Returns how many of replicas, except the one on excluded_name, are in the zone of node_name.
  [[nodiscard]] size_t count_replicas_in_zone(const std::vector<WorkerId>& replicas,
                                              const std::string& node_name,
                                              const std::string& excluded_name = {}) const;
  [[nodiscard]] bool is_in_writer_zone(const LogRecord& log, const std::string& node_name) const {
    return !log.writer_zone->empty() &&
           catalog_.find_server(node_name)->record.node.zone == *log.writer_zone;
  }
  // Returns true unless moving a replica from source_name to target_name adds to a shared zone.
  [[nodiscard]] bool keeps_zone_spread(const std::vector<WorkerId>& replicas,
                                       const std::string& source_name,
                                       const std::string& target_name) const;

  // Each returns a worker on another server than those of other_replicas, if there is one.
  [[nodiscard]] std::optional<WorkerId> choose_log_worker(
      const std::vector<WorkerId>& other_replicas) const;
  // Also spreads the shards of database over servers and workers, and omits the servers that are
  // cut off from its log.
  [[nodiscard]] std::optional<WorkerId> choose_shard_worker(
      const DatabaseRecord& database, const std::vector<WorkerId>& other_replicas) const;
  [[nodiscard]] static WorkerId choose_log_worker_on(const CatalogServer& server);
  // Avoids the workers of the siblings of partition_id.
  [[nodiscard]] WorkerId choose_shard_worker_on(const DatabaseRecord& database,
                                                const CatalogServer& server,
                                                ShardId partition_id = ShardId::kNone) const;
  // As choose_shard_worker, but prefers the servers of the siblings of partition.
  [[nodiscard]] std::optional<WorkerId> choose_partition_worker(
      const DatabaseRecord& database, const ShardRecord& partition,
      const std::vector<WorkerId>& other_replicas) const;
  // Returns the partition's replica on the server, if it has one.
  [[nodiscard]] WorkerId choose_partition_worker_on(const DatabaseRecord& database,
                                                    const ShardRecord& partition,
                                                    const std::string& node_name) const;

 private:
  using CostFunction = absl::AnyInvocable<double(const CatalogServer&, uint32_t) const>;

  struct RecentChoices {
    double count = 0;
    TimePoint time;
  };

  // Returns how often the worker has been chosen in the last seconds, with exponential decay.
  [[nodiscard]] double count_recent_choices(const WorkerId& worker) const;
  // Like accepts_replicas, but the server may be degraded.
  [[nodiscard]] bool is_in_service(const std::string& node_name) const;
  [[nodiscard]] CostFunction make_log_cost() const;
  [[nodiscard]] CostFunction make_shard_cost(const DatabaseRecord& database,
                                             ShardId partition_id = ShardId::kNone) const;
  [[nodiscard]] bool is_partitioned(const CatalogServer& server, const LogRecord& log) const;
  [[nodiscard]] std::vector<const CatalogServer*> sample_candidates(
      NodeRole role, const std::vector<WorkerId>& other_replicas) const;
  [[nodiscard]] std::optional<WorkerId> choose_worker(
      const std::vector<const CatalogServer*>& candidates,
      const std::vector<WorkerId>& other_replicas, const CostFunction& get_cost) const;
  [[nodiscard]] static WorkerId choose_worker_on(const CatalogServer& server,
                                                 const CostFunction& get_cost);

  Runtime& runtime_;
  const Catalog& catalog_;
  const ServerMonitor& monitor_;
  std::map<WorkerId, double> reserved_loads_;
  // The catalog and the loads show a choice only later, so concurrent choices would all coincide.
  mutable std::map<WorkerId, RecentChoices> recent_choices_;
};

}  // namespace pagestore
