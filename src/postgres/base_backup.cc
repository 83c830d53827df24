#include "postgres/base_backup.h"

#include <algorithm>
#include <regex>

#include "base/parse_number.h"
#include "postgres/control_file.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

Status check_backup_format(const fs::path& directory) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(directory));
  const auto contains = [&](const char* name) { return std::ranges::binary_search(names, name); };
  const auto refuse = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a plain-format base backup: {}",
                      directory.string(), cause);
  };
  if (!contains("PG_VERSION")) {
    const bool has_archive = std::ranges::any_of(
        names, [](const std::string& name) { return name.starts_with("base.tar"); });
    return refuse(has_archive
                      ? "it is in tar format; extract it or use pg_basebackup --format=plain"
                      : "it has no PG_VERSION file");
  }
  ASSIGN_OR_RETURN(const Bytes version_file, read_whole_file(directory / "PG_VERSION"));
  const std::string_view text = to_text(version_file);
  if (const auto version = text.substr(0, text.find_first_of("\r\n")); version != "15") {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is from PostgreSQL {}; only major version 15 is supported",
                      directory.string(), version);
  }
  if (contains("postmaster.pid")) {
    return refuse("it has a postmaster.pid file, so it is the data directory of a running server");
  }
  if (!contains("backup_label")) {
    return refuse("it has no backup_label file; a server removes that file when it starts");
  }
  return {};
}

// Returns the first word after "name: " at the start of a line, or an empty string.
std::string find_label_value(const std::string& label, const std::string& name) {
  std::smatch match;
  std::regex_search(label, match, std::regex("(?:^|\n)" + name + ": (\\S+)"));
  return match.str(1);
}

Result<WalCursor> read_start_cursor(const fs::path& directory) {
  ASSIGN_OR_RETURN(const Bytes control_bytes, read_whole_file(directory / "global/pg_control"));
  ASSIGN_OR_RETURN(const ControlFile control_file, parse_control_file(control_bytes));
  ASSIGN_OR_RETURN(const Bytes label_bytes, read_whole_file(directory / "backup_label"));
  const std::string label(to_text(label_bytes));
  Result<Lsn> start_lsn = parse_lsn(find_label_value(label, "START WAL LOCATION"));
  const auto timeline = parse_number<uint32_t>(find_label_value(label, "START TIMELINE"));
  if (!start_lsn || !timeline) {
    return make_error(ErrorCode::kCorruption,
                      "{}/backup_label has no valid START WAL LOCATION and START TIMELINE",
                      directory.string());
  }
  // The label names the start of a record, but a cursor is at the end of the preceding record. The
  // two differ by the page header if the record is the first of its page.
  const Lsn page_lsn = *start_lsn - start_lsn->value % kWalPageSize;
  if (*start_lsn - page_lsn == get_wal_page_header_size(page_lsn, control_file.wal_segment_size)) {
    *start_lsn = page_lsn;
  }
  return WalCursor{
      .end_lsn = *start_lsn,
      .timeline = *timeline,
      .system_identifier = control_file.system_identifier,
      .segment_size = control_file.wal_segment_size,
      .major_version = control_file.major_version,
      .has_hint_logging = control_file.has_data_checksums || control_file.has_wal_log_hints,
      .tracks_commit_timestamps = control_file.parameters.tracks_commit_timestamps != 0,
      .consistent_lsn = kMaxLsn};
}

// A tar backup lists its tablespaces in tablespace_map, and extraction creates no links for them.
Status check_tablespace_links(const fs::path& directory) {
  const Result<Bytes> map = read_whole_file(directory / "tablespace_map");
  if (!map) return {};
  const std::string text(to_text(*map));
  const std::regex entry_pattern("(?:^|\n)([0-9]+) ");
  for (std::sregex_iterator entry(text.begin(), text.end(), entry_pattern), end; entry != end;
       ++entry) {
    const fs::path link = directory / "pg_tblspc" / entry->str(1);
    if (std::error_code error; !fs::exists(link, error)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "tablespace_map lists tablespace {}, but {} is missing; link it to the "
                        "extracted tablespace",
                        entry->str(1), link.string());
    }
  }
  return {};
}

// segments is sorted.
bool is_removed_by_recovery(const ForkSegment& segment, std::span<const ForkSegment> segments) {
  const ForkSegment init_segment{{segment.fork_id.relation, Fork::kInit}, 0};
  return segment.fork_id.fork != Fork::kInit && std::ranges::binary_search(segments, init_segment);
}

}  // namespace

