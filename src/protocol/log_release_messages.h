#pragma once

#include "protocol/log_messages.h"

namespace pagestore {

// From a controller that removes the archive objects below first_index itself. Leader only.
struct SetFirstLogIndexRequest {
  static constexpr uint16_t kType = 370;
  using Response = uint64_t;  // The committed first index, which can be higher.

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t first_index = 0;
};

}  // namespace pagestore
