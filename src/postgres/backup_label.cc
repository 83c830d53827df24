#include "postgres/backup_label.h"

#include <regex>

#include "base/parse_number.h"

namespace pagestore::postgres {
namespace {

// Returns the group of the first line that starts with pattern, or an empty string.
std::string find_value(const std::string& text, const std::string& pattern) {
  std::smatch match;
  std::regex_search(text, match, std::regex("(?:^|\n)" + pattern));
  return match.str(1);
}

}  // namespace

Result<BackupLabel> parse_backup_label(const std::string& text) {
  if (!find_value(text, "(INCREMENTAL FROM LSN): ").empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the backup is incremental, so it lacks the unchanged pages; make a full "
                      "backup of it with pg_combinebackup, and import that");
  }
  const Result<Lsn> start_lsn = parse_lsn(find_value(text, "START WAL LOCATION: (\\S{1,17}) "));
  const Result<Lsn> checkpoint_lsn =
      parse_lsn(find_value(text, "CHECKPOINT LOCATION: (\\S{1,17})\\s"));
  const auto timeline = parse_number<uint32_t>(
      find_value(text, "START WAL LOCATION: \\S{1,17} \\(file (\\w{8})"), 16);
  if (!start_lsn || !checkpoint_lsn || !timeline || *checkpoint_lsn < *start_lsn) {
    return make_error(ErrorCode::kCorruption,
                      "backup_label has no valid START WAL LOCATION and CHECKPOINT LOCATION");
  }
  if (const std::string stated = find_value(text, "START TIMELINE: (\\S{1,10})");
      !stated.empty() && parse_number<uint32_t>(stated) != timeline) {
    return make_error(ErrorCode::kCorruption,
                      "backup_label has START TIMELINE={}, but its START WAL LOCATION is in a file "
                      "of timeline {}",
                      stated, *timeline);
  }
  return BackupLabel{*start_lsn, *checkpoint_lsn, *timeline,
                     find_value(text, "BACKUP FROM: (\\w{1,7})") == "standby"};
}

}  // namespace pagestore::postgres
