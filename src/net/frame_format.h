// The encoding of frames in a byte stream. See src/protocol/wire-protocol.md for the layout.
#pragma once

#include <array>
#include <optional>

#include "base/codec.h"
#include "runtime/network.h"

namespace pagestore {

// Frame types that no message may use. A frame of any other type is a request, or a notification
// if its request_id is 0.
constexpr uint16_t kReplyFrameType = 0xFFFF;
constexpr uint16_t kErrorFrameType = 0xFFFE;
constexpr uint16_t kTokenFrameType = 0xFFFD;

struct WireHeader {
  uint16_t protocol_version = kFirstRollingVersion;
  uint16_t type = 0;
  uint32_t payload_bytes = 0;
  uint64_t request_id = 0;
  uint64_t timeout_us : 48 = 0;
  uint64_t active_version : 16 = 0;
  uint32_t payload_crc = 0;
  uint32_t header_crc = 0;  // Of the preceding fields.
};
static_assert(sizeof(WireHeader) == 32);

[[nodiscard]] WireHeader make_frame_header(const Frame& frame);
[[nodiscard]] uint32_t compute_header_crc(const WireHeader& header);
// Both return kCorruption.
Status verify_header(const WireHeader& header, size_t max_payload_bytes);
Status verify_payload(const WireHeader& header, ByteSpan payload);

// Returns the last frame of a connection, which tells the peer why it is being closed.
[[nodiscard]] inline Frame make_closing_frame(const Error& error) {
  return {kErrorFrameType, 0, encode(error)};
}

// Cuts received bytes into frames whose payloads share the receive buffer.
class FrameParser {
 public:
  // Returns space for the next read. Call only after take_frame has returned no frame.
  [[nodiscard]] MutableByteSpan prepare_read(bool allows_large_buffer = true);
  void commit_read(size_t byte_count) { end_offset_ += byte_count; }

  // Returns the next frame if it is complete, or kCorruption. A length is checked before it causes
  // an allocation.
  Result<std::optional<Frame>> take_frame();
  // Returns the size of the frame for which prepare_read will allocate, or 0.
  [[nodiscard]] size_t get_incomplete_frame_bytes() const { return incomplete_frame_bytes_; }
  // Returns the type of that frame, or 0.
  [[nodiscard]] uint16_t get_incomplete_frame_type() const {
    return incomplete_frame_bytes_ == 0 ? 0 : load<WireHeader>(&storage_[start_offset_]).type;
  }

 private:
  std::shared_ptr<uint8_t[]> storage_;
  size_t capacity_ = 0;
  size_t start_offset_ = 0;  // Of the unparsed bytes.
  size_t end_offset_ = 0;
  size_t incomplete_frame_bytes_ = 0;  // Its whole size, once its header has been verified.
  bool has_filled_buffer_ = false;
};

}  // namespace pagestore
