// What each message requires of its sender. A type without a rule is served to nodes only.
#pragma once

#include "net/rpc.h"

namespace pagestore {

// The Authorizer of every worker. It binds a request by name to the database ID of the token.
Result<size_t> authorize_request(const Identity& peer, Frame& frame);

}  // namespace pagestore
