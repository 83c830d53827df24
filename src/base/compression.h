// Self-delimiting frames of compressed bytes. A frame is a marker byte, which is kFirstFrameMarker
// plus the Compression, the varint size of the content, the varint size of the stored bytes unless
// they are the content itself, and the stored bytes. It has no checksum of its own.
#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace pagestore {

// The numbers are stored.
enum class Compression : uint8_t { kNone = 0, kLz4 = 1, kZstd = 2 };

constexpr uint8_t kFirstFrameMarker = 0x0C;
constexpr size_t kMaxFrameContentBytes = 1 * kGiB;

[[nodiscard]] constexpr bool is_frame_marker(uint8_t byte) {
  return byte >= kFirstFrameMarker && byte <= kFirstFrameMarker + uint8_t(Compression::kZstd);
}

// Stores content uncompressed if compression saves less than an eighth of it. Thread-safe.
void append_frame(Bytes& output, ByteSpan content, Compression compression);

// Returns the concatenated content of consecutive frames, or kCorruption if they are malformed or
// have more than max_content_bytes. Thread-safe.
Result<Buffer> decode_frames(const Buffer& frames,
                             size_t max_content_bytes = kMaxFrameContentBytes);

}  // namespace pagestore
