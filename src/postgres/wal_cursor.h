#pragma once

#include <cstdint>

#include "base/lsn.h"

namespace pagestore::postgres {

// Whether recovery has data checksums or wal_log_hints.
enum class HintLogging : uint8_t {
  kOff,
  kOn,
  // Only at the start of a log entry of version 0.1.0. See log/legacy_hint_logging.h.
  kOffUntilParameterChange,
};

// Everything that is needed to validate and decode a WAL stream from a record boundary onwards.
// A default-constructed cursor is unbound: it accepts a stream that starts at the first byte of
// any segment, and takes the cluster's identity from that segment's header.
struct WalCursor {
  Lsn end_lsn;          // End of the last record; the next byte of the stream. 0 if unbound.
  Lsn last_record_lsn;  // Start of the last record. 0 if unknown.
  uint32_t last_record_crc = 0;  // Lets a source detect that its history has diverged.
  uint32_t timeline = 0;
  uint64_t system_identifier = 0;
  uint32_t segment_size = 0;
  uint16_t major_version = 0;
  HintLogging hint_logging = HintLogging::kOff;
  bool tracks_commit_timestamps = false;
  // An FPI_FOR_HINT record had no image (full_page_writes was off). Such a record advances pd_lsn
  // on the primary but not in replay.
  bool has_imageless_hints = false;
  // End of the base backup, below which stored pages may be newer than the stream. 0 without a
  // base backup; kMaxLsn if the backup does not state it.
  Lsn consistent_lsn;

  friend bool operator==(const WalCursor&, const WalCursor&) = default;
};

}  // namespace pagestore::postgres