Result<BaseBackupReader> BaseBackupReader::open(const fs::path& directory) {
  RETURN_IF_ERROR(check_backup_format(directory));
  RETURN_IF_ERROR(check_tablespace_links(directory));
  BaseBackupReader reader;
  reader.directory_ = directory;
  ASSIGN_OR_RETURN(reader.cursor_, read_start_cursor(directory));
  ASSIGN_OR_RETURN(const std::vector<ForkSegment> segments, list_fork_segments(directory));
  const Result<BackupManifest> manifest = read_backup_manifest(directory / "backup_manifest");
  if (manifest) {
    reader.cursor_.consistent_lsn = manifest->end_lsn;
    reader.other_file_entries_ = manifest->other_files;
    for (const auto& [segment, entry] : manifest->relation_files) {
      if (std::ranges::binary_search(segments, segment)) continue;
      return make_error(ErrorCode::kCorruption, "{} is in backup_manifest but not in {}",
                        get_segment_path(segment), directory.string());
    }
  } else if (manifest.error().code != ErrorCode::kNotFound) {
    return Failure(manifest.error());
  }
  for (const ForkSegment& segment : segments) {
    if (is_removed_by_recovery(segment, segments)) continue;
    RETURN_IF_ERROR(reader.add_file(segment, manifest ? &*manifest : nullptr));
  }
  return reader;
}

Lsn BaseBackupReader::get_label_lsn() const {
  const Lsn lsn = cursor_.end_lsn;
  const bool is_page_start = lsn.value % kWalPageSize == 0;
  return is_page_start ? lsn + get_wal_page_header_size(lsn, cursor_.segment_size) : lsn;
}

Status BaseBackupReader::add_file(const ForkSegment& segment, const BackupManifest* manifest) {
  ASSIGN_OR_RETURN(const auto file, BlockingFile::open(directory_ / get_segment_path(segment)));
  ASSIGN_OR_RETURN(const uint64_t size, file.get_size());
  BackupManifest::FileEntry entry{.size = size};
  if (manifest != nullptr && manifest->relation_files.contains(segment)) {
    entry = manifest->relation_files.at(segment);
  }
  if (size != entry.size || size > kBlocksPerSegment * kPageSize) {
    return make_error(ErrorCode::kCorruption, "{} has size={}, expected {}",
                      file.get_path().string(), size,
                      std::min(entry.size, kBlocksPerSegment * kPageSize));
  }
  // PostgreSQL ignores a partial last page, and the empty segments that a truncation leaves.
  const auto block_count = static_cast<BlockNumber>(size / kPageSize);
  if (block_count == 0 && segment.segment_number != 0) return {};
  if (forks_.empty() || forks_.back().fork_id != segment.fork_id) {
    forks_.push_back({segment.fork_id});
  }
  forks_.back().block_count = segment.segment_number * kBlocksPerSegment + block_count;
  page_bytes_ += block_count * kPageSize;
  if (block_count != 0) files_.push_back({segment, entry});
  return {};
}

Result<std::optional<BaseBackupReader::PageRun>> BaseBackupReader::read_run(size_t max_page_count) {
  if (file_index_ == files_.size()) return std::nullopt;
  const auto& [segment, entry] = files_[file_index_];
  if (!open_file_) {
    ASSIGN_OR_RETURN(open_file_, BlockingFile::open(directory_ / get_segment_path(segment)));
    file_offset_ = file_crc_ = 0;
  }
  const uint64_t remaining_size = entry.size - file_offset_;
  const bool is_last_run = remaining_size / kPageSize <= max_page_count;
  Bytes pages(is_last_run ? remaining_size : max_page_count * kPageSize);
  ASSIGN_OR_RETURN(const size_t read_size, open_file_->read_at(file_offset_, pages));
  if (read_size != pages.size()) {
    return make_error(ErrorCode::kIoError, "{} was truncated while it was read: size={}",
                      open_file_->get_path().string(), file_offset_ + read_size);
  }
  if (entry.crc) file_crc_ = compute_crc32c(pages, file_crc_);
  if (is_last_run && entry.crc && file_crc_ != *entry.crc) {
    return make_error(ErrorCode::kCorruption, "{} has CRC={:#010x}, backup_manifest has {:#010x}",
                      open_file_->get_path().string(), file_crc_, *entry.crc);
  }
  const BlockNumber block = segment.segment_number * kBlocksPerSegment + file_offset_ / kPageSize;
  file_offset_ += read_size;
  pages.resize(read_size / kPageSize * kPageSize);
  if (is_last_run) {
    open_file_.reset();
    ++file_index_;
  }
  return PageRun{make_page_key(segment.fork_id, block), std::move(pages)};
}

}  // namespace pagestore::postgres
