#include "postgres/base_backup.h"

#include <algorithm>
#include <set>
#include <sstream>

#include "base/log.h"
#include "base/parse_number.h"
#include "postgres/backup_configuration.h"
#include "postgres/backup_paths.h"
#include "postgres/backup_recovery.h"
#include "postgres/backup_verification.h"
#include "postgres/page.h"
#include "postgres/page_verification.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

// Far more than concurrent writes tear; bounds the memory for a backup that is damaged throughout.
constexpr size_t kMaxInvalidPageCount = 100'000;
// Bounds the markers that a small file with a high segment number can cause.
constexpr uint64_t kMaxGapBytes = 1024 * kGiB;
// A GiST build gives its pages this LSN until it logs them. Other builds leave 0.
constexpr Lsn kMaxUnloggedLsn{1};

// Returns the major version.
Result<uint16_t> check_backup_format(const fs::path& directory) {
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
  ASSIGN_OR_RETURN(const uint16_t major_version, read_version_file(directory));
  if (contains("postmaster.pid")) {
    return refuse("it has a postmaster.pid file, so it is the data directory of a running server");
  }
  if (!contains("backup_label")) {
    return refuse("it has no backup_label file; a server removes that file when it starts");
  }
  return major_version;
}

Status check_control_file(const ControlFile& control_file, const BackupLabel& label,
                          uint16_t major_version) {
  if (control_file.major_version != major_version) {
    return make_error(ErrorCode::kCorruption,
                      "pg_control is from PostgreSQL {}, but PG_VERSION has {}",
                      control_file.major_version, major_version);
  }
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
  std::istringstream lines{std::string(to_text(*map))};
  for (std::string line; std::getline(lines, line);) {
    const size_t digit_count = line.find_first_not_of("0123456789");
    if (digit_count == 0 || digit_count == std::string::npos || line[digit_count] != ' ') continue;
    const auto oid = parse_number<uint32_t>(line.substr(0, digit_count));
    if (!oid) {
      return make_error(ErrorCode::kCorruption, "tablespace_map has an OID of digit_count={}",
                        digit_count);
    }
    const fs::path link = directory / "pg_tblspc" / std::to_string(*oid);
    if (std::error_code error; !fs::exists(link, error)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "tablespace_map lists tablespace {}, but {} is missing; link it to the "
                        "extracted tablespace",
                        *oid, link.string());
    }
  }
  return {};
}

// segments is sorted.
bool is_removed_by_recovery(const ForkSegment& segment, std::span<const ForkSegment> segments) {
  const ForkSegment init_segment{{segment.fork_id.relation, Fork::kInit}, 0};
  return segment.fork_id.fork != Fork::kInit && std::ranges::binary_search(segments, init_segment);
}

// The label names the start of a record, but a cursor is at the end of the preceding record. The
// two differ by the page header if the record is the first of its page.
Lsn get_cursor_lsn(Lsn start_lsn, uint32_t wal_segment_size) {
  const Lsn page_lsn = start_lsn - start_lsn.value % kWalPageSize;
  const size_t header_size = get_wal_page_header_size(page_lsn, wal_segment_size);
  return start_lsn - page_lsn == header_size ? page_lsn : start_lsn;
}

class DirectorySource final : public RelationFileSource {
 public:
  DirectorySource(fs::path directory, std::vector<ForkSegment> segments, uint16_t major_version)
      : directory_(std::move(directory)),
        segments_(std::move(segments)),
        major_version_(major_version) {}

  Result<std::optional<ForkSegment>> open_next_file() override {
    if (next_index_ == segments_.size()) return std::nullopt;
    const ForkSegment& segment = segments_[next_index_++];
    ASSIGN_OR_RETURN(file_,
                     open_backup_file(directory_, get_segment_path(segment, major_version_)));
    offset_ = 0;
    return segment;
  }

  Status read_bytes(MutableByteSpan bytes) override {
    ASSIGN_OR_RETURN(const size_t read_size, file_->read_at(offset_, bytes));
    offset_ += read_size;
    if (read_size == bytes.size()) return {};
    return make_error(ErrorCode::kIoError, "{} was truncated while it was read: size={}",
                      file_->get_path().string(), offset_);
  }

