#pragma once

#include "net/rpc_handlers.h"
#include "protocol/progress_relay_messages.h"

namespace pagestore {

// Forwards RelayedProgress. Log workers run it.
class ProgressRelay {
 public:
  explicit ProgressRelay(RpcEndpoint& endpoint) : handlers_(endpoint) {
    handlers_.handle_notification<RelayedProgress>(
        [&endpoint](const RelayedProgress& relayed, const RpcChannelPtr& /*channel*/) {
          const RpcChannelPtr channel = endpoint.get_channel(relayed.leader_address);
          if (channel->get_queued_bytes() < kMaxQueuedBytes) channel->notify(relayed.report);
        });
  }

 private:
  // Reports expire, so those for a leader that does not receive are dropped.
  static constexpr size_t kMaxQueuedBytes = 64 * kKiB;

  RpcHandlers handlers_;
};

}  // namespace pagestore
