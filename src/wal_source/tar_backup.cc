#include "wal_source/tar_backup.h"

#include <algorithm>
#include <deque>

#include "base/parse_number.h"
#include "postgres/backup_paths.h"

namespace pagestore::wal_source {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 4> kArchiveSuffixes{".tar", ".tar.gz", ".tar.lz4",
                                                           ".tar.zst"};

// Returns the directory that the archive has the content of, relative to the data directory, or
// nullopt if name is not that of an archive.
std::optional<fs::path> find_archive_root(std::string_view name) {
  const std::string_view stem = name.substr(0, name.find('.'));
  if (std::ranges::count(kArchiveSuffixes, name.substr(stem.size())) == 0) return std::nullopt;
  if (stem == "base") return "";
  if (stem == "pg_wal") return stem;
  if (parse_number<uint32_t>(stem)) return fs::path("pg_tblspc") / stem;
  return std::nullopt;
}

Result<fs::path> resolve_entry_path(const TarReader& archive, const TarReader::Entry& entry) {
  const std::optional<fs::path> root = find_archive_root(archive.get_name());
  const fs::path path = entry.path;
  if (root && path.is_relative() && std::ranges::find(path, "..") == path.end()) {
    return (*root / path).lexically_normal();
  }
  return make_error(ErrorCode::kCorruption, "the entry '{}' of {} is outside the data directory",
                    entry.path, archive.get_name());
}

TarBackupSource::ArchiveOpener make_file_opener(std::deque<fs::path> paths,
                                                std::shared_ptr<Status> padding_status) {
  return
      [paths = std::move(paths),
       padding_status = std::move(padding_status)]() mutable -> Result<std::unique_ptr<TarReader>> {
        if (paths.empty()) return nullptr;
        const fs::path path = std::move(paths.front());
        paths.pop_front();
        ASSIGN_OR_RETURN(const BlockingFile file,
                         postgres::open_backup_archive(path.parent_path(), path.filename()));
        return TarReader::open_file(file, padding_status);
      };
}

// Only the presence of every file of a manifest proves that long padding has replaced no member,
// and only a checksum that the zeros do not start within the last one.
// The later verification is no substitute, because it tolerates a missing configuration file.
Status check_long_padding(const fs::path& directory, const Error& padding_error) {
  const auto manifest = postgres::read_backup_manifest(directory / "backup_manifest");
  if (!manifest) {
    return wrap_error(padding_error,
                      "{}; a blocking factor above 20 needs a valid backup_manifest: {}",
                      padding_error.message, manifest.error().message);
  }
  for (const auto& [path, entry] : manifest->files) {
    if (entry.algorithm == "NONE") {
      return wrap_error(padding_error,
                        "{}; a blocking factor above 20 needs checksums in backup_manifest",
                        padding_error.message);
    }
    if (std::error_code error; fs::exists(directory / path, error)) continue;
    return wrap_error(padding_error, "{}; {} is in backup_manifest, but in no archive",
                      padding_error.message, path);
  }
  return {};
}

}  // namespace

Result<ScratchDirectory> create_scratch_directory() {
  std::error_code error;
  std::string path = fs::temp_directory_path(error) / "pagestore-import-XXXXXX";
  if (!error && ::mkdtemp(path.data()) == nullptr) error = {errno, std::generic_category()};
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create a directory in TMPDIR: {}",
                      error.message());
  }
  return ScratchDirectory(new fs::path(path), [](const fs::path* directory) {
    std::error_code ignored_error;
    fs::remove_all(*directory, ignored_error);
    delete directory;
  });
}

Result<std::optional<postgres::ForkSegment>> TarBackupSource::open_next_file() {
  while (true) {
    if (!archive_) {
      ASSIGN_OR_RETURN(archive_, open_next_archive_());
      if (!archive_) return std::nullopt;
    }
    ASSIGN_OR_RETURN(const auto entry, archive_->read_entry());
    if (!entry) {
      archive_ = nullptr;
      continue;
    }
    ASSIGN_OR_RETURN(const fs::path path, resolve_entry_path(*archive_, *entry));
    const bool has_page = entry->type == fs::file_type::regular && entry->size >= kPageSize;
    const auto segment = has_page ? parse_entry_path(path.native()) : std::nullopt;
    if (extracts_files_) RETURN_IF_ERROR(extract_entry(*entry, path, segment.has_value()));
    if (segment) return segment;
  }
}

