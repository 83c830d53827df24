// Blocking file operations, for threads of the I/O pool.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "net/device_budget.h"
#include "net/thread_pool.h"
#include "runtime/disk.h"

namespace pagestore {

// Returns kNotFound for ENOENT, otherwise kIoError.
[[nodiscard]] Failure make_io_error(std::string_view operation, const std::string& path,
                                    int error_number);

// Uninitialized memory that is aligned for direct I/O if requested.
struct IoBuffer {
  IoBuffer(size_t byte_count, bool is_aligned);
  [[nodiscard]] static IoBuffer concatenate_aligned(const std::vector<Buffer>& buffers);
  [[nodiscard]] Buffer get_prefix(size_t byte_count) const {
    return {storage, bytes.first(byte_count)};
  }

  std::shared_ptr<uint8_t[]> storage;
  MutableByteSpan bytes;
};

[[nodiscard]] size_t get_total_size(const std::vector<Buffer>& buffers);

// An open descriptor. Thread-safe. The methods have the contracts of File.
class FileHandle {
 public:
  static Result<std::shared_ptr<FileHandle>> open(std::string path, OpenOptions options);
  FileHandle(int descriptor, std::string path, OpenOptions options, DeviceBudget& budget);
  FileHandle(const FileHandle&) = delete;
  // Does not block: the last close of a removed file frees its blocks, so the pool closes it.
  ~FileHandle();

  // Replaces the I/O pool for that purpose. Call before the handle is shared.
  void set_close_pool(ThreadPool& pool) { close_pool_ = &pool; }

  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] bool is_direct() const { return is_direct_; }
  [[nodiscard]] bool is_in_memory() const { return is_in_memory_; }
  [[nodiscard]] bool paces_writes() const { return paces_writes_; }
  [[nodiscard]] DeviceBudget& get_budget() const { return budget_; }

  // Returns the smallest range that contains `range` and that the device can read: whole sectors if
  // the file is direct.
  [[nodiscard]] FileRange align_read(FileRange range) const;

  // Accepts any range, also of a direct file.
  Result<Buffer> read(uint64_t offset, size_t byte_count) const;
  Status write(uint64_t offset, std::vector<Buffer> buffers) const;
  // Like write, in steps of the device's budget while a journal is active on it.
  Status write_paced(uint64_t offset, std::vector<Buffer> buffers) const;
  Status sync() const;
  Status resize(uint64_t byte_count) const;
  Status allocate(uint64_t byte_count) const;
  Result<uint64_t> get_size() const;
  Result<uint64_t> find_first_hole() const;

 private:
  Result<Buffer> read_aligned(uint64_t offset, size_t byte_count) const;

  const int descriptor_;
  const std::string path_;
  const bool is_direct_;
  const size_t read_alignment_;
  const bool is_in_memory_;
  const bool writes_through_;
  const bool paces_writes_;
  DeviceBudget& budget_;
  ThreadPool* close_pool_ = &ThreadPool::get_io_pool();
};

// These have the contracts of Disk.
Result<std::vector<std::string>> list_directory_blocking(const std::string& directory);
Status create_directories_blocking(const std::string& directory);
Status sync_directory_blocking(const std::string& directory);
Status rename_blocking(const std::string& old_path, const std::string& new_path);
Status remove_blocking(const std::string& path);

}  // namespace pagestore
