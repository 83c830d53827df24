#include "net/frame_format.h"

#include <algorithm>
#include <atomic>

namespace pagestore {

namespace {

// A connection gets the larger buffer once it has filled the smaller one.
constexpr size_t kFirstReceiveBufferBytes = 32 * kKiB;
constexpr size_t kReceiveBufferBytes = 256 * kKiB;
constexpr size_t kMinReadBytes = 16 * kKiB;

// A request of the next version gets an error, from which its client learns the active version.
Status verify_version(uint16_t protocol_version) {
  if (protocol_version >= kFirstRollingVersion && protocol_version <= get_program_version() + 1) {
    return {};
  }
  if (protocol_version == ('H' | 'T' << 8))
    return make_error(ErrorCode::kCorruption,
                      "the peer answers with HTTP; use the node's first port");
  return make_error(ErrorCode::kCorruption,
                    "unsupported protocol: protocol_version={} expected_version={}",
                    protocol_version, get_program_version());
}

}  // namespace

Status verify_header(const WireHeader& header, size_t max_payload_bytes) {
  RETURN_IF_ERROR(verify_version(header.protocol_version));
  if (header.header_crc != compute_header_crc(header)) {
    return make_error(ErrorCode::kCorruption, "frame header CRC mismatch");
  }
  if (header.payload_bytes > max_payload_bytes) {
    return make_error(ErrorCode::kCorruption, "frame is too large: payload_bytes={} limit={}",
                      header.payload_bytes, max_payload_bytes);
  }
  return {};
}

Status verify_payload(const WireHeader& header, ByteSpan payload) {
  if (compute_crc32c(payload) == header.payload_crc) return {};
  return make_error(ErrorCode::kCorruption, "frame payload CRC mismatch: type={} byte_count={}",
                    header.type, payload.size());
}

WireHeader make_frame_header(const Frame& frame) {
  const size_t payload_bytes = frame.get_payload_bytes();
  CHECK(payload_bytes <= kMaxFramePayloadBytes, "payload_bytes={}", payload_bytes);
  WireHeader header{.protocol_version = static_cast<uint16_t>(frame.version),
                    .type = frame.type,
                    .payload_bytes = static_cast<uint32_t>(payload_bytes),
                    .request_id = frame.request_id,
                    .timeout_us = frame.timeout_us,
                    .active_version = frame.active_version,
                    .payload_crc = compute_crc32c(frame.payload)};
  for (const Buffer& part : frame.other_parts) {
    header.payload_crc = compute_crc32c(part, header.payload_crc);
  }
  header.header_crc = compute_header_crc(header);
  return header;
}

uint32_t compute_header_crc(const WireHeader& header) {
  return compute_crc32c(
      {reinterpret_cast<const uint8_t*>(&header), offsetof(WireHeader, header_crc)});
}

MutableByteSpan FrameParser::prepare_read(bool allows_large_buffer) {
  const size_t unparsed_bytes = end_offset_ - start_offset_;
  const size_t required_bytes = std::max(incomplete_frame_bytes_, kMinReadBytes);
  has_filled_buffer_ |= capacity_ > 0 && end_offset_ == capacity_;
  has_filled_buffer_ &= allows_large_buffer;
  const size_t new_capacity =
      std::max(required_bytes, has_filled_buffer_ ? kReceiveBufferBytes : kFirstReceiveBufferBytes);
  const bool is_reusable = storage_.use_count() == 1 && capacity_ == new_capacity;
  // Rewinding an empty buffer keeps it in the CPU's cache.
  if (capacity_ - start_offset_ < required_bytes || (is_reusable && unparsed_bytes == 0)) {
    std::shared_ptr<uint8_t[]> storage = storage_;
    // Another thread may have released the last payload.
    std::atomic_thread_fence(std::memory_order_acquire);
    if (!is_reusable) storage = std::make_shared_for_overwrite<uint8_t[]>(new_capacity);
    if (unparsed_bytes != 0) std::memmove(storage.get(), &storage_[start_offset_], unparsed_bytes);
    storage_ = std::move(storage);
    capacity_ = new_capacity;
    start_offset_ = 0;
    end_offset_ = unparsed_bytes;
  }
  return {storage_.get() + end_offset_, capacity_ - end_offset_};
}

Result<std::optional<Frame>> FrameParser::take_frame() {
  const size_t unparsed_bytes = end_offset_ - start_offset_;
  if (unparsed_bytes >= sizeof(uint16_t) && unparsed_bytes < sizeof(WireHeader)) [[unlikely]] {
    // A whole frame of another version can be shorter than this version's header.
    RETURN_IF_ERROR(verify_version(load<uint16_t>(&storage_[start_offset_])));
  }
  if (unparsed_bytes < std::max(sizeof(WireHeader), incomplete_frame_bytes_)) return std::nullopt;
  const auto header = load<WireHeader>(&storage_[start_offset_]);
  RETURN_IF_ERROR(verify_header(header, kMaxFramePayloadBytes));
  incomplete_frame_bytes_ = sizeof(WireHeader) + header.payload_bytes;
  if (unparsed_bytes < incomplete_frame_bytes_) return std::nullopt;

  const ByteSpan payload(storage_.get() + start_offset_ + sizeof(WireHeader), header.payload_bytes);
  RETURN_IF_ERROR(verify_payload(header, payload));
  start_offset_ += std::exchange(incomplete_frame_bytes_, 0);
  return Frame{.type = header.type,
               .request_id = header.request_id,
               .payload = Buffer(storage_, payload),
               .timeout_us = header.timeout_us,
               .version = header.protocol_version,
               .active_version = static_cast<uint32_t>(header.active_version)};
}

}  // namespace pagestore
