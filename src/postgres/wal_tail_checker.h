#pragma once

#include "base/result.h"
#include "postgres/wal_cursor.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {

// Checks that the bytes after the end of the WAL are those of an unfinished segment file: zeros,
// and pages of a recycled segment. Anything else may be WAL, which must not be dropped silently.
class WalTailChecker {
 public:
  // cursor is after the last complete record. The bytes start at tail_lsn.
  WalTailChecker(const WalCursor& cursor, Lsn tail_lsn)
      : cursor_(cursor), tail_lsn_(tail_lsn), position_(tail_lsn) {}

  // Takes consecutive slices of any size. Returns kInvalidWal with the LSN of other content.
  Status check_bytes(ByteSpan bytes);

 private:
  [[nodiscard]] bool is_page_outdated(Lsn page_lsn) const;

  WalCursor cursor_;
  Lsn tail_lsn_;
  Lsn position_;
  std::array<uint8_t, sizeof(WalPageHeader)> page_header_{};
  bool has_nonzero_byte_ = false;  // In the current page.
};

}  // namespace pagestore::postgres
