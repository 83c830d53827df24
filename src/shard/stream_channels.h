#pragma once

#include <absl/container/btree_map.h>

#include "net/rpc.h"

namespace pagestore {

// One worker's channels to log servers. Probes each, so that a broken one is closed.
class StreamChannels {
 public:
  using CloseHandler = absl::AnyInvocable<void(const Address&, const RpcChannel&)>;

  StreamChannels(Scheduler& scheduler, RpcEndpoint& endpoint, CloseHandler on_close)
      : scheduler_(scheduler), endpoint_(endpoint), on_close_(std::move(on_close)) {}

  [[nodiscard]] RpcChannelPtr get_channel(const Address& address);

 private:
  Task<> monitor_channel(Address address, RpcChannelPtr channel);
  Task<> send_probes(RpcChannelPtr channel);

  Scheduler& scheduler_;
  RpcEndpoint& endpoint_;
  CloseHandler on_close_;
  absl::btree_map<Address, RpcChannelPtr> channels_;
  TaskGroup tasks_;
};

}  // namespace pagestore