 private:
  fs::path directory_;
  std::vector<ForkSegment> segments_;
  uint16_t major_version_;
  size_t next_index_ = 0;
  std::optional<BlockingFile> file_;
  uint64_t offset_ = 0;
};

}  // namespace

Result<BaseBackupReader> BaseBackupReader::open(const fs::path& directory,
                                                std::shared_ptr<RelationFileSource> source) {
  BaseBackupReader reader;
  reader.directory_ = directory;
  reader.source_ = std::move(source);
  RETURN_IF_ERROR(reader.read_metadata(/*keeps_unlogged_forks=*/false));
  return reader;
}

Status BaseBackupReader::read_metadata(bool keeps_unlogged_forks) {
  ASSIGN_OR_RETURN(cursor_.major_version, check_backup_format(directory_));
  RETURN_IF_ERROR(check_tablespace_links(directory_));
  RETURN_IF_ERROR(read_start_position());
  const auto manifest = read_backup_manifest(directory_ / "backup_manifest");
  if (std::error_code error; fs::exists(directory_ / "tablespace_map", error)) {
    tablespace_catalog_ = find_tablespace_catalog(directory_);
  } else if (manifest) {
    ASSIGN_OR_RETURN(uncopied_tablespace_oids_, list_uncopied_tablespaces(directory_, *manifest));
  }
  ASSIGN_OR_RETURN(
      const std::vector<ForkSegment> segments,
      list_fork_segments(directory_, cursor_.major_version, uncopied_tablespace_oids_));
  for (const ForkSegment& segment : segments) {
    if (keeps_unlogged_forks || !is_removed_by_recovery(segment, segments)) {
      RETURN_IF_ERROR(add_file(segment));
    }
  }
  if (manifest) {
    RETURN_IF_ERROR(apply_manifest(*manifest));
  } else if (manifest.error().code != ErrorCode::kNotFound) {
    return Failure(manifest.error());
  } else {
    log_warning("backup_has_no_manifest",
                {{"effect", "missing or changed files are not detected"}});
  }
  if (!source_)
    source_ = std::make_shared<DirectorySource>(directory_, segments, cursor_.major_version);
  return {};
}

BaseBackupReader BaseBackupReader::open_stream(const fs::path& directory,
                                               std::shared_ptr<RelationFileSource> source,
                                               const StreamStart& start) {
  BaseBackupReader reader;
  reader.directory_ = directory;
  reader.source_ = std::move(source);
  reader.stream_start_ = start;
  reader.label_.start_lsn = start.start_lsn;
  reader.control_file_.has_data_checksums = start.has_data_checksums;
  reader.cursor_.end_lsn = get_cursor_lsn(start.start_lsn, start.wal_segment_size);
  reader.cursor_.major_version = start.major_version;
  reader.cursor_.consistent_lsn = kMaxLsn;
  return reader;
}

Status BaseBackupReader::read_start_position() {
  ASSIGN_OR_RETURN(const Bytes control_bytes, read_whole_file(directory_ / kControlFilePath));
  ASSIGN_OR_RETURN(control_file_, parse_control_file(control_bytes));
  ASSIGN_OR_RETURN(const Bytes label_bytes, read_whole_file(directory_ / "backup_label"));
  ASSIGN_OR_RETURN(label_, parse_backup_label(std::string(to_text(label_bytes))));
  RETURN_IF_ERROR(check_control_file(control_file_, label_, cursor_.major_version));
  ASSIGN_OR_RETURN(const bool has_wal_log_hints,
                   read_wal_log_hints(directory_, label_, control_file_));
  cursor_ = {.end_lsn = get_cursor_lsn(label_.start_lsn, control_file_.wal_segment_size),
             .timeline = label_.timeline,
             .system_identifier = control_file_.system_identifier,
             .segment_size = control_file_.wal_segment_size,
             .major_version = control_file_.major_version,
             .hint_logging = control_file_.has_data_checksums || has_wal_log_hints
                                 ? HintLogging::kOn
                                 : HintLogging::kOff,
             .tracks_commit_timestamps = control_file_.parameters.tracks_commit_timestamps != 0,
             // A backup of a standby has no BACKUP_END record.
             .consistent_lsn = label_.is_from_standby
                                   ? std::max(control_file_.min_recovery_lsn, label_.start_lsn)
                                   : kMaxLsn};
  // pg_control is copied last, so it can have a later checkpoint than the label. Its content
  // identifies the history, which the label's LSNs do not.
  const bool has_checkpoint = control_file_.checkpoint_lsn >= label_.checkpoint_lsn;
  pending_backup_ = {
      .start_lsn = label_.start_lsn,
      .checkpoint_lsn = std::max(label_.checkpoint_lsn, control_file_.checkpoint_lsn),
      .checkpoint_crc = has_checkpoint ? compute_checkpoint_crc(control_file_.checkpoint) : 0,
      .end_timeline = label_.is_from_standby
                          ? std::max(label_.timeline, control_file_.min_recovery_timeline)
                          : label_.timeline,
      .has_end_record = label_.is_from_standby ? 0U : 1U};
  return {};
}

