#include "mount/local_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/blocking_file.h"

namespace pagestore::mount {

std::error_code check_system_call(ssize_t result) {
  return {result < 0 ? errno : 0, std::generic_category()};
}

Status make_status(std::error_code error, std::string_view operation, const std::string& path) {
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "cannot {} {}: {}", operation, path, error.message());
}

SystemResult<std::shared_ptr<SystemFile>> SystemFile::open(const std::string& path, int flags,
                                                           mode_t mode) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (const auto error = check_system_call(descriptor)) return tl::unexpected(error);
  return std::make_shared<SystemFile>(descriptor);
}

SystemFile::~SystemFile() { ::close(descriptor_); }

SystemResult<size_t> SystemFile::read_at(uint64_t offset, MutableByteSpan bytes) {
  const ssize_t size = read_fully(descriptor_, offset, bytes);
  if (const auto error = check_system_call(size)) return tl::unexpected(error);
  return size;
}

std::error_code SystemFile::write_at(uint64_t offset, ByteSpan bytes) {
  return check_system_call(write_fully(descriptor_, offset, bytes));
}

std::error_code SystemFile::fill_hole(uint64_t offset, ByteSpan bytes) {
  struct stat attributes{};
  if (const auto error = check_system_call(::fstat(descriptor_, &attributes))) return error;
  if (const auto error = write_at(offset, bytes)) return error;
  const std::array times{timespec{.tv_nsec = UTIME_OMIT}, attributes.st_mtim};
  ::futimens(descriptor_,
             times.data());  // Fails for a file of another owner, which stays readable.
  return {};
}

SystemResult<uint64_t> SystemFile::get_size() {
  struct stat attributes{};
  if (const auto error = check_system_call(::fstat(descriptor_, &attributes))) {
    return tl::unexpected(error);
  }
  return attributes.st_size;
}

std::error_code SystemFile::set_size(uint64_t size) {
  return check_system_call(::ftruncate(descriptor_, size));
}

std::error_code SystemFile::sync_data() {
  const uint64_t failed_count = failed_sync_count_;
  const uint64_t started_count = started_sync_count_;
  const std::lock_guard lock(sync_mutex_);
  if (started_sync_count_ == started_count) {
    ++started_sync_count_;
    std::error_code error = std::exchange(unreported_error_, {});
    if (!error) error = check_system_call(::fdatasync(descriptor_));
    if (!error) return {};
    last_sync_error_ = error;
    ++failed_sync_count_;
  }
  return failed_sync_count_ == failed_count ? std::error_code() : last_sync_error_;
}

std::error_code SystemFile::sync_all() {
  const std::lock_guard lock(sync_mutex_);
  const std::error_code error = check_system_call(::fsync(descriptor_));
  if (!error) return {};
  ++failed_sync_count_;
  return unreported_error_ = last_sync_error_ = error;
}

}  // namespace pagestore::mount
