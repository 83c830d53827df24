#pragma once

#include "base/zero_buffer.h"
#include "protocol/link_messages.h"

namespace pagestore {

inline Task<Result<Buffer>> answer_padded_probe(PaddedProbeRequest /*request*/,
                                                RpcChannelPtr /*channel*/) {
  co_return make_zero_buffer(PaddedProbeRequest::kPaddingBytes);
}

// Returns true if the peer replies within timeout, even with the error of a starting node.
inline Task<bool> send_padded_probe(RpcChannelPtr channel, size_t request_bytes, Duration timeout) {
  const PaddedProbeRequest request{make_zero_buffer(request_bytes)};
  const Result<Buffer> reply = co_await channel->call(request, timeout);
  co_return reply || (reply.error().code != ErrorCode::kTimeout && !channel->is_closed());
}

}  // namespace pagestore
