#include "postgres/base_backup.h"

#include <algorithm>
#include <regex>
#include <set>

#include "base/log.h"
#include "postgres/backup_verification.h"
#include "postgres/page.h"
#include "postgres/page_verification.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

// Far more than concurrent writes tear; bounds the memory for a backup that is damaged throughout.
constexpr size_t kMaxInvalidPageCount = 100'000;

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

Status check_control_file(const ControlFile& control_file, const BackupLabel& label) {
  if (control_file.parameters.wal_level == kMinimalWalLevel) {
    return make_error(ErrorCode::kInvalidArgument,
                      "pg_control has wal_level=minimal, so the WAL of the backup omits data");
  }
  if (label.is_from_standby && !control_file.is_in_archive_recovery) {
    return make_error(ErrorCode::kCorruption,
                      "backup_label is from a standby, but pg_control is not that of a standby");
  }
  return {};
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
  RETURN_IF_ERROR(reader.read_start_position());
  ASSIGN_OR_RETURN(const std::vector<ForkSegment> segments, list_fork_segments(directory));
  for (const ForkSegment& segment : segments) {
    if (!is_removed_by_recovery(segment, segments)) RETURN_IF_ERROR(reader.add_file(segment));
  }
  if (const auto manifest = read_backup_manifest(directory / "backup_manifest")) {
    RETURN_IF_ERROR(reader.apply_manifest(*manifest));
  } else if (manifest.error().code != ErrorCode::kNotFound) {
    return Failure(manifest.error());
  } else {
    log_warning("backup_has_no_manifest",
                {{"effect", "missing or changed files are not detected"}});
  }
  return reader;
}

Status BaseBackupReader::read_start_position() {
  ASSIGN_OR_RETURN(const Bytes control_bytes, read_whole_file(directory_ / kControlFilePath));
  ASSIGN_OR_RETURN(control_file_, parse_control_file(control_bytes));
  ASSIGN_OR_RETURN(const Bytes label_bytes, read_whole_file(directory_ / "backup_label"));
  ASSIGN_OR_RETURN(label_, parse_backup_label(std::string(to_text(label_bytes))));
  RETURN_IF_ERROR(check_control_file(control_file_, label_));
  // The label names the start of a record, but a cursor is at the end of the preceding record. The
  // two differ by the page header if the record is the first of its page.
  const Lsn page_lsn = label_.start_lsn - label_.start_lsn.value % kWalPageSize;
  const size_t header_size = get_wal_page_header_size(page_lsn, control_file_.wal_segment_size);
  cursor_ = {
      .end_lsn = label_.start_lsn - page_lsn == header_size ? page_lsn : label_.start_lsn,
      .timeline = label_.timeline,
      .system_identifier = control_file_.system_identifier,
      .segment_size = control_file_.wal_segment_size,
      .major_version = control_file_.major_version,
      .has_hint_logging = control_file_.has_data_checksums || control_file_.has_wal_log_hints,
      .tracks_commit_timestamps = control_file_.parameters.tracks_commit_timestamps != 0,
      // A backup of a standby has no BACKUP_END record.
      .consistent_lsn = label_.is_from_standby
                            ? std::max(control_file_.min_recovery_lsn, label_.start_lsn)
                            : kMaxLsn};
  return {};
}

Status BaseBackupReader::apply_manifest(const BackupManifest& manifest) {
  std::set<std::string> page_file_paths;
  for (SourceFile& file : files_) {
    const std::string& path = *page_file_paths.insert(get_segment_path(file.segment)).first;
    if (manifest.files.contains(path)) file.entry = manifest.files.at(path);
  }
  RETURN_IF_ERROR(verify_backup_files(directory_, manifest, [&](const std::string& path) {
    return page_file_paths.contains(path);
  }));
  if (manifest.start_lsn != label_.start_lsn || manifest.start_timeline != label_.timeline) {
    return make_error(ErrorCode::kCorruption,
                      "the WAL range of backup_manifest starts at {} on timeline {}, but "
                      "backup_label starts at {} on timeline {}",
                      manifest.start_lsn, manifest.start_timeline, label_.start_lsn,
                      label_.timeline);
  }
  has_manifest_ = true;
  cursor_.consistent_lsn = manifest.end_lsn;
  return {};
}

