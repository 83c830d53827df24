#include "postgres/backup_paths.h"

#include <algorithm>

namespace pagestore::postgres {

namespace fs = std::filesystem;

Status check_inside_backup(const fs::path& directory, const fs::path& relative_path) {
  fs::path root = directory;
  if (auto name = relative_path.begin();
      *name == "pg_tblspc" && std::next(name) != relative_path.end()) {
    root /= *name / *std::next(name);
  }
  std::error_code error;
  root = fs::canonical(root, error);
  const fs::path path = directory / relative_path;
  const fs::path target = error ? fs::path() : fs::canonical(path, error);
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot resolve {}: {}", path.string(), error.message());
  }
  if (std::ranges::mismatch(root, target).in1 == root.end()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a symbolic link leads {} to {}, which is outside the backup", path.string(),
                    target.string());
}

}  // namespace pagestore::postgres
