#pragma once

#include "net/rpc_handlers.h"
#include "shard/quarantine_messages.h"

namespace pagestore {

// Answers RelayFailuresRequest. Log workers run it, because every shard server reaches one.
class FailureRelay {
 public:
  explicit FailureRelay(RpcEndpoint& endpoint) : handlers_(endpoint) {
    handlers_.handle_request<RelayFailuresRequest>(
        tasks_, [&endpoint](RelayFailuresRequest relayed, const RpcChannelPtr& /*channel*/) {
          return forward_request(endpoint, std::move(relayed));
        });
  }

 private:
  static Task<Result<GetFailuresRequest::Response>> forward_request(RpcEndpoint& endpoint,
                                                                    RelayFailuresRequest relayed) {
    co_return co_await endpoint.call(relayed.address, relayed.request,
                                     GetFailuresRequest::kTimeout);
  }

  RpcHandlers handlers_;
  TaskGroup tasks_;
};

}  // namespace pagestore
