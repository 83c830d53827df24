#pragma once

#include "protocol/log_messages.h"

namespace pagestore {

// From the controller to a log worker, before it replaces a working leader by that worker. Succeeds
// if the replica has caught up, and the worker can read etcd and write its disk, as a candidate
// must.
struct CheckCandidateRequest {
  static constexpr uint16_t kType = 115;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
};

}  // namespace pagestore
