#include "base/blocking_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

namespace pagestore {
namespace {

Failure make_file_error(std::string_view operation, const std::filesystem::path& path,
                        int error_number = errno) {
  return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                    "cannot {} {}: {}", operation, path.string(),
                    std::generic_category().message(error_number));
}

}  // namespace

Result<BlockingFile> BlockingFile::open(const std::filesystem::path& path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (descriptor < 0) return make_file_error("open", path);
  return BlockingFile(descriptor, path);
}

BlockingFile& BlockingFile::operator=(BlockingFile&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(path_, other.path_);
  return *this;
}

BlockingFile::~BlockingFile() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

ssize_t read_fully(int descriptor, uint64_t offset, MutableByteSpan bytes) {
  size_t read_size = 0;
  while (read_size < bytes.size()) {
    const ssize_t size = TEMP_FAILURE_RETRY(
        ::pread(descriptor, &bytes[read_size], bytes.size() - read_size, offset + read_size));
    if (size < 0) return size;
    if (size == 0) break;
    read_size += size;
  }
  return read_size;
}

ssize_t write_fully(int descriptor, uint64_t offset, ByteSpan bytes) {
  for (ByteSpan rest = bytes; !rest.empty();) {
    const ssize_t size = TEMP_FAILURE_RETRY(::pwrite(descriptor, rest.data(), rest.size(), offset));
    if (size < 0) return size;
    rest = rest.subspan(size);
    offset += size;
  }
  return bytes.size();
}

Result<size_t> BlockingFile::read_at(uint64_t offset, MutableByteSpan bytes) const {
  const ssize_t size = read_fully(descriptor_, offset, bytes);
  if (size < 0) return make_file_error("read", path_);
  return size;
}

Status BlockingFile::write_at(uint64_t offset, ByteSpan bytes) const {
  if (write_fully(descriptor_, offset, bytes) < 0) return make_file_error("write", path_);
  return {};
}

Result<uint64_t> BlockingFile::get_size() const {
  struct stat attributes{};
  if (::fstat(descriptor_, &attributes) != 0) return make_file_error("stat", path_);
  return attributes.st_size;
}

Status BlockingFile::set_size(uint64_t size) const {
  if (::ftruncate(descriptor_, size) != 0) return make_file_error("resize", path_);
  return {};
}

Status BlockingFile::sync_data() const {
  if (::fdatasync(descriptor_) == 0 || errno == EROFS || errno == EINVAL) return {};
  return make_file_error("sync", path_);
}

Status BlockingFile::sync_file_system() const {
  if (::syncfs(descriptor_) != 0) return make_file_error("sync the file system of", path_);
  return {};
}

Result<Bytes> read_whole_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const BlockingFile file, BlockingFile::open(path));
  return read_whole_file(file);
}

Result<Bytes> read_whole_file(const BlockingFile& file) {
  ASSIGN_OR_RETURN(const uint64_t file_size, file.get_size());
  Bytes bytes(file_size);
  ASSIGN_OR_RETURN(const size_t read_size, file.read_at(0, bytes));
  bytes.resize(read_size);
  return bytes;
}

Result<std::vector<std::string>> list_file_names(const std::filesystem::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_file_error("list", directory, error.value());
  std::ranges::sort(names);
  return names;
}

}  // namespace pagestore
