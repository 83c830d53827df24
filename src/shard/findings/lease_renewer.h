#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "shard/findings/lease_quorum.h"
#include "shard/findings/read_lease.h"
#include "shard/ingest/stream_channels.h"

namespace pagestore {

// Requests the read leases of one worker's open replicas. The replicas of a database share each
// grant, and the databases share the requests to each log worker. Has no timer and no connection
// without a ReadLease, and outlives all of them.
class LeaseRenewer {
 public:
  static constexpr Duration kRenewalInterval = kReadLeaseDuration / 5;
  static constexpr Duration kMinRequestInterval = 50ms;  // For one database.

  LeaseRenewer(Runtime& runtime, RpcEndpoint& endpoint, StreamChannels& stream_channels)
      : runtime_(runtime), endpoint_(endpoint), stream_channels_(stream_channels) {}
  ~LeaseRenewer();

  // lease gets the database's latest grant at once, if another replica is open.
  void add_lease(ReadLease& lease);
  void remove_lease(ReadLease& lease);
  // Requests a grant before the next renewal.
  void request_grant(DatabaseId database_id);

 private:
  struct DatabaseLeases {
    std::vector<ReadLease*> leases;
    LeaseGrant grant;
    TimePoint request_time = TimePoint::min();
  };
  // One database's request to all of its log replicas.
  struct Round {
    DatabaseId database_id = DatabaseId::kNone;
    LeaseGrant grant;
    LeaseQuorum quorum;
  };
  using Batch = std::vector<std::shared_ptr<Round>>;
  // Not shared, so that no reply waits behind a stream's frames.
  struct Connection {
    RpcChannelPtr channel;
    TimePoint use_time;
  };

  Task<> run_renewals();
  Task<> send_queued_requests();
  Task<> send_batch(Address address, Batch batch);
  void distribute_grant(Round& round);

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  StreamChannels& stream_channels_;
  absl::btree_map<DatabaseId, DatabaseLeases> databases_;
  absl::btree_set<DatabaseId> queued_ids_;
  std::map<Address, Connection> connections_;
  TaskGroup renewal_task_;
  TaskGroup tasks_;
};

}  // namespace pagestore
