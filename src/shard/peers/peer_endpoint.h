#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "metadata/worker_context.h"
#include "net/rpc_handlers.h"

namespace pagestore {

// The endpoint for the outgoing calls of a shard worker. Its channel to another shard server passes
// through a log worker while that path answers probes and the direct one does not.
class PeerEndpoint final : public RpcEndpoint {
 public:
  explicit PeerEndpoint(const WorkerContext& context);

  // Learns the addresses of shard workers and log workers.
  void apply_route(const DatabaseRoute& route);
  void remove_database(DatabaseId database_id);

  [[nodiscard]] RpcChannelPtr get_channel(const Address& address) override;
  [[nodiscard]] RpcChannelPtr open_channel(const Address& address) override {
    return context_.endpoint.open_channel(address);
  }
  Result<Address> listen(const Address& address) override {
    return context_.endpoint.listen(address);
  }
  void remove_handler(uint16_t type) override { context_.endpoint.remove_handler(type); }

 private:
  using MemberCounts = std::map<Address, size_t>;  // Of the logs that a log worker is a member of.
  struct Peer {
    RpcChannelPtr relay_channel;  // Null while calls are direct.
    TimePoint last_use_time;
    size_t relay_attempt_count = 0;
    bool is_monitored = false;
  };

  void set_handler(uint16_t type, FrameHandler handler) override;
  Task<> monitor_link(Address address, Peer& peer, RpcChannelPtr channel);
  Task<> maintain_relay(Address address, Peer& peer);

  const WorkerContext& context_;
  std::map<Address, Peer> peers_;
  // The members of the logs of this server's databases. Those of the latest route come first.
  std::vector<Address> relay_addresses_;
  MemberCounts member_counts_;
  absl::flat_hash_map<DatabaseId, absl::InlinedVector<MemberCounts::iterator, 3>> log_members_;
  RpcHandlers handlers_{context_.endpoint};
  TaskGroup tasks_;
};

}  // namespace pagestore
