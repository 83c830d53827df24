#include "base/compression.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>

#include "base/codec.h"
#include "base/step_budget.h"

namespace pagestore {
namespace {

constexpr int kZstdLevel = 1;

struct Frame {
  Compression compression = Compression::kNone;
  size_t content_bytes = 0;
  ByteSpan stored;
};

// Returns the size of the compressed bytes, or 0 if they do not fit into output.
size_t compress_bytes(Compression compression, ByteSpan content, MutableByteSpan output) {
  count_step_bytes(content.size());
  if (compression == Compression::kLz4) {
    return LZ4_compress_default(reinterpret_cast<const char*>(content.data()),
                                reinterpret_cast<char*>(output.data()),
                                static_cast<int>(content.size()), static_cast<int>(output.size()));
  }
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const size_t byte_count = ZSTD_compressCCtx(context.get(), output.data(), output.size(),
                                              content.data(), content.size(), kZstdLevel);
  return ZSTD_isError(byte_count) != 0 ? 0 : byte_count;
}

// Returns true if it has written exactly frame.content_bytes bytes.
bool decompress_frame(const Frame& frame, uint8_t* output) {
  count_step_bytes(frame.content_bytes);
  if (frame.compression == Compression::kNone) {
    std::ranges::copy(frame.stored, output);
    return true;
  }
  if (frame.compression == Compression::kLz4) {
    const auto content_bytes = static_cast<int>(frame.content_bytes);
    return LZ4_decompress_safe(
               reinterpret_cast<const char*>(frame.stored.data()), reinterpret_cast<char*>(output),
               static_cast<int>(frame.stored.size()), content_bytes) == content_bytes;
  }
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return ZSTD_decompressDCtx(context.get(), output, frame.content_bytes, frame.stored.data(),
                             frame.stored.size()) == frame.content_bytes;
}

Frame read_frame(ByteReader& reader) {
  const auto marker = reader.read_fixed<uint8_t>();
  Frame frame{static_cast<Compression>(marker - kFirstFrameMarker), reader.read_varint()};
  frame.stored = reader.read_bytes(frame.compression == Compression::kNone ? frame.content_bytes
                                                                           : reader.read_varint());
  if (!is_frame_marker(marker) || frame.content_bytes > kMaxFrameContentBytes ||
      frame.stored.size() > frame.content_bytes) {
    reader.set_failed();
  }
  return frame;
}

Failure make_malformed_frame_error(const Buffer& frames) {
  return make_error(ErrorCode::kCorruption, "malformed compressed frames: byte_count={}",
                    frames.size());
}

}  // namespace

void append_frame(Bytes& output, ByteSpan content, Compression compression) {
  CHECK(content.size() <= kMaxFrameContentBytes, "content_bytes={}", content.size());
  const size_t marker_offset = output.size();
  output.push_back(kFirstFrameMarker);
  append_varint(output, content.size());
  if (compression != Compression::kNone) {
    // The size precedes the bytes, so they are compressed at a higher offset and then moved.
    const size_t capacity = content.size() - content.size() / 8;
    output.reserve(output.size() + kMaxVarintBytes + capacity);
    uint8_t* const stored = output.end() + kMaxVarintBytes;
    if (const size_t byte_count = compress_bytes(compression, content, {stored, capacity})) {
      output[marker_offset] += static_cast<uint8_t>(compression);
      uint8_t* const destination = store_varint(output.end(), byte_count);
      std::memmove(destination, stored, byte_count);
      output.resize(destination + byte_count - output.data());
      return;
    }
  }
  output.append(content);
}

Result<Buffer> decode_frames(const Buffer& frames, size_t max_content_bytes) {
  size_t content_bytes = 0;
  for (ByteReader reader(frames); !reader.is_at_end();) {
    const Frame frame = read_frame(reader);
    if (reader.has_failed() || frame.content_bytes > max_content_bytes - content_bytes) {
      return make_malformed_frame_error(frames);
    }
    if (content_bytes == 0 && reader.is_at_end() && frame.compression == Compression::kNone) {
      return frames.get_slice(frames.size() - frame.content_bytes, frame.content_bytes);
    }
    content_bytes += frame.content_bytes;
  }
  auto content = std::make_shared_for_overwrite<uint8_t[]>(content_bytes);
  uint8_t* output = content.get();
  const ByteSpan bytes(output, content_bytes);
  for (ByteReader reader(frames); !reader.is_at_end();) {
    const Frame frame = read_frame(reader);
    if (!decompress_frame(frame, output)) return make_malformed_frame_error(frames);
    output += frame.content_bytes;
  }
  return Buffer(std::move(content), bytes);
}

}  // namespace pagestore
