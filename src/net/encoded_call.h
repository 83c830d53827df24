#pragma once

#include "net/rpc.h"

namespace pagestore {

// RpcChannel::call for a request and a reply in encoded form. channel is a connection of an
// endpoint from RpcEndpoint::create.
void send_encoded_request(RpcChannel& channel, uint16_t type, VersionedBuffer payload,
                          Duration timeout,
                          absl::AnyInvocable<void(Result<VersionedBuffer>)> on_reply);

}  // namespace pagestore
