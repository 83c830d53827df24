// Files of an overlay. Failures are errno values, which a file system returns to its caller.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <system_error>

#include "base/bytes.h"

namespace pagestore::mount {

template <typename T>
using SystemResult = tl::expected<T, std::error_code>;

// Returns errno if result, the return value of a system call, is negative.
[[nodiscard]] std::error_code check_system_call(ssize_t result);

// Returns kIoError with the message "cannot <operation> <path>: <error>" if error is set.
Status make_status(std::error_code error, std::string_view operation, const std::string& path);

// The operations on which crash consistency depends. Thread-safe.
class LocalFile {
 public:
  virtual ~LocalFile() = default;

  // Returns the number of bytes read, which is below bytes.size() only at the end of the file.
  virtual SystemResult<size_t> read_at(uint64_t offset, MutableByteSpan bytes) = 0;
  [[nodiscard]] virtual std::error_code write_at(uint64_t offset, ByteSpan bytes) = 0;
  // A write_at of content that the file already has for its users: keeps the modification time.
  [[nodiscard]] virtual std::error_code fill_hole(uint64_t offset, ByteSpan bytes) {
    return write_at(offset, bytes);
  }
  virtual SystemResult<uint64_t> get_size() = 0;
  [[nodiscard]] virtual std::error_code set_size(uint64_t size) = 0;
  // Makes the content and the size durable.
  [[nodiscard]] virtual std::error_code sync_data() = 0;
};

class SystemFile final : public LocalFile {
 public:
  // flags and mode are those of open(2).
  static SystemResult<std::shared_ptr<SystemFile>> open(const std::string& path, int flags,
                                                        mode_t mode = 0600);
  explicit SystemFile(int descriptor) : descriptor_(descriptor) {}
  SystemFile(const SystemFile&) = delete;
  ~SystemFile() override;

  SystemResult<size_t> read_at(uint64_t offset, MutableByteSpan bytes) override;
  std::error_code write_at(uint64_t offset, ByteSpan bytes) override;
  std::error_code fill_hole(uint64_t offset, ByteSpan bytes) override;
  SystemResult<uint64_t> get_size() override;
  std::error_code set_size(uint64_t size) override;
  // Concurrent calls share a system call.
  std::error_code sync_data() override;
  // Also makes the attributes durable.
  [[nodiscard]] std::error_code sync_all();
  // The kernel reports a failed writeback to only one sync of a descriptor. A write is therefore
  // durable only if this count is the same before it and after its sync.
  [[nodiscard]] uint64_t get_failed_sync_count() const { return failed_sync_count_; }

  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  const int descriptor_;
  std::mutex sync_mutex_;  // Is held during a sync, and for each change of the rest.
  std::atomic<uint64_t> started_sync_count_ = 0;
  std::atomic<uint64_t> failed_sync_count_ = 0;
  std::error_code last_sync_error_;
  std::error_code unreported_error_;  // Of sync_all, for the next sync_data.
};

}  // namespace pagestore::mount
