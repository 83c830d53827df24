#include "compute/cache_directory.h"

#include <sys/stat.h>

#include "runtime/synchronization.h"

namespace pagestore::compute {
namespace {

// For a killed predecessor that is still exiting.
constexpr Duration kLockTimeout = 2s;

constexpr std::array kFiles{std::pair("compute-pages", &CacheFiles::pages),
                            std::pair("compute-local-data", &CacheFiles::local_data),
                            std::pair("compute-state", &CacheFiles::state)};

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
  for (const auto& [name, member] : kFiles)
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
  CacheFiles files;
  for (const auto& [name, member] : kFiles) {
    CO_ASSIGN_OR_RETURN(files.*member,
                        co_await runtime.get_disk().open(path_ / name, {.creates_file = true}));
  }
  co_return files;
}

}  // namespace pagestore::compute
