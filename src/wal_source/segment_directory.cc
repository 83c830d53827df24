#include "wal_source/segment_directory.h"

#include <algorithm>
#include <thread>

#include "postgres/record_reader.h"
#include "postgres/wal_format.h"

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
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(directory));
  ASSIGN_OR_RETURN(std::vector<SegmentFile> files, list_segment_files(directory, names));
  RETURN_IF_ERROR(result.read_segment_size(files, cursor));
  const bool is_bound = cursor.end_lsn != Lsn{};
  // The names sort by timeline first.
  uint32_t newest_timeline = std::max(files.back().fields.timeline, cursor.timeline);
  // A server archives the history file at its promotion, and the first segment only when it is
  // full.
  for (const std::string& name : names) {
    newest_timeline =
        std::max(newest_timeline, postgres::parse_history_file_name(name).value_or(0));
  }
  if (const std::string name = postgres::get_history_file_name(timeline.value_or(newest_timeline));
      std::ranges::binary_search(names, name)) {
    wait_for_replacement(directory / name);
  }
  RETURN_IF_ERROR(result.read_history(timeline.value_or(newest_timeline),
                                      is_bound ? cursor.timeline : files.front().fields.timeline));
  if (is_bound) RETURN_IF_ERROR(postgres::check_history_contains(result.history_, cursor));
  for (SegmentFile& file : files) result.select_file(std::move(file));
  if (result.files_.empty()) {
    return make_error(ErrorCode::kInvalidWal, "{} has no segment on the history of timeline {}",
                      directory.string(), result.history_.back().timeline);
  }
  if (is_bound) return result;
  // An empty log adopts the timeline of its first page, which no CRC covers.
  const auto& [start_lsn, first_file] = *result.files_.begin();
  std::array<uint8_t, sizeof(postgres::WalPageHeader)> bytes{};
  RETURN_IF_ERROR(result.read_at(start_lsn, bytes));
  const auto header = load<postgres::WalPageHeader>(bytes.data());
  if (header.page_lsn == start_lsn.value && header.timeline > first_file.fields.timeline) {
    return make_error(ErrorCode::kInvalidWal,
                      "lsn={}: unexpected timeline in a page header: timeline={} (file {})",
                      start_lsn, header.timeline, first_file.name);
  }
  return result;
}

Result<std::vector<SegmentDirectory::SegmentFile>> SegmentDirectory::list_segment_files(
    const fs::path& path, std::span<const std::string> names) {
  std::vector<SegmentFile> files;
  for (const std::string& name : names) {
    const std::optional<postgres::SegmentFileName> fields = postgres::parse_segment_file_name(name);
    if (!fields) continue;
    const std::string& suffix = fields->suffix;
    if (suffix.empty() || suffix == ".partial") files.push_back({name, *fields});
    for (const char* extension : {".gz", ".lz", ".zst", ".bz2", ".xz", ".br"}) {
      const std::string plain_name = name.substr(0, name.size() - suffix.size());
      if (!suffix.starts_with(extension) || std::ranges::binary_search(names, plain_name)) continue;
      return make_error(ErrorCode::kInvalidArgument, "{} is compressed; decompress it first",
                        (path / name).string());
    }
  }
  if (files.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} has no WAL segment files", path.string());
  }
  return files;
}

// Takes the size from the first file that has a header, and checks that header against cursor.
Status SegmentDirectory::read_segment_size(std::span<const SegmentFile> files,
                                           const postgres::WalCursor& cursor) {
  segment_size_ = cursor.segment_size;
  for (const SegmentFile& candidate : files) {
    std::array<uint8_t, sizeof(postgres::WalSegmentHeader)> bytes{};
    Result<BlockingFile> opened = BlockingFile::open(directory_ / candidate.name);
    if (!opened && opened.error().code == ErrorCode::kNotFound) continue;  // Recycled meanwhile.
    ASSIGN_OR_RETURN(const auto file, std::move(opened));
    RETURN_IF_ERROR(file.read_at(0, bytes));
    const auto header = load<postgres::WalSegmentHeader>(bytes.data());
    if (!postgres::is_valid_segment_size(header.segment_size)) continue;
    segment_size_ = header.segment_size;
    if (cursor.end_lsn == Lsn{}) return {};
    const std::string mismatch = postgres::find_identity_mismatch(cursor, header);
    if (mismatch.empty()) return {};
    return make_error(ErrorCode::kInvalidWal, "lsn={}: {} (file {})", cursor.end_lsn, mismatch,
                      file.get_path().string());
  }
  if (segment_size_ != 0) return {};
  return make_error(ErrorCode::kInvalidWal, "no file in {} has a WAL segment header",
                    directory_.string());
}

