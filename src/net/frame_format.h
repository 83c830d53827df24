// The encoding of frames in a byte stream. See README.md for the layout.
#pragma once

#include <array>
#include <optional>

#include "runtime/network.h"

namespace pagestore {

constexpr uint16_t kProtocolVersion = 2;

struct WireHeader {
  uint16_t protocol_version = kProtocolVersion;
  uint16_t type = 0;
  uint32_t payload_bytes = 0;
  uint64_t request_id = 0;
  uint32_t payload_crc = 0;
  uint32_t header_crc = 0;  // Of the preceding fields.
};
static_assert(sizeof(WireHeader) == 24);

[[nodiscard]] WireHeader make_frame_header(const Frame& frame);
[[nodiscard]] uint32_t compute_header_crc(const WireHeader& header);

// Cuts received bytes into frames whose payloads share the receive buffer.
class FrameParser {
 public:
  // Returns space for the next read. Call only after take_frame has returned no frame.
  [[nodiscard]] MutableByteSpan prepare_read();
  void commit_read(size_t byte_count) { end_offset_ += byte_count; }

  // Returns the next frame if it is complete, or kCorruption. A length is checked before it causes
  // an allocation.
  Result<std::optional<Frame>> take_frame();

 private:
  std::shared_ptr<uint8_t[]> storage_;
  size_t capacity_ = 0;
  size_t start_offset_ = 0;  // Of the unparsed bytes.
  size_t end_offset_ = 0;
  size_t incomplete_frame_bytes_ = 0;  // Its whole size, once its header has been verified.
  bool has_filled_buffer_ = false;
};

}  // namespace pagestore
