// The file global/pg_control.
#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace pagestore::postgres {

struct ControlFile {
  uint64_t system_identifier = 0;
  uint16_t major_version = 0;
  uint32_t wal_segment_size = 0;
  bool has_data_checksums = false;
  bool has_wal_log_hints = false;
};

// Returns kCorruption for a damaged file, and kInvalidArgument for a cluster of an unsupported
// version or compile-time configuration.
Result<ControlFile> parse_control_file(ByteSpan bytes);

}  // namespace pagestore::postgres