std::optional<postgres::ForkSegment> TarBackupSource::parse_entry_path(
    std::string_view path) const {
  if (major_version_) return postgres::parse_segment_path(path, *major_version_);
  for (const postgres::VersionLayouts& layouts : postgres::kVersionLayouts) {
    if (const auto segment = postgres::parse_segment_path(path, layouts.major_version))
      return segment;
  }
  return std::nullopt;
}

Status TarBackupSource::extract_entry(const TarReader::Entry& entry, const fs::path& relative_path,
                                      bool is_hole) {
  // A linked tablespace has its own archive, which is extracted in place of the link.
  const bool is_directory = entry.type == fs::file_type::directory ||
                            (entry.type == fs::file_type::symlink &&
                             (relative_path / "..").lexically_normal() == "pg_tblspc/");
  if (!is_directory && entry.type != fs::file_type::regular) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the entry '{}' of {} is neither a regular file nor a directory", entry.path,
                      archive_->get_name());
  }
  const fs::path path = *directory_ / relative_path;
  std::error_code error;
  fs::create_directories(is_directory ? path : path.parent_path(), error);
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", path.string(), error.message());
  }
  if (is_directory) return {};
  // Both base.tar and pg_wal.tar can have a timeline history file.
  const int flags = O_WRONLY | O_CREAT | (*relative_path.begin() == "pg_wal" ? O_TRUNC : O_EXCL);
  ASSIGN_OR_RETURN(const auto file, BlockingFile::open(path, flags));
  if (is_hole) return file.set_size(entry.size);
  Bytes bytes;
  for (uint64_t offset = 0; offset < entry.size; offset += bytes.size()) {
    bytes.resize(std::min(entry.size - offset, kMiB));
    RETURN_IF_ERROR(archive_->read_bytes(bytes));
    RETURN_IF_ERROR(file.write_at(offset, bytes));
  }
  return {};
}

Result<postgres::BaseBackupReader> open_backup_directory(const fs::path& directory,
                                                         const CancellationCheck& check_cancelled) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(directory));
  if (std::ranges::count(names, "PG_VERSION") != 0 ||
      std::ranges::count(names, std::optional(fs::path()), find_archive_root) == 0) {
    return postgres::BaseBackupReader::open(directory);
  }
  std::deque<fs::path> paths;
  for (const std::string& name : names) {
    if (find_archive_root(name)) paths.push_back(directory / name);
  }
  ASSIGN_OR_RETURN(const ScratchDirectory scratch, create_scratch_directory());
  // The archive of a tablespace that is dropped before the backup copies it has no entry.
  // Its version directory stays absent, so that check_missing_tablespaces requires the drop.
  for (const fs::path& path : paths) {
    const auto oid =
        parse_number<uint32_t>(find_archive_root(path.filename().native())->filename().native());
    std::error_code ignored_error;
    if (oid) fs::create_directories(*scratch / "pg_tblspc" / std::to_string(*oid), ignored_error);
  }
  const auto padding_status = std::make_shared<Status>();
  for (TarBackupSource extractor(make_file_opener(paths, padding_status), scratch,
                                 /*extracts_files=*/true);
       ;) {
    RETURN_IF_ERROR(check_cancelled());
    ASSIGN_OR_RETURN(const auto segment, extractor.open_next_file());
    if (!segment) break;
  }
  constexpr std::string_view kManifestName = "backup_manifest";
  if (std::error_code error;
      std::ranges::count(names, kManifestName) != 0 &&
      !fs::copy_file(directory / kManifestName, *scratch / kManifestName, error)) {
    return make_error(ErrorCode::kIoError, "cannot copy {}: {}",
                      (directory / kManifestName).string(), error.message());
  }
  if (!*padding_status) RETURN_IF_ERROR(check_long_padding(*scratch, padding_status->error()));
  // The reader reports the cause if PG_VERSION is missing or unsupported.
  const uint16_t major_version = postgres::read_version_file(*scratch).value_or(0);
  return postgres::BaseBackupReader::open(
      *scratch, std::make_shared<TarBackupSource>(make_file_opener(paths, padding_status), scratch,
                                                  /*extracts_files=*/false, major_version));
}

}  // namespace pagestore::wal_source