Status BaseBackupReader::apply_manifest(const BackupManifest& manifest) {
  std::set<std::string> page_file_paths;
  for (auto& [segment, file] : files_) {
    const std::string& path =
        *page_file_paths.insert(get_segment_path(segment, cursor_.major_version)).first;
    if (manifest.files.contains(path)) file.entry = manifest.files.at(path);
  }
  RETURN_IF_ERROR(verify_backup_files(
      directory_, manifest, uncopied_tablespace_oids_, [&](const std::string& path) {
        // With a source, the skipped forks of an unlogged relation are holes too.
        return page_file_paths.contains(path) ||
               (source_ && parse_segment_path(path, cursor_.major_version) &&
                manifest.files.at(path).size >= kPageSize);
      }));
  if (manifest.start_lsn != label_.start_lsn || manifest.start_timeline != label_.timeline) {
    return make_error(ErrorCode::kCorruption,
                      "the WAL range of backup_manifest starts at {} on timeline {}, but "
                      "backup_label starts at {} on timeline {}",
                      manifest.start_lsn, manifest.start_timeline, label_.start_lsn,
                      label_.timeline);
  }
  if (manifest.system_identifier.value_or(cursor_.system_identifier) != cursor_.system_identifier) {
    return make_error(ErrorCode::kCorruption,
                      "backup_manifest has system_identifier={}, but pg_control has {}",
                      *manifest.system_identifier, cursor_.system_identifier);
  }
  has_manifest_ = true;
  cursor_.consistent_lsn = manifest.end_lsn;
  pending_backup_.end_timeline = manifest.end_timeline;
  return {};
}

Status BaseBackupReader::add_file(const ForkSegment& segment) {
  ASSIGN_OR_RETURN(const auto file,
                   open_backup_file(directory_, get_segment_path(segment, cursor_.major_version)));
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
  if (block_count != 0) files_[segment].entry.size = size;
  return {};
}

Status BaseBackupReader::finish_stream() {
  BaseBackupReader complete;
  complete.directory_ = directory_;
  complete.source_ = source_;
  complete.source_paths_ = std::move(stream_start_->source_paths);
  // The server omits those forks, unless it creates the relation during the backup.
  RETURN_IF_ERROR(complete.read_metadata(/*keeps_unlogged_forks=*/true));
  if (complete.cursor_.end_lsn != cursor_.end_lsn || complete.page_bytes_ != page_bytes_) {
    return make_error(
        ErrorCode::kCorruption,
        "the backup's files have start_lsn={} and page_bytes={}, but its stream had {} and {}",
        complete.cursor_.end_lsn, complete.page_bytes_, cursor_.end_lsn, page_bytes_);
  }
  for (auto& [segment, file] : files_) {
    file.entry = complete.files_[segment].entry;
    RETURN_IF_ERROR(verify_checksum(segment, file));
  }
  for (auto& [key, page] : invalid_pages_) {
    page.can_be_concurrent_write &= page.page_lsn <= complete.cursor_.consistent_lsn;
  }
  complete.files_ = std::move(files_);
  complete.invalid_pages_ = std::move(invalid_pages_);
  *this = std::move(complete);
  return {};
}

