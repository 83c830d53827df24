// Validates and encodes entries. Everything here is thread-safe.
#pragma once

#include "log/log_state.h"
#include "log/payload_format.h"

namespace pagestore {

struct EncodedEntry {
  Buffer payload;
  uint32_t crc = 0;
  Buffer uncompressed_payload;
};

[[nodiscard]] EncodedEntry encode_entry(const LogEntry& entry, bool compresses,
                                        const CompressedAppend& compressed = {});

struct ReceivedAppend {
  AppendEntry entry;
  CompressedAppend compressed;  // Empty unless the writer has compressed entry.
};

struct PreparedAppend {
  LogTail tail;  // After the entry.
  EncodedEntry encoded;
};

// Makes the entries that follow tail in its epoch. Stops before an invalid append, and returns its
// error only if it is the first. With compresses_all, also compresses what the writer has not.
[[nodiscard]] Result<std::vector<PreparedAppend>> prepare_appends(
    LogTail tail, std::vector<ReceivedAppend> appends, bool compresses_all);

}  // namespace pagestore
