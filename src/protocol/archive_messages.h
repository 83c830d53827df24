#pragma once

#include "protocol/log_entry.h"

namespace pagestore {

// From a log replica that is about to trim these entries, to the leader's worker.
struct ReadBackArchiveRequest {
  static constexpr uint16_t kType = 375;
  // The entries from first_index up to this index have just been read back, or are released. It is
  // below last_index if the leader has trimmed the next one, unless lacks_object_store.
  using Response = uint64_t;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t first_index = 0;
  uint64_t last_index = 0;
  bool lacks_object_store = false;  // A recent read-back of the sender has failed.
};

}  // namespace pagestore
