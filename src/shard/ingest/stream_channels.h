#pragma once

#include <absl/container/btree_map.h>

#include "client/peer_monitor.h"
#include "router/frame_transfer.h"
#include "shard/ingest/stream_merger.h"

namespace pagestore {

// One worker's channels to log servers. Receives their frames, probes each so that a broken one is
// closed, and knows which log servers the worker cannot reach.
class StreamChannels {
 public:
  using CloseHandler = absl::AnyInvocable<void(const Address&, const RpcChannel&)>;

  // on_frame gets whole, uncompressed frames, in the order of their channel.
  StreamChannels(Runtime& runtime, RpcEndpoint& endpoint, CloseHandler on_close,
                 StreamMerger::FrameHandler on_frame = nullptr, SharedStreamLink link = {});

  [[nodiscard]] RpcChannelPtr get_channel(const Address& address);
  // As in SubscribeRequest.
  [[nodiscard]] uint64_t get_server_id() const {
    return link_.receiver != nullptr ? link_.receiver->get_server_id() : 0;
  }
  // Probes address now instead of at the next interval.
  void check_silence(const Address& address) { monitor_.check_silence(address); }
  // Returns true while a large frame from address keeps arriving, or frames that delay its channel.
  [[nodiscard]] bool is_transferring_frame(const Address& address) const;
  // Returns true if address has been silent or has refused connections for min_duration or longer,
  // or if only its small packets arrive.
  [[nodiscard]] bool is_unreachable(const Address& address, Duration min_duration);
  // Returns the recently used addresses for which is_unreachable holds.
  [[nodiscard]] std::vector<Address> list_unreachable_addresses(Duration min_duration);
  // Returns false if the worker's streams have recently asked for too many commit indexes.
  [[nodiscard]] bool take_probe_token();

 private:
  void receive_frame(StreamFrame frame, const RpcChannelPtr& channel);
  void receive_frame_part(const StreamFramePart& part, const RpcChannelPtr& channel);
  void accept_offer(const SharedStreamOffer& offer, const RpcChannelPtr& channel);
  void receive_fence(const StreamFence& fence, const RpcChannelPtr& channel);
  Task<> monitor_channel(Address address, RpcChannelPtr channel);
  Task<> send_probes(Address address);
  Task<> check_large_packets(Address address);
  Task<> send_small_probe(Address address, bool& has_reply);

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  CloseHandler on_close_;
  const StreamMerger::FrameHandler on_frame_;
  const SharedStreamLink link_;
  absl::btree_map<Address, RpcChannelPtr> channels_;
  absl::btree_map<Address, TimePoint> close_times_;  // Of the addresses without a channel.
  // Has an entry while check_large_packets runs, which is true if they are lost.
  absl::btree_map<Address, bool> large_packet_losses_;
  FrameAssembler frame_assembler_;
  size_t bytes_since_yield_ = 0;
  absl::btree_map<uint64_t, std::shared_ptr<StreamMerger>> mergers_;  // By channel ID.
  PeerMonitor monitor_;
  TimePoint probe_token_time_ = TimePoint::min();  // When the token bucket is full again.
  RpcHandlers handlers_{endpoint_};
  TaskGroup tasks_;
};

}  // namespace pagestore
