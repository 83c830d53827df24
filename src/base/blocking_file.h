// Synchronous file access for command-line tools. Servers use runtime/disk.h instead.
#pragma once

#include <fcntl.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace pagestore {

// Every error names the path, and is kNotFound for a missing file and kIoError otherwise.
class BlockingFile {
 public:
  // flags are those of open(2). A new file has mode 0600.
  static Result<BlockingFile> open(const std::filesystem::path& path, int flags = O_RDONLY);

  BlockingFile(BlockingFile&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), path_(std::move(other.path_)) {}
  BlockingFile& operator=(BlockingFile&& other) noexcept;
  ~BlockingFile();

  // Returns the number of bytes read, which is below bytes.size() only at the end of the file.
  Result<size_t> read_at(uint64_t offset, MutableByteSpan bytes) const;
  Status write_at(uint64_t offset, ByteSpan bytes) const;
  Result<uint64_t> get_size() const;
  Status set_size(uint64_t size) const;
  // Makes the content durable, whichever process wrote it. Also succeeds on a file system that is
  // read-only or cannot sync.
  Status sync_data() const;
  // Makes every write to the file system of this file durable.
  Status sync_file_system() const;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // Returns a link to the open file, which no rename or replacement of get_path() affects.
  [[nodiscard]] std::string get_descriptor_path() const {
    return "/proc/self/fd/" + std::to_string(descriptor_);
  }

 private:
  BlockingFile(int descriptor, std::filesystem::path path)
      : descriptor_(descriptor), path_(std::move(path)) {}

  int descriptor_;
  std::filesystem::path path_;
};

// Repeat pread(2) and pwrite(2) until all bytes are transferred or the file ends. Return the number
// of bytes, or -1 with errno.
[[nodiscard]] ssize_t read_fully(int descriptor, uint64_t offset, MutableByteSpan bytes);
[[nodiscard]] ssize_t write_fully(int descriptor, uint64_t offset, ByteSpan bytes);

Result<Bytes> read_whole_file(const BlockingFile& file);
Result<Bytes> read_whole_file(const std::filesystem::path& path);

// Returns the names of the entries of directory in ascending order.
Result<std::vector<std::string>> list_file_names(const std::filesystem::path& directory);

}  // namespace pagestore
