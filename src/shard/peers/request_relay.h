#pragma once

#include "net/encoded_call.h"
#include "net/rpc_handlers.h"
#include "shard/padded_probe.h"

namespace pagestore {

// Answers RelayRequest and PaddedProbeRequest. Log workers run it, because every shard server
// reaches one.
class RequestRelay {
 public:
  RequestRelay(Scheduler& scheduler, RpcEndpoint& endpoint)
      : scheduler_(scheduler), endpoint_(endpoint), handlers_(endpoint) {
    handlers_.handle_request<PaddedProbeRequest>(tasks_, answer_padded_probe);
    handlers_.handle_request<RelayRequest>(
        tasks_, [this](RelayRequest request, const RpcChannelPtr& /*channel*/, TimePoint deadline) {
          return forward_request(std::move(request), deadline);
        });
  }

 private:
  Task<Result<RelayRequest::Response>> forward_request(RelayRequest request, TimePoint deadline) {
    // The types from 0xFF00 control the connection, which other requests share.
    if (request.type == RelayRequest::kType ||
        (request.type >= 0xFF00 && request.type != ProbeRequest::kType)) {
      co_return make_error(ErrorCode::kInvalidArgument, "cannot relay type={}", request.type);
    }
    const RpcChannelPtr channel = endpoint_.get_channel(request.address);
    const Promise<Result<VersionedBuffer>> promise(scheduler_);
    send_encoded_request(
        *channel, request.type, std::move(request.payload), deadline - scheduler_.get_time(),
        [promise](Result<VersionedBuffer> reply) { promise.set_value(std::move(reply)); });
    Result<VersionedBuffer> reply = co_await promise.get_future();
    if (reply) co_return RelayRequest::Response{std::move(*reply), std::nullopt};
    if (channel->is_closed()) co_return Failure(std::move(reply.error()));
    co_return RelayRequest::Response{{}, std::move(reply.error())};
  }

  Scheduler& scheduler_;
  RpcEndpoint& endpoint_;
  RpcHandlers handlers_;
  TaskGroup tasks_;
};

}  // namespace pagestore
