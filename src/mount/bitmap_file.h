#pragma once

#include <mutex>

#include "mount/local_file.h"

namespace pagestore::mount {

// Stores the bitmaps of all inherited segments. Bits are only ever set, so a torn write leaves a
// valid bitmap. Thread-safe.
class BitmapFile {
 public:
  // The content of file must be durable.
  explicit BitmapFile(std::shared_ptr<LocalFile> file) : file_(std::move(file)) {}

  [[nodiscard]] std::error_code load_bitmap(uint64_t offset, MutableByteSpan bitmap) {
    const SystemResult<size_t> size = file_->read_at(offset, bitmap);
    if (!size) return size.error();
    return *size == bitmap.size() ? std::error_code() : make_error_code(std::errc::io_error);
  }

  // Returns when bitmap is durable. After a failed sync every call fails, because the kernel may
  // have discarded the write, and reports that only once.
  [[nodiscard]] std::error_code store_bitmap(uint64_t offset, ByteSpan bitmap) {
    const std::lock_guard lock(mutex_);
    if (error_) return error_;
    if (const auto error = file_->write_at(offset, bitmap)) return error;
    return error_ = file_->sync_data();
  }

 private:
  const std::shared_ptr<LocalFile> file_;
  std::mutex mutex_;
  std::error_code error_;
};

}  // namespace pagestore::mount
