#pragma once

#include <algorithm>
#include <string>

#include "runtime/scheduler.h"

namespace pagestore {

constexpr size_t kMaxPartitionCount = 8;

// No value affects correctness; they trade recovery time against needless moves.
struct ControllerOptions {
  std::string http_address;  // To which standbys redirect while this controller is active.

  // The active controller writes to etcd at least this often.
  Duration renewal_interval = 250ms;
  // A standby takes over when the active one has neither written nor answered for this long.
  Duration takeover_timeout = 1250ms;

  // Each server gets one ping in this interval; its workers take turns.
  Duration ping_interval = 100ms;
  // Silence after which a server loses its log leaderships, and its primaries to warm replicas.
  Duration suspicion_timeout = 300ms;
  // Downtime after which a server's shards move to other servers. Doubled while it is restarting.
  Duration shard_failover_delay = 2s;
  // While the servers that are down have more databases than this in sum, an idle database fails
  // over only when it is used, or after idle_repair_delay (placement/deferred_repairs.h).
  size_t max_prompt_repair_count = 512;
  Duration idle_repair_delay = 60s;
  // The shards of a log with this rate start to move at the suspicion. A restart would have to
  // replay as much log as a new replica, and the backlog grows with each second.
  uint64_t busy_log_bytes_per_second = 4'000'000;
  // Downtime after which a server's log replicas are rebuilt on other servers.
  Duration log_replacement_delay = 5min;

  // A shard gets a second replica when it has served this rate for warm_replica_delay; 0 disables
  // it. The replica is removed after warm_replica_idle_timeout below a quarter of the rate.
  uint32_t warm_replica_reads_per_second = 500;
  Duration warm_replica_delay = 3s;
  Duration warm_replica_idle_timeout = 2min;

  // A load of 1 is either of these rates, each of which saturates one worker of a shard server.
  uint64_t worker_reads_per_second = 60'000;
  uint64_t worker_ingest_bytes_per_second = 200'000'000;
  // How long a shard is hot before the controller splits it (load_balancer.h).
  Duration hot_shard_delay = 3s;
  // How long the shards at the cut of such a split are cold before they merge
  // (cold_shard_policy.h).
  Duration cold_shard_delay = 1h;
  uint64_t max_shard_bytes = uint64_t{256} << 30;
  size_t max_load_operation_count = 4;  // Concurrent splits and migrations; 0 disables them.

  // Of one shard, each on its own worker (partition_policy.h); 1 disables divisions.
  size_t max_partition_count = kMaxPartitionCount;
  // How long a partition is busy before it divides. This spans two reports of its worker.
  Duration division_delay = 1500ms;
  Duration rejoin_delay = 10s;  // How long two partitions are cold, at least, before they rejoin.

  // A log worker that leads less than this keeps its logs: a quarter of what saturates it.
  uint64_t min_balanced_log_bytes_per_second = 60'000'000;

  // A rebalancing starts this long after a server has joined, returned or left.
  Duration rebalance_delay = 2min;
  size_t max_rebalance_move_count = 16;  // Concurrent, of each kind; 0 disables rebalancing.

  // A migration whose new replicas have not caught up in this time is abandoned.
  Duration catch_up_timeout = 10min;
  // Replicas that have caught up take over after this time, even if they are not warm.
  Duration warm_up_timeout = 20s;
  // How long a replaced replica keeps answering clients that have the old route.
  Duration replica_removal_delay = 1s;
  size_t max_concurrent_split_count = 16;
  size_t max_concurrent_drain_count = 64;  // Shard replicas.

  // The period of retention and object collection in a database that is changing.
  Duration collection_interval = 30s;
  // A deleted database's objects are listed again after this time, to catch uploads in flight.
  Duration deletion_grace_period = 60s;

  // A migration costs more than a split, and an import should end without either.
  [[nodiscard]] Duration get_overloaded_worker_delay() const { return 5 * hot_shard_delay; }
  [[nodiscard]] Duration get_bulk_load_delay() const { return 40 * hot_shard_delay; }
  [[nodiscard]] Duration get_bulk_division_delay() const { return 4 * division_delay; }
  [[nodiscard]] double compute_load(uint64_t reads_per_second, uint64_t bytes_per_second) const {
    const auto divide = [](uint64_t rate, uint64_t capacity) {
      return static_cast<double>(rate) / static_cast<double>(std::max<uint64_t>(capacity, 1));
    };
    return divide(reads_per_second, worker_reads_per_second) +
           divide(bytes_per_second, worker_ingest_bytes_per_second);
  }
};

}  // namespace pagestore
