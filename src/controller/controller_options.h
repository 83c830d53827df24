#pragma once

#include "runtime/scheduler.h"

namespace pagestore {

// No value affects correctness; they trade recovery time against needless moves.
struct ControllerOptions {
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
  // Downtime after which a server's log replicas are rebuilt on other servers.
  Duration log_replacement_delay = 5min;

  // A shard gets a second replica when it has served this rate for warm_replica_delay; 0 disables
  // it. The replica is removed after warm_replica_idle_timeout below a quarter of the rate.
  uint32_t warm_replica_reads_per_second = 500;
  Duration warm_replica_delay = 3s;
  Duration warm_replica_idle_timeout = 2min;

  // A split or migration whose new replicas have not caught up in this time is abandoned.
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
};

}  // namespace pagestore