// The history file is optional if no WAL of an older timeline is involved.
Status SegmentDirectory::read_history(uint32_t timeline, uint32_t oldest_timeline) {
  Result<Bytes> content = read_whole_file(directory_ / postgres::get_history_file_name(timeline));
  if (!content && (content.error().code != ErrorCode::kNotFound || oldest_timeline < timeline)) {
    return make_error(ErrorCode::kInvalidWal, "the switch from timeline {} to {} is unknown: {}",
                      oldest_timeline, timeline, content.error().message);
  }
  ASSIGN_OR_RETURN(history_,
                   postgres::parse_timeline_history(timeline, content ? to_text(*content) : ""));
  return {};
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
  const auto& [start_lsn, file] = *entry;
  if (!open_file_ || open_file_lsn_ != start_lsn) {
    Result<BlockingFile> opened = BlockingFile::open(directory_ / file.name);
    // pg_receivewal renames the segments that it completes.
    if (!opened && opened.error().code == ErrorCode::kNotFound && !file.fields.suffix.empty()) {
      opened = BlockingFile::open((directory_ / file.name).replace_extension());
    }
    // A running server recycles segments.
    if (!opened && opened.error().code == ErrorCode::kNotFound) return 0;
    ASSIGN_OR_RETURN(open_file_, std::move(opened));
    open_file_lsn_ = start_lsn;
  }
  return open_file_->read_at(lsn - start_lsn,
                             bytes.first(std::min(bytes.size(), file.end_lsn - lsn)));
}

Result<size_t> SegmentDirectory::read_durably_at(Lsn lsn, MutableByteSpan bytes) {
  ASSIGN_OR_RETURN(const size_t read_size, read_at(lsn, bytes));
  if (read_size != 0) RETURN_IF_ERROR(open_file_->sync_data());
  return read_size;
}

Result<bool> SegmentDirectory::is_page_written(Lsn page_lsn, uint32_t min_timeline) {
  std::array<uint8_t, sizeof(postgres::WalPageHeader)> bytes{};
  RETURN_IF_ERROR(read_at(page_lsn, bytes));
  const auto header = load<postgres::WalPageHeader>(bytes.data());
  // Timelines start at 1, so such a page is damaged, and not recycled.
  const bool has_zero_timeline = header.magic != 0 && header.timeline == 0;
  return header.page_lsn == page_lsn.value &&
         (header.timeline >= min_timeline || has_zero_timeline);
}

Result<std::optional<Lsn>> SegmentDirectory::find_written_page_after(Lsn page_lsn,
                                                                     uint32_t min_timeline) {
  const Lsn segment_end_lsn = get_segment_start(page_lsn) + segment_size_;
  for (Lsn lsn = page_lsn + kWalPageSize; lsn < segment_end_lsn; lsn = lsn + kWalPageSize) {
    ASSIGN_OR_RETURN(const bool is_written, is_page_written(lsn, min_timeline));
    if (is_written) return lsn;
  }
  for (auto entry = files_.lower_bound(segment_end_lsn); entry != files_.end(); ++entry) {
    ASSIGN_OR_RETURN(const bool is_written, is_page_written(entry->first, min_timeline));
    if (is_written) return entry->first;
  }
  return std::nullopt;
}

Result<std::optional<Lsn>> SegmentDirectory::find_abandoned_page_after(Lsn lsn) {
  const Lsn first_page_lsn = lsn - lsn.value % kWalPageSize + kWalPageSize;
  for (const auto& [start_lsn, file] : files_) {
    if (file.fields.timeline == 1) continue;
    for (Lsn page_lsn = std::max(start_lsn, first_page_lsn); page_lsn < file.end_lsn;
         page_lsn = page_lsn + kWalPageSize) {
      std::array<uint8_t, sizeof(postgres::WalPageHeader)> bytes{};
      RETURN_IF_ERROR(read_at(page_lsn, bytes));
      const auto header = load<postgres::WalPageHeader>(bytes.data());
      if (header.page_lsn == page_lsn.value &&
          header.timeline < postgres::find_timeline(history_, page_lsn)) {
        return page_lsn;
      }
    }
  }
  return std::nullopt;
}

std::string SegmentDirectory::describe_absence(Lsn lsn) const {
  const auto entry = files_.find(get_segment_start(lsn));
  if (entry == files_.end() || lsn >= entry->second.end_lsn) {
    const uint32_t timeline = postgres::find_timeline(history_, lsn);
    return fmt::format("segment {} is missing from {}",
                       postgres::get_segment_file_name(timeline, lsn, segment_size_),
                       directory_.string());
  }
  return fmt::format("segment {} has no WAL at offset {}",
                     (directory_ / entry->second.name).string(), lsn - entry->first);
}

}  // namespace pagestore::wal_source