// A GIN, GiST or SP-GiST build logs its pages only at its end, so one that spans the backup can
// tear a page without any record in the backup's WAL. The page stays a marker.
void BaseBackupReader::accept_pages_of_index_builds() {
  std::erase_if(invalid_pages_, [&](const auto& entry) {
    const auto& [key, page] = entry;
    const SourceFile& file = files_.at({key.get_fork_id(), key.block / kBlocksPerSegment});
    const bool is_first_written_page = file.has_zero_page && !file.has_initialized_page &&
                                       page.can_be_concurrent_write && page.page_lsn == Lsn{};
    if (!(file.has_unlogged_index_page || is_first_written_page) || file.has_old_logged_page)
      return false;
    log_warning("page_needs_image_from_wal", {{"cause", page.description}});
    return true;
  });
}

// A relation that grows during the backup can have a short segment before a new one. If the later
// segment is older than the backup, only a truncation explains that.
Status BaseBackupReader::finish_files() {
  if (is_streaming()) RETURN_IF_ERROR(finish_stream());
  has_finished_ = true;
  accept_pages_of_index_builds();
  PageKey end_key;  // After the last page of the previous file.
  for (const auto& [segment, file] : files_) {
    if (file.read_size != file.entry.size) {
      return make_error(ErrorCode::kIoError, "{} was removed from the backup while it was read",
                        get_segment_path(segment, cursor_.major_version));
    }
    const ForkId& fork_id = segment.fork_id;
    const BlockNumber first_block = segment.segment_number * kBlocksPerSegment;
    const BlockNumber block = end_key.get_fork_id() == fork_id ? end_key.block : 0;
    end_key = make_page_key(fork_id, first_block + file.entry.size / kPageSize);
    const bool has_old_page = file.starts_with_old_page || file.has_old_logged_page;
    if (block == first_block || !has_old_page || is_map_fork(fork_id.fork)) continue;
    RETURN_IF_ERROR(add_gap({make_page_key(fork_id, block), first_block - block}, segment));
  }
  return {};
}

Status BaseBackupReader::add_gap(const Gap& gap, const ForkSegment& next_segment) {
  const ForkId& fork_id = next_segment.fork_id;
  const BlockNumber block = gap.first_key.block;
  const InvalidPage page{
      fmt::format("{} is missing or truncated: block={} is absent although {} exists",
                  (directory_ /
                   get_segment_path({fork_id, block / kBlocksPerSegment}, cursor_.major_version))
                      .string(),
                  block, get_segment_path(next_segment, cursor_.major_version)),
      has_manifest_};
  invalid_pages_[gap.first_key] = page;
  invalid_pages_[make_page_key(fork_id, block + gap.block_count - 1)] = page;
  if (omits_gap_markers_ || !page.can_be_concurrent_write) return {};
  gaps_.push_back(gap);
  gap_bytes_ += gap.block_count * kPageSize;
  if (gap_bytes_ <= kMaxGapBytes) return {};
  return make_error(ErrorCode::kCorruption,
                    "{}; gap_bytes={} exceeds the limit of {} for a backup without WAL",
                    page.description, gap_bytes_, kMaxGapBytes);
}

// Unless the WAL truncates the relation, a read of these pages fails instead of returning zeros.
BaseBackupReader::PageRun BaseBackupReader::read_gap_markers(size_t max_page_count) {
  Gap& gap = gaps_.back();
  const PageKey first_key = gap.first_key;
  const Page marker = make_invalid_page_marker();
  Bytes pages;
  for (; gap.block_count != 0 && pages.size() < max_page_count * kPageSize; --gap.block_count) {
    pages.append(marker);
    ++gap.first_key.block;
  }
  if (gap.block_count == 0) gaps_.pop_back();
  return {first_key, std::move(pages)};
}

