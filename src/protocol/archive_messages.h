#pragma once

#include "protocol/log_entry.h"

namespace pagestore {

// From a log replica that is about to trim the entries up to last_index, to the leader's worker.
struct ReadBackArchiveRequest {
  static constexpr uint16_t kType = 375;
  using Response = uint64_t;  // The index up to which the archive has been read back or released.

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t last_index = 0;
};

}  // namespace pagestore
