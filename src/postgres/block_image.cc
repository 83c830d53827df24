#include "postgres/block_image.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <memory>

#include "base/codec.h"

namespace pagestore::postgres {
namespace {

// pglz input is a series of groups: a control byte, then up to eight items, least significant bit
// first. A 0 bit is a literal byte. A 1 bit is a match with a 12-bit distance and a 4-bit length;
// the largest length is extended by one more byte.
bool decompress_pglz(ByteSpan input, MutableByteSpan output) {
  constexpr size_t kMinMatchLength = 3;
  constexpr uint8_t kLengthMask = 0x0F;
  ByteReader reader(input);
  size_t size = 0;
  unsigned control = 1;  // The unused bits, below a sentinel bit.
  for (; size < output.size() && !reader.is_at_end(); control >>= 1) {
    if (control == 1) control = 0x100 | reader.read_fixed<uint8_t>();
    const auto first_byte = reader.read_fixed<uint8_t>();
    if ((control & 1) == 0) {
      output[size++] = first_byte;
      continue;
    }
    const size_t distance = (first_byte >> 4) << 8 | reader.read_fixed<uint8_t>();
    size_t length = kMinMatchLength + (first_byte & kLengthMask);
    if ((first_byte & kLengthMask) == kLengthMask) length += reader.read_fixed<uint8_t>();
    if (distance == 0 || distance > size) return false;
    for (const size_t end = std::min(size + length, output.size()); size < end; ++size) {
      output[size] = output[size - distance];
    }
  }
  return size == output.size() && reader.is_at_end() && !reader.has_failed();
}

bool decompress_lz4(ByteSpan input, MutableByteSpan output) {
  const int size = static_cast<int>(output.size());
  return LZ4_decompress_safe(reinterpret_cast<const char*>(input.data()),
                             reinterpret_cast<char*>(output.data()), static_cast<int>(input.size()),
                             size) == size;
}

bool decompress_zstd(ByteSpan input, MutableByteSpan output) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  &ZSTD_freeDCtx);
  CHECK(context != nullptr);
  return ZSTD_decompressDCtx(context.get(), output.data(), output.size(), input.data(),
                             input.size()) == output.size();
}

bool decompress_image(const BlockImage& image, MutableByteSpan output) {
  switch (image.compression) {
    case ImageCompression::kPglz:
      return decompress_pglz(image.bytes, output);
    case ImageCompression::kLz4:
      return decompress_lz4(image.bytes, output);
    case ImageCompression::kZstd:
      return decompress_zstd(image.bytes, output);
    case ImageCompression::kNone:
      break;
  }
  return false;
}

}  // namespace

bool restore_image(const BlockImage& image, Page& page) {
  const size_t hole_end = size_t{image.hole_offset} + image.hole_length;
  if (hole_end > kPageSize || image.bytes.empty() || image.bytes.size() > kPageSize) return false;
  const size_t content_size = kPageSize - image.hole_length;
  const uint8_t* content = image.bytes.data();
  if (image.compression == ImageCompression::kNone) {
    if (image.bytes.size() != content_size) return false;
    std::memcpy(page.data(), content, image.hole_offset);
  } else {
    if (!decompress_image(image, MutableByteSpan(page).first(content_size))) return false;
    content = page.data();
  }
  std::memmove(page.data() + hole_end, content + image.hole_offset, kPageSize - hole_end);
  std::memset(page.data() + image.hole_offset, 0, image.hole_length);
  return true;
}

}  // namespace pagestore::postgres