Status BaseBackupReader::add_file(const ForkSegment& segment) {
  ASSIGN_OR_RETURN(const auto file, BlockingFile::open(directory_ / get_segment_path(segment)));
  ASSIGN_OR_RETURN(const uint64_t size, file.get_size());
  if (size > kBlocksPerSegment * kPageSize) {
    return make_error(ErrorCode::kCorruption, "{} has size={}, expected at most {}",
                      file.get_path().string(), size, kBlocksPerSegment * kPageSize);
  }
  // PostgreSQL ignores a partial last page, and the empty segments that a truncation leaves.
  const auto block_count = static_cast<BlockNumber>(size / kPageSize);
  if (block_count == 0 && segment.segment_number != 0) return {};
  if (forks_.empty() || forks_.back().fork_id != segment.fork_id) {
    forks_.push_back({segment.fork_id});
  }
  forks_.back().block_count = segment.segment_number * kBlocksPerSegment + block_count;
  page_bytes_ += block_count * kPageSize;
  if (block_count != 0) files_.push_back({segment, {.size = size}});
  return {};
}

// A relation that grows during the backup can have a short segment before a new one. If the later
// segment is older than the backup, only a truncation explains that.
void BaseBackupReader::check_segment_gap(const Page& first_page) {
  const ForkSegment& segment = files_[file_index_].segment;
  BlockNumber block = 0;
  if (file_index_ != 0 && files_[file_index_ - 1].segment.fork_id == segment.fork_id) {
    const SourceFile& previous = files_[file_index_ - 1];
    block = previous.segment.segment_number * kBlocksPerSegment + previous.entry.size / kPageSize;
  }
  if (block == segment.segment_number * kBlocksPerSegment || is_page_new(first_page) ||
      get_page_lsn(first_page) >= label_.start_lsn || is_map_fork(segment.fork_id.fork)) {
    return;
  }
  invalid_pages_[make_page_key(segment.fork_id, block)] = {
      fmt::format(
          "{} is missing or truncated: block={} is absent although {} exists",
          (directory_ / get_segment_path({segment.fork_id, block / kBlocksPerSegment})).string(),
          block, get_segment_path(segment)),
      has_manifest_};
}

Status BaseBackupReader::check_pages(PageKey key, MutableByteSpan pages) {
  for (; !pages.empty(); pages = pages.subspan(kPageSize), ++key.block) {
    Page& page = *reinterpret_cast<Page*>(pages.data());
    const std::string defect = find_page_defect(page, key.block, control_file_.has_data_checksums);
    if (defect.empty()) continue;
    const std::string description = fmt::format("invalid page in block {} of {}: {}", key.block,
                                                open_file_->get_path().string(), defect);
    if (is_map_fork(key.fork)) {
      log_warning("map_page_zeroed", {{"cause", description}});
      page.fill(0);
      continue;
    }
    if (invalid_pages_.size() >= kMaxInvalidPageCount) {
      return make_error(ErrorCode::kCorruption, "{}; invalid_page_count={}", description,
                        invalid_pages_.size());
    }
    const Lsn lsn = get_page_lsn(page);
    invalid_pages_[key] = {description, lsn >= label_.start_lsn && lsn <= cursor_.consistent_lsn};
    page = make_invalid_page_marker();
  }
  return {};
}

Result<std::optional<BaseBackupReader::PageRun>> BaseBackupReader::read_run(size_t max_page_count) {
  if (file_index_ == files_.size()) return std::nullopt;
  const auto& [segment, entry] = files_[file_index_];
  if (!open_file_) {
    ASSIGN_OR_RETURN(open_file_, BlockingFile::open(directory_ / get_segment_path(segment)));
    ASSIGN_OR_RETURN(file_checksum_, BackupChecksum::create(entry.algorithm));
    file_offset_ = 0;
  }
  const uint64_t remaining_size = entry.size - file_offset_;
  const bool is_last_run = remaining_size / kPageSize <= max_page_count;
  Bytes pages(is_last_run ? remaining_size : max_page_count * kPageSize);
  ASSIGN_OR_RETURN(const size_t read_size, open_file_->read_at(file_offset_, pages));
  if (read_size != pages.size()) {
    return make_error(ErrorCode::kIoError, "{} was truncated while it was read: size={}",
                      open_file_->get_path().string(), file_offset_ + read_size);
  }
  file_checksum_->add_bytes(pages);
  if (is_last_run) RETURN_IF_ERROR(entry.compare_checksum(open_file_->get_path(), *file_checksum_));
  const PageKey key = make_page_key(
      segment.fork_id, segment.segment_number * kBlocksPerSegment + file_offset_ / kPageSize);
  if (file_offset_ == 0) check_segment_gap(load<Page>(pages.data()));
  file_offset_ += read_size;
  pages.resize(read_size / kPageSize * kPageSize);
  RETURN_IF_ERROR(check_pages(key, pages));
  if (is_last_run) {
    open_file_.reset();
    ++file_index_;
  }
  return PageRun{key, std::move(pages)};
}

}  // namespace pagestore::postgres
