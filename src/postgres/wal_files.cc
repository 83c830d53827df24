#include "postgres/wal_files.h"

#include <algorithm>
#include <sstream>

#include "base/parse_number.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {

std::optional<SegmentFileName> parse_segment_file_name(std::string_view name) {
  constexpr size_t kFieldSize = 8;
  std::array<uint32_t, 3> fields{};
  for (uint32_t& field : fields) {
    const auto value = parse_number<uint32_t>(name.substr(0, kFieldSize), 16);
    if (name.size() < kFieldSize || !value) return std::nullopt;
    field = *value;
    name.remove_prefix(kFieldSize);
  }
  return SegmentFileName{fields[0], fields[1], fields[2], std::string(name)};
}

std::string get_segment_file_name(uint32_t timeline, Lsn lsn, uint32_t segment_size) {
  return fmt::format("{:08X}{:08X}{:08X}", timeline, lsn.value >> 32,
                     static_cast<uint32_t>(lsn.value) / segment_size);
}

std::string get_history_file_name(uint32_t timeline) {
  return fmt::format("{:08X}.history", timeline);
}

std::optional<uint32_t> parse_history_file_name(std::string_view name) {
  const auto timeline = parse_number<uint32_t>(name.substr(0, name.find('.')), 16);
  return timeline && name == get_history_file_name(*timeline) ? timeline : std::nullopt;
}

std::string get_end_marker_name(Lsn end_lsn) {
  return fmt::format("wal_end.{:016X}", end_lsn.value);
}

std::optional<Lsn> parse_end_marker_name(std::string_view name) {
  const auto value = parse_number<uint64_t>(name.substr(name.find('.') + 1), 16);
  if (!value || name != get_end_marker_name(Lsn{*value})) return std::nullopt;
  return Lsn{*value};
}

Result<TimelineHistory> parse_listed_timelines(uint32_t timeline, std::string_view content) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (content.starts_with(kByteOrderMark)) content.remove_prefix(kByteOrderMark.size());
  TimelineHistory history;
  std::istringstream lines{std::string(content)};
  for (std::string line; std::getline(lines, line);) {
    std::string timeline_text;
    std::string lsn_text;
    std::istringstream(line) >> timeline_text >> lsn_text;
    if (timeline_text.empty() || timeline_text.starts_with('#')) continue;
    const uint32_t ancestor = parse_number<uint32_t>(timeline_text).value_or(0);
    const Result<Lsn> end_lsn = parse_lsn(lsn_text);
    if (ancestor <= (history.empty() ? 0 : history.back().timeline) || ancestor >= timeline ||
        !end_lsn) {
      return make_error(ErrorCode::kInvalidWal, "{} has an invalid line: \"{}\"",
                        get_history_file_name(timeline), line);
    }
    history.push_back({.timeline = ancestor, .end_lsn = *end_lsn});
  }
  history.push_back({.timeline = timeline});
  // A recovery copies the whole history of its target timeline, also if it stops before that
  // timeline starts. So a switch point ends every earlier line as well.
  for (size_t index = history.size() - 1; index > 0; --index) {
    Lsn& switch_lsn = history[index - 1].end_lsn;
    switch_lsn = std::min(switch_lsn, history[index].end_lsn);
    history[index].start_lsn = switch_lsn;
  }
  return history;
}

Result<TimelineHistory> parse_timeline_history(uint32_t timeline, std::string_view content) {
  ASSIGN_OR_RETURN(TimelineHistory history, parse_listed_timelines(timeline, content));
  std::erase_if(history, [&](const TimelineRange& range) {
    return range.timeline != timeline && range.start_lsn == range.end_lsn;
  });
  return history;
}

const TimelineRange& find_timeline_range(const TimelineHistory& history, Lsn lsn) {
  const auto range = std::ranges::upper_bound(history, lsn, {}, &TimelineRange::end_lsn);
  return range == history.end() ? history.back() : *range;
}

uint32_t find_timeline(const TimelineHistory& history, Lsn lsn) {
  return find_timeline_range(history, lsn).timeline;
}

Status check_history_contains(const TimelineHistory& history, const WalCursor& cursor) {
  const auto range = std::ranges::find(history, cursor.timeline, &TimelineRange::timeline);
  if (range == history.end()) {
    return make_error(ErrorCode::kInvalidWal,
                      "lsn={}: diverged history: the log is on timeline {}, which is not an "
                      "ancestor of the source's timeline {}",
                      cursor.end_lsn, cursor.timeline, history.back().timeline);
  }
  if (cursor.end_lsn > range->end_lsn) {
    return make_error(ErrorCode::kInvalidWal,
                      "lsn={}: diverged history: the source's timeline {} left timeline {} at {}, "
                      "before the end of the log. To keep both histories, run `pagestore database "
                      "branch NEW_NAME --from NAME --lsn {}`, and append the source to NEW_NAME",
                      cursor.end_lsn, history.back().timeline, cursor.timeline, range->end_lsn,
                      range->end_lsn);
  }
  return {};
}

Lsn get_next_record_lsn(const WalCursor& cursor) {
  if (cursor.end_lsn.value % kWalPageSize != 0) return cursor.end_lsn;
  return cursor.end_lsn + get_wal_page_header_size(cursor.end_lsn, cursor.segment_size);
}

Lsn get_last_equivalent_lsn(const WalCursor& cursor) {
  if (cursor.end_lsn == Lsn{}) return {};
  // A record that changes a page is longer than its header.
  const Lsn lsn = cursor.end_lsn + sizeof(RecordHeader);
  const Lsn page_lsn = lsn - lsn.value % kWalPageSize;
  if (page_lsn < cursor.end_lsn) return lsn;
  return lsn + get_wal_page_header_size(page_lsn, cursor.segment_size);
}

WalCursor replace_last_record(WalCursor cursor, const RecordIdentity& record) {
  cursor.last_record_lsn = record.start_lsn;
  cursor.last_record_crc = record.crc;
  return cursor;
}

std::optional<Lsn> find_last_crc_lsn(const WalCursor& cursor) {
  if (cursor.last_record_lsn == Lsn{}) return std::nullopt;
  const Lsn crc_lsn = cursor.last_record_lsn + offsetof(RecordHeader, crc);
  const Lsn page_lsn = crc_lsn - crc_lsn.value % kWalPageSize;
  if (page_lsn < cursor.last_record_lsn) return crc_lsn;
  return crc_lsn + get_wal_page_header_size(page_lsn, cursor.segment_size);
}

Status check_last_record_crc(const WalCursor& cursor, uint32_t source_crc) {
  if (source_crc == cursor.last_record_crc) return {};
  return make_error(ErrorCode::kInvalidWal,
                    "lsn={}: diverged history: the log's record has CRC={:#010x}, but the "
                    "source has {:#010x} there",
                    cursor.last_record_lsn, cursor.last_record_crc, source_crc);
}

}  // namespace pagestore::postgres
