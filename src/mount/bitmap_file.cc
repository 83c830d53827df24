#include "mount/bitmap_file.h"

#include <array>

#include "base/codec.h"
#include "base/log.h"

namespace pagestore::mount {
namespace {

constexpr size_t kCellBytes = sizeof(uint32_t);

uint32_t make_cell(uint64_t offset, uint8_t bits) {
  std::array<uint8_t, sizeof(uint64_t)> input{};
  store(input.data(), (offset << 8) | bits);
  // The highest bits are 01, so a cell that is filled with 0x00 or 0xFF is invalid.
  return (1U << 30) | (compute_crc32c(input) >> 10 << 8) | bits;
}

std::error_code read_exact_bytes(LocalFile& file, uint64_t offset, MutableByteSpan bytes) {
  const SystemResult<size_t> size = file.read_at(offset, bytes);
  if (!size) return size.error();
  return *size == bytes.size() ? std::error_code() : make_error_code(std::errc::io_error);
}

}  // namespace

Bytes encode_bitmap_cells(uint64_t offset, ByteSpan bitmap) {
  Bytes cells(bitmap.size() * kCellBytes);
  for (size_t index = 0; index < bitmap.size(); ++index) {
    store(&cells[index * kCellBytes], make_cell(offset + index, bitmap[index]));
  }
  return cells;
}

std::error_code BitmapFile::load_bitmap(uint64_t offset, MutableByteSpan bitmap) {
  if (!has_checksums_) return read_exact_bytes(*file_, offset, bitmap);
  Bytes cells(bitmap.size() * kCellBytes);
  if (const auto error = read_exact_bytes(*file_, offset * kCellBytes, cells)) return error;
  for (size_t index = 0; index < bitmap.size(); ++index) {
    const auto cell = load<uint32_t>(&cells[index * kCellBytes]);
    bitmap[index] = static_cast<uint8_t>(cell);
    if (cell == make_cell(offset + index, bitmap[index])) continue;
    log_error("overlay_bitmap_damaged", {{"file_offset", (offset + index) * kCellBytes},
                                         {"effect", "its relation file cannot be opened"}});
    return make_error_code(std::errc::io_error);
  }
  return {};
}

std::error_code BitmapFile::store_bitmap(uint64_t offset, ByteSpan bitmap) {
  const std::lock_guard lock(mutex_);
  if (error_) return error_;
  const std::error_code error =
      has_checksums_ ? file_->write_at(offset * kCellBytes, encode_bitmap_cells(offset, bitmap))
                     : file_->write_at(offset, bitmap);
  if (error) return error;
  return error_ = file_->sync_data();
}

}  // namespace pagestore::mount
