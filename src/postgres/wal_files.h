// The names of WAL segment files, and the content of timeline history files.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/lsn.h"
#include "postgres/record_identity.h"
#include "postgres/wal_cursor.h"

namespace pagestore::postgres {

struct SegmentFileName {
  uint32_t timeline = 0;
  uint32_t lsn_high_word = 0;
  uint32_t segment_index = 0;  // Within the 4 GiB that lsn_high_word selects.
  std::string suffix;          // For example "", ".partial", ".gz" or ".00000028.backup".

  [[nodiscard]] Lsn get_start_lsn(uint32_t segment_size) const {
    return {(uint64_t{lsn_high_word} << 32) + uint64_t{segment_index} * segment_size};
  }
};

// Returns nullopt unless name starts with 24 hexadecimal digits.
[[nodiscard]] std::optional<SegmentFileName> parse_segment_file_name(std::string_view name);

// Returns the name of the file that contains the byte at lsn.
[[nodiscard]] std::string get_segment_file_name(uint32_t timeline, Lsn lsn, uint32_t segment_size);

[[nodiscard]] std::string get_history_file_name(uint32_t timeline);
// Returns the timeline, or nullopt if name is not that of a history file.
[[nodiscard]] std::optional<uint32_t> parse_history_file_name(std::string_view name);

// An empty file among generated segments, whose name states where their WAL ends.
[[nodiscard]] std::string get_end_marker_name(Lsn end_lsn);
[[nodiscard]] std::optional<Lsn> parse_end_marker_name(std::string_view name);

// The bytes of the stream from start_lsn up to but excluding end_lsn were written on timeline.
struct TimelineRange {
  uint32_t timeline = 0;
  Lsn start_lsn;
  Lsn end_lsn = kMaxLsn;
};

// Consecutive ranges that cover every LSN, oldest first.
using TimelineHistory = std::vector<TimelineRange>;

// Parses the history file of timeline. Empty content describes a timeline without ancestors.
Result<TimelineHistory> parse_timeline_history(uint32_t timeline, std::string_view content);
// Also returns the empty ranges: timelines that a recovery has seen, and has stopped before.
Result<TimelineHistory> parse_listed_timelines(uint32_t timeline, std::string_view content);

// Returns the timeline on which the byte at lsn was written.
[[nodiscard]] uint32_t find_timeline(const TimelineHistory& history, Lsn lsn);
[[nodiscard]] const TimelineRange& find_timeline_range(const TimelineHistory& history, Lsn lsn);

// Returns kInvalidWal unless the stream that ends at the bound cursor is a prefix of history.
Status check_history_contains(const TimelineHistory& history, const WalCursor& cursor);

// Returns the start of the record that follows the bound cursor.
[[nodiscard]] Lsn get_next_record_lsn(const WalCursor& cursor);

// Returns the highest LSN at which no page can differ from its state at the cursor, whatever record
// follows. The server's functions return such LSNs after a page header and for a segment switch.
[[nodiscard]] Lsn get_last_equivalent_lsn(const WalCursor& cursor);

// Returns a cursor with which the next two functions check an earlier record.
[[nodiscard]] WalCursor replace_last_record(WalCursor cursor, const RecordIdentity& record);

// Returns the position of the stored CRC of the cursor's last record, if that record is known.
[[nodiscard]] std::optional<Lsn> find_last_crc_lsn(const WalCursor& cursor);

// Returns kInvalidWal unless source_crc, which a source has at that position, is the cursor's.
Status check_last_record_crc(const WalCursor& cursor, uint32_t source_crc);

}  // namespace pagestore::postgres
