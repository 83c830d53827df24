#include "node/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cstring>
#include <filesystem>
#include <thread>

#include "base/quote.h"

namespace pagestore {

Result<DirectoryLock> DirectoryLock::acquire(const std::string& directory, Duration timeout) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create directory {}: {}", quote_text(directory),
                      error.message());
  }
  Descriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!descriptor.is_open() || flock(descriptor.get_number(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      return make_error(ErrorCode::kIoError, "cannot lock {}: {}", directory, std::strerror(errno));
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kConflict, "directory {} is in use by another process",
                        directory);
    }
    std::this_thread::sleep_for(10ms);
  }
  return DirectoryLock(std::move(descriptor));
}

}  // namespace pagestore
