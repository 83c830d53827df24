#include "postgres/backup_paths.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

struct ResolvedFile {
  fs::path path;  // Absolute, and without links.
  uid_t owner_id = 0;
};

Failure make_resolution_error(const fs::path& path, std::error_code error) {
  if (!error) error = {errno, std::generic_category()};
  return make_error(ErrorCode::kIoError, "cannot resolve {}: {}", path.string(), error.message());
}

bool is_within(const fs::path& root, const ResolvedFile& file) {
  std::error_code error;
  const fs::path resolved_root = fs::canonical(root, error);
  return !error && std::ranges::mismatch(resolved_root, file.path).in1 == resolved_root.end();
}

// Returns pg_tblspc/OID for a path in a tablespace, and otherwise an empty path.
fs::path find_tablespace_link(const fs::path& relative_path) {
  const auto name = relative_path.begin();
  if (*name != "pg_tblspc" || std::next(name) == relative_path.end()) return {};
  return *name / *std::next(name);
}

// allowed_link is the prefix of relative_path that may lead out of directory, or is empty.
Status check_resolved_file(const fs::path& directory, const fs::path& relative_path,
                           const fs::path& allowed_link, const ResolvedFile& file) {
  if (is_within(directory, file)) return {};
  if (allowed_link.empty() || !is_within(directory / allowed_link, file)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a symbolic link leads {} to {}, which is outside the backup",
                      (directory / relative_path).string(), file.path.string());
  }
  // The owner of each of these entries can choose the target.
  for (const fs::path& entry :
       {directory / ".", directory / *allowed_link.begin(), directory / allowed_link}) {
    struct stat attributes{};
    if (::lstat(entry.c_str(), &attributes) != 0) return make_resolution_error(entry, {});
    const uid_t user_id = attributes.st_uid;
    if (user_id == 0 || user_id == ::geteuid() || user_id == file.owner_id) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the symbolic link {} leads to {}, which belongs to uid={}, but {} belongs "
                      "to uid={}; give all files of the backup one owner",
                      (directory / allowed_link).string(), file.path.string(), file.owner_id,
                      entry.lexically_normal().string(), user_id);
  }
  return {};
}

Result<BlockingFile> open_checked_file(const fs::path& directory, const fs::path& relative_path,
                                       const fs::path& allowed_link) {
  ASSIGN_OR_RETURN(BlockingFile file, BlockingFile::open(directory / relative_path));
  std::error_code error;
  const fs::path target = fs::read_symlink(file.get_descriptor_path(), error);
  struct stat attributes{};
  if (error || ::stat(file.get_descriptor_path().c_str(), &attributes) != 0) {
    return make_resolution_error(file.get_path(), error);
  }
  RETURN_IF_ERROR(
      check_resolved_file(directory, relative_path, allowed_link, {target, attributes.st_uid}));
  return file;
}

}  // namespace

Status check_inside_backup(const fs::path& directory, const fs::path& relative_path) {
  std::error_code error;
  const fs::path target = fs::canonical(directory / relative_path, error);
  struct stat attributes{};
  if (error || ::stat(target.c_str(), &attributes) != 0) {
    return make_resolution_error(directory / relative_path, error);
  }
  return check_resolved_file(directory, relative_path, find_tablespace_link(relative_path),
                             {target, attributes.st_uid});
}

Result<BlockingFile> open_backup_file(const fs::path& directory, const fs::path& relative_path) {
  return open_checked_file(directory, relative_path, find_tablespace_link(relative_path));
}

Result<BlockingFile> open_backup_archive(const fs::path& directory, const fs::path& name) {
  return open_checked_file(directory, name, name);
}

}  // namespace pagestore::postgres
