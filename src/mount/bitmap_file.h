#pragma once

#include <mutex>

#include "mount/local_file.h"

namespace pagestore::mount {

// Returns a cell of 4 bytes for each byte of bitmap: that byte, and a checksum of it and its
// offset. No cell spans two sectors.
[[nodiscard]] Bytes encode_bitmap_cells(uint64_t offset, ByteSpan bitmap);

// Stores the bitmaps of all inherited segments. Bits are only ever set, so a torn write leaves a
// valid bitmap. Thread-safe.
class BitmapFile {
 public:
  // file consists of cells if has_checksums is true.
  explicit BitmapFile(std::shared_ptr<LocalFile> file, bool has_checksums = false)
      : file_(std::move(file)), has_checksums_(has_checksums) {}

  // EIO if the stored bitmap is truncated or fails a checksum.
  [[nodiscard]] std::error_code load_bitmap(uint64_t offset, MutableByteSpan bitmap);

  // Returns when bitmap is durable. After a failed sync every call fails, because the kernel may
  // have discarded the write, and reports that only once.
  [[nodiscard]] std::error_code store_bitmap(uint64_t offset, ByteSpan bitmap);

 private:
  const std::shared_ptr<LocalFile> file_;
  const bool has_checksums_;
  std::mutex mutex_;
  std::error_code error_;
};

}  // namespace pagestore::mount
