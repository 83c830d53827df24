// The files of --cache-directory. No server reads what an earlier one has left there.
#pragma once

#include <filesystem>

#include "compute/cache/block_file.h"
#include "node/directory_lock.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace pagestore::compute {

struct CacheFiles {
  std::shared_ptr<BlockFile> pages;
  std::shared_ptr<File> local_data;
  std::shared_ptr<File> state;
};

class CacheDirectory {
 public:
  // Creates the directory if it is missing.
  static Result<CacheDirectory> lock(const std::string& path);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // Returns the directory into which a start restores.
  [[nodiscard]] std::filesystem::path get_startup_path() const { return path_ / "compute-startup"; }

  // Leaves files of other names.
  Task<Status> remove_files(Runtime& runtime) const;
  // Calls remove_files, and returns empty files. Sets the umask of the process to 0077.
  Task<Result<CacheFiles>> create_files(Runtime& runtime) const;

 private:
  CacheDirectory(std::filesystem::path path, DirectoryLock lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::filesystem::path path_;
  DirectoryLock lock_;
};

}  // namespace pagestore::compute
