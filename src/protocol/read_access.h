// The access rule that depends on a database's record. node/access_rules.h has the others.
#pragma once

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

// For a request that returns pages or log entries. Returns kPermissionDenied if the stored files of
// the database can have secrets, and the peer of channel has a token of that database alone.
Status check_read_access(const DatabaseRoute& route, const RpcChannel& channel);

}  // namespace pagestore
