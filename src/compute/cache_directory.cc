#include "compute/cache_directory.h"

#include <sys/stat.h>

#include "runtime/synchronization.h"

namespace pagestore::compute {
namespace {

// For a killed predecessor that is still exiting.
constexpr Duration kLockTimeout = 2s;

constexpr std::array kFileNames{"compute-pages", "compute-local-data", "compute-state"};

}  // namespace

Result<CacheDirectory> CacheDirectory::lock(const std::string& path) {
  ASSIGN_OR_RETURN(DirectoryLock lock, DirectoryLock::acquire(path, kLockTimeout));
  std::error_code error;
  std::filesystem::path canonical_path = std::filesystem::canonical(path, error);
  if (!error) return CacheDirectory(std::move(canonical_path), std::move(lock));
  return make_error(ErrorCode::kIoError, "cannot resolve cache_directory={}: {}", path,
                    error.message());
}

Task<Status> CacheDirectory::remove_files(Runtime& runtime) const {
  for (const char* name : kFileNames)
    CO_RETURN_IF_ERROR(co_await runtime.get_disk().remove(path_ / name));
  co_return co_await run_offloaded(runtime, [path = get_startup_path()]() -> Status {
    std::error_code error;
    std::filesystem::remove_all(path, error);
    if (!error) return {};
    return make_error(ErrorCode::kIoError, "cannot remove {}: {}", path.string(), error.message());
  });
}

Task<Result<CacheFiles>> CacheDirectory::create_files(Runtime& runtime) const {
  CO_RETURN_IF_ERROR(co_await remove_files(runtime));
  ::umask(S_IRWXG | S_IRWXO);
  std::error_code error;  // The first open reports it.
  std::filesystem::create_directories(path_, error);
  std::vector<std::shared_ptr<File>> files;
  for (const char* name : kFileNames) {
    CO_ASSIGN_OR_RETURN(files.emplace_back(),
                        co_await runtime.get_disk().open(path_ / name, {.creates_file = true}));
  }
  co_return CacheFiles{std::make_shared<BlockFile>(runtime, files[0]), files[1], files[2]};
}

}  // namespace pagestore::compute
