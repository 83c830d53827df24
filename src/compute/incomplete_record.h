// PostgreSQL reports WAL as flushed, and streams it, up to the middle of a record, but the log has
// only complete records. After a crash, a client requests its last segment again, but keeps the
// earlier ones. If one of those ends within a record, the log must continue with that record too.
#pragma once

#include <optional>
#include <string>

#include "base/lsn.h"

namespace pagestore::compute {

// Is among the saved files, but not in the data directory.
constexpr std::string_view kIncompleteRecordPath = "pg_wal/incomplete_record";

struct IncompleteRecord {
  // Returns nullopt unless text is a result of format_text.
  [[nodiscard]] static std::optional<IncompleteRecord> parse_text(std::string_view text);
  [[nodiscard]] std::string format_text() const;

  Lsn previous_end_lsn;     // Of the last complete record.
  Lsn segment_end_lsn;      // Within the record.
  size_t missing_size = 0;  // Of the record after segment_end_lsn, without page headers.
};

}  // namespace pagestore::compute