Status BaseBackupReader::check_pages(PageKey key, MutableByteSpan pages) {
  SourceFile& file = files_.at(*open_segment_);
  for (; !pages.empty(); pages = pages.subspan(kPageSize), ++key.block) {
    Page& page = *reinterpret_cast<Page*>(pages.data());
    const std::string defect = find_page_defect(page, key.block, control_file_.has_data_checksums);
    const Lsn lsn = get_page_lsn(page);
    if (defect.empty()) {
      file.has_unlogged_index_page |= lsn <= kMaxUnloggedLsn && !is_page_new(page) &&
                                      load<uint16_t>(&page[kPageSpecialOffset]) < kPageSize;
      (is_page_new(page) ? file.has_zero_page : file.has_initialized_page) = true;
      file.has_old_logged_page |= lsn > kMaxUnloggedLsn && lsn < label_.start_lsn;
      if (key.get_fork_id() == tablespace_catalog_) {
        for (const auto& [oid, row] : read_tablespace_rows(directory_, page)) {
          if (std::error_code error;
              fs::exists(directory_ / get_tablespace_path(oid, cursor_.major_version), error))
            continue;
          missing_tablespaces_[oid] = row;
        }
      }
      continue;
    }
    const std::string description = fmt::format(
        "invalid page in block {} of {}: {}", key.block,
        (directory_ / get_segment_path(*open_segment_, cursor_.major_version)).string(), defect);
    if (is_map_fork(key.fork)) {
      log_warning("map_page_zeroed", {{"cause", description}});
      page.fill(0);
      continue;
    }
    if (invalid_pages_.size() >= kMaxInvalidPageCount) {
      return make_error(ErrorCode::kCorruption, "{}; invalid_page_count={}", description,
                        invalid_pages_.size());
    }
    // A relation is extended with zeros, so a read during a page's first write can see no header.
    const bool can_be_first_write = is_page_new(page) && lsn == Lsn{};
    invalid_pages_[key] = {
        description,
        can_be_first_write || (lsn >= label_.start_lsn && lsn <= cursor_.consistent_lsn), lsn};
    page = make_invalid_page_marker();
  }
  return {};
}

// Leaves open_segment_ empty after the last file.
Status BaseBackupReader::open_next_file() {
  while (!has_finished_) {
    ASSIGN_OR_RETURN(const auto segment, source_->open_next_file());
    if (!segment) return finish_files();
    if (is_streaming()) RETURN_IF_ERROR(add_file(*segment));
    if (!files_.contains(*segment)) continue;
    SourceFile& file = files_.at(*segment);
    if (is_streaming()) file.entry.algorithm = stream_start_->checksum_algorithm;
    ASSIGN_OR_RETURN(file.checksum, BackupChecksum::create(file.entry.algorithm));
    open_segment_ = segment;
    break;
  }
  return {};
}

Status BaseBackupReader::verify_checksum(const ForkSegment& segment, SourceFile& file) const {
  BackupChecksum checksum = *std::exchange(file.checksum, std::nullopt);
  return file.entry.compare_checksum(directory_ / get_segment_path(segment, cursor_.major_version),
                                     checksum);
}

Result<std::optional<BaseBackupReader::PageRun>> BaseBackupReader::read_run(size_t max_page_count) {
  if (!open_segment_) RETURN_IF_ERROR(open_next_file());
  if (!open_segment_) {
    if (gaps_.empty()) return std::nullopt;
    return read_gap_markers(max_page_count);
  }
  const ForkSegment segment = *open_segment_;
  SourceFile& file = files_.at(segment);
  const uint64_t remaining_size = file.entry.size - file.read_size;
  const bool is_last_run = remaining_size / kPageSize <= max_page_count;
  Bytes pages(is_last_run ? remaining_size : max_page_count * kPageSize);
  RETURN_IF_ERROR(source_->read_bytes(pages));
  file.checksum->add_bytes(pages);
  if (is_last_run && !is_streaming()) RETURN_IF_ERROR(verify_checksum(segment, file));
  const PageKey key = make_page_key(
      segment.fork_id, segment.segment_number * kBlocksPerSegment + file.read_size / kPageSize);
  if (file.read_size == 0) {
    const auto page = load<Page>(pages.data());
    file.starts_with_old_page = !is_page_new(page) && get_page_lsn(page) < label_.start_lsn;
  }
  file.read_size += pages.size();
  pages.resize(pages.size() / kPageSize * kPageSize);
  RETURN_IF_ERROR(check_pages(key, pages));
  if (is_last_run) open_segment_.reset();
  return PageRun{key, std::move(pages)};
}

}  // namespace pagestore::postgres
