#pragma once

#include <cstdint>

#include "base/lsn.h"

namespace pagestore::postgres {

// Lets a source show that it has the same record as a log.
struct RecordIdentity {
  Lsn start_lsn;  // 0 if the record is unknown.
  uint32_t crc = 0;
};

}  // namespace pagestore::postgres
