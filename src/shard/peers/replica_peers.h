#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "client/peer_monitor.h"
#include "metadata/worker_context.h"
#include "shard/peers/copy_link.h"
#include "storage/cache/peer_source.h"
#include "storage/storage_options.h"

namespace pagestore {

// Reads layer files from the workers that have, or recently had, a replica of one of this worker's
// shards. A former replica's files stay in its disk cache, so it can serve the rest of a migration.
class ReplicaPeers final : public PeerSource {
 public:
  ReplicaPeers(const WorkerContext& context, const StorageOptions& options)
      : context_(context),
        chunk_bytes_(options.fetch_chunk_bytes),
        scan_bytes_(options.scan_fetch_bytes),
        monitor_(context.runtime, context.endpoint) {}

  void apply_route(const DatabaseRoute& route);
  Task<Result<Buffer>> read_range(ReadCachedRangeRequest request, bool is_urgent) override;

 private:
  struct Peer {
    Address address;
    std::vector<ShardId> writer_ids;  // The shards that overlap the common one.
    TimePoint expiry_time = TimePoint::max();
  };

  struct MissSeries {
    size_t count = 0;
    TimePoint next_trial_time = TimePoint::min();
  };

  // Returns the present peers first, and among those the primaries.
  [[nodiscard]] std::vector<Address> list_holders(const std::string& object_name) const;
  Task<Result<Buffer>> call_peer(Address address, const ReadCachedRangeRequest& request,
                                 bool is_urgent);
  Task<> fail_on_outage(Address address, Duration max_outage_duration,
                        Promise<Result<Buffer>> promise);
  void remove_expired_peers();

  const WorkerContext& context_;
  const size_t chunk_bytes_;
  const size_t scan_bytes_;
  PeerMonitor monitor_;
  std::map<Address, CopyLink> copy_links_;
  absl::btree_map<DatabaseId, std::vector<Peer>> peers_;
  absl::btree_map<Address, MissSeries> miss_series_;  // Since the last hit of each peer.
  TimePoint next_removal_time_;
};

}  // namespace pagestore
