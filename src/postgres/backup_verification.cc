#include "postgres/backup_verification.h"

#include <algorithm>
#include <set>

#include "base/blocking_file.h"
#include "base/log.h"
#include "postgres/data_directory.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

// pg_basebackup writes or changes these after the server has sent the manifest's content.
constexpr std::array<std::string_view, 5> kIgnoredPaths{
    "backup_manifest", "pg_wal", "postgresql.auto.conf", "recovery.signal", "standby.signal"};

bool is_ignored(std::string_view path) {
  return std::ranges::find(kIgnoredPaths, path.substr(0, path.find('/'))) != kIgnoredPaths.end();
}

std::string get_link_path(uint32_t tablespace_oid) {
  return fmt::format("pg_tblspc/{}", tablespace_oid);
}

// Returns false also if directory is missing or unreadable.
bool is_without_files(const fs::path& directory) {
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::error_code ignored_error; entry->is_regular_file(ignored_error)) return false;
  }
  return !error;
}

// Follows links, as those of tablespaces.
// NOLINTNEXTLINE(misc-no-recursion): the kernel's limit on links in a path bounds the depth.
Status collect_paths(const fs::path& directory, const std::string& prefix,
                     const std::set<std::string>& skipped_paths, std::set<std::string>& paths) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(directory / prefix));
  for (const std::string& name : names) {
    const std::string path = prefix + name;
    if (is_ignored(path) || skipped_paths.contains(path)) continue;
    if (std::error_code error; fs::is_directory(directory / path, error)) {
      RETURN_IF_ERROR(collect_paths(directory, path + "/", skipped_paths, paths));
    } else {
      paths.insert(path);
    }
  }
  return {};
}

Status verify_file(const fs::path& path, const BackupManifest::FileEntry& entry,
                   bool reads_content) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  if (error) {
    return make_error(ErrorCode::kCorruption,
                      "{} is in backup_manifest, but is missing or not a regular file: {}",
                      path.string(), error.message());
  }
  if (size != entry.size) {
    return make_error(ErrorCode::kCorruption, "{} has size={}, but backup_manifest has size={}",
                      path.string(), size, entry.size);
  }
  if (!reads_content) return {};
  ASSIGN_OR_RETURN(BackupChecksum checksum, BackupChecksum::create(entry.algorithm));
  ASSIGN_OR_RETURN(const auto file, BlockingFile::open(path));
  Bytes buffer(std::min<uint64_t>(size, kMiB));
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    ASSIGN_OR_RETURN(const size_t read_size, file.read_at(offset, buffer));
    checksum.add_bytes(ByteSpan(buffer).first(read_size));
  }
  return entry.compare_checksum(path, checksum);
}

Status tolerate_configuration_change(const std::string& path, Status status) {
  if (status || !path.ends_with(".conf")) return status;
  log_warning("configuration_differs_from_manifest", {{"cause", status.error().message}});
  return {};
}

}  // namespace

Result<std::vector<uint32_t>> list_uncopied_tablespaces(const fs::path& directory,
                                                        const BackupManifest& manifest) {
  ASSIGN_OR_RETURN(std::vector<uint32_t> oids, list_oids(directory / "pg_tblspc"));
  std::erase_if(oids, [&](uint32_t oid) {
    const std::string prefix = get_link_path(oid) + "/";
    const auto file = manifest.files.lower_bound(prefix);
    std::error_code error;
    return !fs::is_symlink(directory / get_link_path(oid), error) ||
           (file != manifest.files.end() && file->first.starts_with(prefix)) ||
           is_without_files(directory / prefix);
  });
  return oids;
}

Status verify_backup_files(const fs::path& directory, const BackupManifest& manifest,
                           std::span<const uint32_t> uncopied_tablespace_oids,
                           const std::function<bool(const std::string& path)>& is_read_later) {
  std::set<std::string> skipped_paths;
  for (const uint32_t oid : uncopied_tablespace_oids) skipped_paths.insert(get_link_path(oid));
  std::set<std::string> extra_paths;
  RETURN_IF_ERROR(collect_paths(directory, "", skipped_paths, extra_paths));
  for (const auto& [path, entry] : manifest.files) {
    if (is_ignored(path)) continue;
    extra_paths.erase(path);
    RETURN_IF_ERROR(tolerate_configuration_change(
        path, verify_file(directory / path, entry, !is_read_later(path))));
  }
  for (const std::string& path : extra_paths) {
    RETURN_IF_ERROR(tolerate_configuration_change(
        path, make_error(ErrorCode::kCorruption, "{} is present on disk but not in backup_manifest",
                         (directory / path).string())));
  }
  return {};
}

}  // namespace pagestore::postgres
