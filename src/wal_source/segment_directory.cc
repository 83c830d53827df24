#include "wal_source/segment_directory.h"

#include <algorithm>
#include <thread>

#include "postgres/record_reader.h"
#include "postgres/wal_format.h"
#include "wal_source/segment_compression.h"

namespace pagestore::wal_source {

namespace fs = std::filesystem;
using postgres::kWalPageSize;

namespace {

// A standby that restores a file from its archive removes it, syncs the copy, and then renames
// that.
void wait_for_replacement(const fs::path& path) {
  constexpr int kMaxAttemptCount = 500;
  std::error_code error;
  for (int attempt = 0; attempt < kMaxAttemptCount && !fs::exists(path, error) && !error;
       ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

}  // namespace

Result<SegmentDirectory> SegmentDirectory::open(const fs::path& directory,
                                                const postgres::WalCursor& cursor,
                                                std::optional<uint32_t> timeline) {
  SegmentDirectory result;
  result.directory_ = directory;
  ASSIGN_OR_RETURN(result.file_names_, list_file_names(directory));
  ASSIGN_OR_RETURN(std::vector<SegmentFile> files,
                   list_segment_files(directory, result.file_names_));
  RETURN_IF_ERROR(result.read_segment_size(files, cursor));
  for (const SegmentFile& file : files) result.timelines_.insert(file.fields.timeline);
  // A server archives the history file at its promotion, and the first segment only when it is
  // full.
  for (const std::string& name : result.file_names_) {
    if (const auto named_timeline = postgres::parse_history_file_name(name)) {
      result.timelines_.insert(*named_timeline);
    }
  }
  RETURN_IF_ERROR(result.select_history(timeline.value_or(*result.timelines_.rbegin()), cursor));
  for (SegmentFile& file : files) result.select_file(std::move(file));
  if (result.files_.empty()) {
    return make_error(ErrorCode::kInvalidWal, "{} has no segment on the history of timeline {}",
                      directory.string(), result.history_.back().timeline);
  }
  RETURN_IF_ERROR(result.find_last_page());
  return result;
}

Result<std::vector<SegmentDirectory::SegmentFile>> SegmentDirectory::list_segment_files(
    const fs::path& path, std::span<const std::string> names) {
  RETURN_IF_ERROR(check_plain_file_names(path, names));
  std::vector<SegmentFile> files;
  for (const std::string& name : names) {
    const std::optional<postgres::SegmentFileName> fields = postgres::parse_segment_file_name(name);
    if (!fields) continue;
    const std::string& suffix = fields->suffix;
    if (suffix.empty() || suffix == ".partial") files.push_back({name, *fields});
  }
  if (files.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} has no WAL segment files", path.string());
  }
  return files;
}

// Takes the size from the first file that has a header, and checks that header against cursor.
// Removes the leading files of an earlier cluster, such as that before pg_upgrade, which end at or
// below cursor.
Status SegmentDirectory::read_segment_size(std::vector<SegmentFile>& files,
                                           const postgres::WalCursor& cursor) {
  segment_size_ = cursor.segment_size;
  Status identity_status;
  std::set<std::string> foreign_names;
  for (const SegmentFile& candidate : files) {
    std::array<uint8_t, sizeof(postgres::WalSegmentHeader)> bytes{};
    Result<BlockingFile> opened = BlockingFile::open(directory_ / candidate.name);
    if (!opened && opened.error().code == ErrorCode::kNotFound) continue;  // Recycled meanwhile.
    ASSIGN_OR_RETURN(const auto file, std::move(opened));
    RETURN_IF_ERROR(file.read_at(0, bytes));
    const auto header = load<postgres::WalSegmentHeader>(bytes.data());
    RETURN_IF_ERROR(check_uncompressed_content(file.get_path(), bytes));
    if (!postgres::is_valid_segment_size(header.segment_size)) continue;
    segment_size_ = header.segment_size;
    if (cursor.end_lsn == Lsn{}) return {};
    const std::string mismatch = postgres::find_identity_mismatch(cursor, header);
    if (mismatch.empty()) {
      std::erase_if(files,
                    [&](const SegmentFile& other) { return foreign_names.contains(other.name); });
      return {};
    }
    identity_status = make_error(ErrorCode::kInvalidWal, "lsn={}: {} (file {})", cursor.end_lsn,
                                 mismatch, file.get_path().string());
    if (header.system_identifier == cursor.system_identifier ||
        candidate.fields.get_start_lsn(segment_size_) + segment_size_ > cursor.end_lsn) {
      break;
    }
    foreign_names.insert(candidate.name);
  }
  RETURN_IF_ERROR(identity_status);
  if (segment_size_ != 0) return {};
  return make_error(ErrorCode::kInvalidWal, "no file in {} has a WAL segment header",
                    directory_.string());
}

// A timeline without a history file has no known ancestor.
Result<std::string> SegmentDirectory::read_history_file(uint32_t timeline) const {
  const std::string name = postgres::get_history_file_name(timeline);
  if (!std::ranges::binary_search(file_names_, name)) return std::string();
  wait_for_replacement(directory_ / name);
  ASSIGN_OR_RETURN(const Bytes content, read_whole_file(directory_ / name));
  return std::string(to_text(content));
}

// The history file is optional if no WAL of an older timeline is involved.
Status SegmentDirectory::select_history(uint32_t timeline, const postgres::WalCursor& cursor) {
  ASSIGN_OR_RETURN(const std::string content, read_history_file(timeline));
  ASSIGN_OR_RETURN(history_, postgres::parse_timeline_history(timeline, content));
  const std::string name = postgres::get_history_file_name(timeline);
  if (std::ranges::binary_search(file_names_, name)) return {};
  history_start_lsn_ = cursor.end_lsn;
  const uint32_t oldest_timeline = cursor.end_lsn == Lsn{} ? *timelines_.begin() : cursor.timeline;
  if (oldest_timeline >= timeline) return {};
  return make_error(ErrorCode::kInvalidWal,
                    "the switch from timeline {} to {} is unknown: {} is missing", oldest_timeline,
                    timeline, (directory_ / name).string());
}

Result<std::optional<uint32_t>> SegmentDirectory::find_sibling_timeline(
    const postgres::WalCursor& cursor, Lsn end_lsn) const {
  const uint32_t selected_timeline = history_.back().timeline;
  ASSIGN_OR_RETURN(const std::string selected_content, read_history_file(selected_timeline));
  ASSIGN_OR_RETURN(const auto listed_ranges,
                   postgres::parse_listed_timelines(selected_timeline, selected_content));
  for (const uint32_t timeline : timelines_) {
    if (timeline < cursor.timeline ||
        std::ranges::count(listed_ranges, timeline, &postgres::TimelineRange::timeline) != 0) {
      continue;
    }
    ASSIGN_OR_RETURN(const std::string content, read_history_file(timeline));
    ASSIGN_OR_RETURN(const auto history, postgres::parse_timeline_history(timeline, content));
    const bool has_diverged = cursor.end_lsn != Lsn{} && history.size() > 1 &&
                              !postgres::check_history_contains(history, cursor);
    if (!has_diverged && postgres::find_timeline(history, end_lsn - 1) !=
                             postgres::find_timeline(history_, end_lsn - 1)) {
      return timeline;
    }
  }
  return std::nullopt;
}

// A timeline's first segment starts with a copy of its parent's, so the newest timeline is
// preferred. Within a timeline, a complete file sorts before its ".partial" file and is kept.
void SegmentDirectory::select_file(SegmentFile file) {
  const uint32_t timeline = file.fields.timeline;
  const auto range = std::ranges::find(history_, timeline, &postgres::TimelineRange::timeline);
  const Lsn start_lsn = file.fields.get_start_lsn(segment_size_);
  if (range == history_.end() || start_lsn >= range->end_lsn ||
      start_lsn < get_segment_start(range->start_lsn)) {
    return;
  }
  file.end_lsn = std::min(start_lsn + segment_size_, range->end_lsn);
  SegmentFile& selected = files_[start_lsn];
  if (selected.name.empty() || selected.fields.timeline < timeline) selected = std::move(file);
}

Result<size_t> SegmentDirectory::read_at(Lsn lsn, MutableByteSpan bytes) {
  const auto entry = files_.find(get_segment_start(lsn));
  if (entry == files_.end() || lsn >= entry->second.end_lsn) return 0;
  if (lsn - lsn.value % kWalPageSize > last_page_lsn_) return 0;
  const auto& [start_lsn, file] = *entry;
  if (!open_file_ || open_file_lsn_ != start_lsn) {
    Result<BlockingFile> opened = BlockingFile::open(directory_ / file.name);
    // pg_receivewal removes the suffix of the segments that it completes, and a promotion adds it.
    if (!opened && opened.error().code == ErrorCode::kNotFound) {
      opened = BlockingFile::open(
          (directory_ / file.name).replace_extension(file.fields.suffix.empty() ? ".partial" : ""));
    }
    // A running server recycles segments.
    if (!opened && opened.error().code == ErrorCode::kNotFound) return 0;
    ASSIGN_OR_RETURN(open_file_, std::move(opened));
    open_file_lsn_ = start_lsn;
  }
  const Lsn end_lsn = std::min(file.end_lsn, std::min(file.end_lsn, last_page_lsn_) + kWalPageSize);
  return open_file_->read_at(lsn - start_lsn, bytes.first(std::min(bytes.size(), end_lsn - lsn)));
}

Result<size_t> SegmentDirectory::read_durably_at(Lsn lsn, MutableByteSpan bytes) {
  ASSIGN_OR_RETURN(const size_t read_size, read_at(lsn, bytes));
  if (read_size != 0) RETURN_IF_ERROR(open_file_->sync_data());
  return read_size;
}

Result<bool> SegmentDirectory::is_page_written(Lsn page_lsn) {
  std::array<uint8_t, sizeof(postgres::WalPageHeader)> bytes{};
  RETURN_IF_ERROR(read_at(page_lsn, bytes));
  const auto header = load<postgres::WalPageHeader>(bytes.data());
  return header.page_lsn == page_lsn.value &&
         (page_lsn < history_start_lsn_ ||
          header.timeline >= postgres::find_timeline(history_, page_lsn));
}

Status SegmentDirectory::find_last_page() {
  Lsn last_page_lsn;
  for (auto entry = files_.rbegin(); entry != files_.rend() && last_page_lsn == Lsn{}; ++entry) {
    const auto& [start_lsn, file] = *entry;
    ASSIGN_OR_RETURN(const bool is_segment_written, is_page_written(start_lsn));
    if (!is_segment_written) continue;
    for (Lsn page_lsn = start_lsn; page_lsn < file.end_lsn; page_lsn = page_lsn + kWalPageSize) {
      ASSIGN_OR_RETURN(const bool is_written, is_page_written(page_lsn));
      if (is_written) last_page_lsn = page_lsn;
    }
  }
  last_page_lsn_ = last_page_lsn;
  return {};
}

Result<Lsn> SegmentDirectory::find_content_end() {
  Page bytes{};
  ASSIGN_OR_RETURN(size_t byte_count, read_at(last_page_lsn_, bytes));
  while (byte_count != 0 && bytes[byte_count - 1] == 0) --byte_count;
  return last_page_lsn_ + byte_count;
}

Status SegmentDirectory::check_last_record(const postgres::WalCursor& cursor, Lsn end_lsn) {
  const std::optional<Lsn> crc_lsn = postgres::find_last_crc_lsn(cursor);
  if (!crc_lsn || *crc_lsn >= std::max(last_page_lsn_, end_lsn)) return {};
  const size_t page_offset = crc_lsn->value % kWalPageSize;
  Page bytes{};
  RETURN_IF_ERROR(read_at(*crc_lsn, MutableByteSpan(bytes).first(kWalPageSize - page_offset)));
  ASSIGN_OR_RETURN(const bool is_written, is_page_written(*crc_lsn - page_offset));
  // An older copy of the segment has zeros for the rest of the page.
  if (!is_written || postgres::is_all_zeros(bytes)) return {};
  return postgres::check_last_record_crc(cursor, load<uint32_t>(bytes.data()));
}

std::string SegmentDirectory::describe_absence(Lsn lsn) const {
  const auto entry = files_.find(get_segment_start(lsn));
  const uint32_t timeline = postgres::find_timeline(history_, lsn);
  if (entry == files_.end() || lsn >= entry->second.end_lsn) {
    return fmt::format("segment {} is missing from {}",
                       postgres::get_segment_file_name(timeline, lsn, segment_size_),
                       directory_.string());
  }
  return fmt::format("segment {} has no WAL at offset {} on timeline {}",
                     (directory_ / entry->second.name).string(), lsn - entry->first, timeline);
}

}  // namespace pagestore::wal_source
