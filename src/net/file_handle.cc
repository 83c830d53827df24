#include "net/file_handle.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <filesystem>
#include <thread>

#include "base/error_reason.h"
#include "net/space_reclaimer.h"
#include "net/thread_pool.h"

namespace pagestore {
namespace {

bool is_on_tmpfs(int descriptor) {
  struct statfs file_system{};
  return ::fstatfs(descriptor, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

// Linux reports the alignment of direct I/O from version 6.1 on.
size_t get_sector_bytes(int descriptor) {
  struct statx attributes{};
  ::statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes);
  return attributes.stx_dio_offset_align != 0 ? attributes.stx_dio_offset_align
                                              : kDirectIoAlignment;
}

}  // namespace

Failure make_io_error(std::string_view operation, const std::string& path, int error_number) {
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT;
  return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                    is_full ? ErrorReason::kNoSpace : ErrorReason::kNone, "{} failed: {}: path={}",
                    operation, std::generic_category().message(error_number), path);
}

IoBuffer::IoBuffer(size_t byte_count, bool is_aligned)
    : storage(std::make_shared_for_overwrite<uint8_t[]>(byte_count +
                                                        (is_aligned ? kDirectIoAlignment : 0))) {
  const auto address = reinterpret_cast<uintptr_t>(storage.get());
  bytes = {storage.get() + (is_aligned ? -address % kDirectIoAlignment : 0), byte_count};
}

IoBuffer IoBuffer::concatenate_aligned(const std::vector<Buffer>& buffers) {
  IoBuffer output(get_total_size(buffers), true);
  uint8_t* address = output.bytes.data();
  for (const Buffer& buffer : buffers) address = std::copy(buffer.begin(), buffer.end(), address);
  return output;
}

size_t get_total_size(const std::vector<Buffer>& buffers) {
  size_t byte_count = 0;
  for (const Buffer& buffer : buffers) byte_count += buffer.size();
  return byte_count;
}

Result<std::shared_ptr<FileHandle>> FileHandle::open(std::string path, OpenOptions options) {
  const int flags =
      O_CLOEXEC | (options.creates_file ? O_CREAT : 0) | (options.is_direct ? O_DIRECT : 0);
  int descriptor = ::open(path.c_str(), flags | O_RDWR, 0666);
  if (descriptor < 0 && !options.creates_file && (errno == EACCES || errno == EROFS)) {
    descriptor = ::open(path.c_str(), flags | O_RDONLY);
  }
  if (descriptor < 0 && errno == EINVAL && options.is_direct) {
    options.is_direct = false;  // The file system has no direct I/O. Writes are synced either way.
    return open(std::move(path), options);
  }
  if (descriptor < 0) return make_io_error("open", path, errno);
  struct stat attributes{};
  ::fstat(descriptor, &attributes);
  return std::make_shared<FileHandle>(descriptor, std::move(path), options,
                                      DeviceBudget::get_for_device(attributes.st_dev));
}

FileHandle::FileHandle(int descriptor, std::string path, OpenOptions options, DeviceBudget& budget)
    : descriptor_(descriptor),
      path_(std::move(path)),
      is_direct_(options.is_direct),
      read_alignment_(options.is_direct ? get_sector_bytes(descriptor) : 1),
      is_in_memory_(is_on_tmpfs(descriptor)),
      writes_through_(options.writes_through && !options.is_direct),
      paces_writes_(options.paces_writes || options.writes_through),
      budget_(budget) {}

FileHandle::~FileHandle() {
  close_pool_->submit([descriptor = descriptor_] { close_and_reclaim(descriptor); });
}

FileRange FileHandle::align_read(FileRange range) const {
  const size_t skipped_bytes = range.offset % read_alignment_;
  const size_t byte_count = skipped_bytes + range.byte_count;
  return {range.offset - skipped_bytes, byte_count + -byte_count % read_alignment_};
}

Result<Buffer> FileHandle::read(uint64_t offset, size_t byte_count) const {
  if (!is_direct_) return read_aligned(offset, byte_count);
  // No file is as large, and the sum in align_read cannot overflow.
  const FileRange range = align_read({offset, std::min(byte_count, SIZE_MAX / 2)});
  ASSIGN_OR_RETURN(const Buffer bytes, read_aligned(range.offset, range.byte_count));
  const size_t start = std::min(offset - range.offset, bytes.size());
  return bytes.get_slice(start, std::min(byte_count, bytes.size() - start));
}

Result<Buffer> FileHandle::read_aligned(uint64_t offset, size_t byte_count) const {
  ASSIGN_OR_RETURN(const uint64_t file_size, get_size());
  if (offset >= file_size) return Buffer();
  const uint64_t available_bytes = file_size - offset;
  const uint64_t padding_bytes = is_direct_ ? -available_bytes % kDirectIoAlignment : 0;
  const IoBuffer buffer(std::min(byte_count, available_bytes + padding_bytes), is_direct_);
  size_t read_bytes = 0;
  while (read_bytes < std::min(byte_count, available_bytes)) {
    const ssize_t result = ::pread(descriptor_, &buffer.bytes[read_bytes],
                                   buffer.bytes.size() - read_bytes, offset + read_bytes);
    if (result < 0) return make_io_error("read", path_, errno);
    if (result == 0) break;
    read_bytes += result;
  }
  return buffer.get_prefix(read_bytes);
}

Status FileHandle::write(uint64_t offset, std::vector<Buffer> buffers) const {
  if (is_direct_) {
    const IoBuffer buffer = IoBuffer::concatenate_aligned(buffers);
    buffers = {buffer.get_prefix(buffer.bytes.size())};
  }
  const uint64_t start_offset = offset;
  std::vector<iovec> segments;
  for (const Buffer& buffer : buffers) {
    if (!buffer.empty()) segments.push_back({const_cast<uint8_t*>(buffer.data()), buffer.size()});
  }
  for (size_t index = 0; index < segments.size();) {
    const int count = std::min<size_t>(segments.size() - index, IOV_MAX);
    const ssize_t result = ::pwritev(descriptor_, &segments[index], count, offset);
    if (result < 0) return make_io_error("write", path_, errno);
    offset += result;
    for (size_t written_bytes = result; written_bytes > 0;) {
      iovec& segment = segments[index];
      const size_t consumed_bytes = std::min(written_bytes, segment.iov_len);
      segment = {static_cast<uint8_t*>(segment.iov_base) + consumed_bytes,
                 segment.iov_len - consumed_bytes};
      written_bytes -= consumed_bytes;
      if (segment.iov_len == 0) ++index;
    }
  }
  if (writes_through_ && ::sync_file_range(descriptor_, start_offset, offset - start_offset,
                                           SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0) {
    return make_io_error("sync_file_range", path_, errno);
  }
  return {};
}

Status FileHandle::write_paced(uint64_t offset, std::vector<Buffer> buffers) const {
  if (!paces_writes_ || !budget_.is_journal_active(std::chrono::steady_clock::now())) {
    return write(offset, std::move(buffers));
  }
  const Buffer bytes =
      buffers.size() == 1
          ? buffers.front()
          : IoBuffer::concatenate_aligned(buffers).get_prefix(get_total_size(buffers));
  for (size_t start = 0; start < bytes.size(); start += DeviceBudget::kStepBytes) {
    const size_t byte_count = std::min(DeviceBudget::kStepBytes, bytes.size() - start);
    const TimePoint start_time = budget_.reserve_step(byte_count, std::chrono::steady_clock::now());
    // A small write is only charged. Hundreds can be pending, and must not occupy the I/O pool.
    if (bytes.size() > DeviceBudget::kStepBytes) std::this_thread::sleep_until(start_time);
    RETURN_IF_ERROR(write(offset + start, {bytes.get_slice(start, byte_count)}));
  }
  return {};
}

Status FileHandle::sync() const {
  if (::fdatasync(descriptor_) != 0) return make_io_error("fdatasync", path_, errno);
  return {};
}

Status FileHandle::resize(uint64_t byte_count) const {
  if (::ftruncate(descriptor_, byte_count) != 0) return make_io_error("ftruncate", path_, errno);
  return {};
}

Status FileHandle::allocate(uint64_t byte_count) const {
  if (::fallocate(descriptor_, 0, 0, byte_count) == 0) return {};
  return make_io_error("fallocate", path_, errno);
}

Result<uint64_t> FileHandle::get_size() const {
  struct stat attributes{};
  if (::fstat(descriptor_, &attributes) != 0) return make_io_error("fstat", path_, errno);
  return attributes.st_size;
}

Result<uint64_t> FileHandle::find_first_hole() const {
  const off_t offset = ::lseek(descriptor_, 0, SEEK_HOLE);
  if (offset >= 0) return offset;
  if (errno == ENXIO) return 0;  // The file is empty.
  return make_io_error("lseek", path_, errno);
}

Result<std::vector<std::string>> list_directory_blocking(const std::string& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_io_error("list directory", directory, error.value());
  std::sort(names.begin(), names.end());
  return names;
}

Status create_directories_blocking(const std::string& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_io_error("create directory", directory, error.value());
  // A directory that exists is not necessarily durable: its creator may have crashed, or may still
  // be running. An ancestor that this process cannot write to has no entry that it created.
  std::filesystem::path path = std::filesystem::canonical(directory, error);
  if (error) return make_io_error("resolve directory", directory, error.value());
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (::access(path.c_str(), R_OK | W_OK) != 0) break;
    RETURN_IF_ERROR(sync_directory_blocking(path));
  }
  return {};
}

Status sync_directory_blocking(const std::string& directory) {
  const int descriptor = ::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_io_error("open", directory, errno);
  const int error_number = ::fsync(descriptor) == 0 ? 0 : errno;
  ::close(descriptor);
  if (error_number != 0) return make_io_error("fsync", directory, error_number);
  return {};
}

Status rename_blocking(const std::string& old_path, const std::string& new_path) {
  if (std::rename(old_path.c_str(), new_path.c_str()) == 0) return {};
  const int error_number = errno;
  return make_io_error("rename to " + new_path, old_path, error_number);
}

Status remove_blocking(const std::string& path) {
  // The open descriptor keeps the blocks allocated.
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK);
  const int error_number = std::remove(path.c_str()) == 0 ? 0 : errno;
  if (descriptor >= 0) close_and_reclaim(descriptor);
  if (error_number == 0 || error_number == ENOENT) return {};
  return make_io_error("remove", path, error_number);
}

}  // namespace pagestore
