#pragma once

#include "base/json.h"
#include "client/client.h"

namespace pagestore {

// What an operation needs to reach the cluster. A function that takes a session by value, or
// another argument by reference, requires that the objects outlive its task.
struct AdminSession {
  Runtime& runtime;
  RpcEndpoint& endpoint;
  Client& client;
};

}  // namespace pagestore
