#pragma once

#include <absl/container/btree_map.h>

#include "client/peer_monitor.h"
#include "router/frame_transfer.h"

namespace pagestore {

// One worker's channels to log servers. Probes each, so that a broken one is closed, and knows
// which log servers the worker cannot reach.
class StreamChannels {
 public:
  using CloseHandler = absl::AnyInvocable<void(const Address&, const RpcChannel&)>;

  StreamChannels(Runtime& runtime, RpcEndpoint& endpoint, CloseHandler on_close)
      : runtime_(runtime),
        endpoint_(endpoint),
        on_close_(std::move(on_close)),
        monitor_(runtime, endpoint) {}

  [[nodiscard]] RpcChannelPtr get_channel(const Address& address);
  [[nodiscard]] FrameAssembler& get_frame_assembler() { return frame_assembler_; }
  // Probes address now instead of at the next interval.
  void check_silence(const Address& address) { monitor_.check_silence(address); }
  // Returns true while a large frame from address keeps arriving.
  [[nodiscard]] bool is_transferring_frame(const Address& address) const;
  // Returns true if address has been silent or has refused connections for min_duration or longer,
  // or if only its small packets arrive.
  [[nodiscard]] bool is_unreachable(const Address& address, Duration min_duration);
  // Returns the recently used addresses for which is_unreachable holds.
  [[nodiscard]] std::vector<Address> list_unreachable_addresses(Duration min_duration);
  // Returns false if the worker's streams have recently asked for too many commit indexes.
  [[nodiscard]] bool take_probe_token();

 private:
  Task<> monitor_channel(Address address, RpcChannelPtr channel);
  Task<> send_probes(Address address);
  Task<> check_large_packets(Address address);
  Task<> send_small_probe(Address address, bool& has_reply);

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  CloseHandler on_close_;
  absl::btree_map<Address, RpcChannelPtr> channels_;
  absl::btree_map<Address, TimePoint> close_times_;  // Of the addresses without a channel.
  // Has an entry while check_large_packets runs, which is true if they are lost.
  absl::btree_map<Address, bool> large_packet_losses_;
  FrameAssembler frame_assembler_;
  PeerMonitor monitor_;
  TimePoint probe_token_time_ = TimePoint::min();  // When the token bucket is full again.
  TaskGroup tasks_;
};

}  // namespace pagestore
