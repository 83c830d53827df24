#include "log/payload_format.h"

#include "base/codec.h"
#include "base/compression.h"

namespace pagestore {
namespace {

constexpr uint8_t kCompressedMarker = 0;
constexpr size_t kMinCompressedEntryBytes = kKiB;
// An event loop decompresses this much in about a millisecond.
constexpr size_t kMaxCompressedEntryBytes = 5 * kMiB;

// Compresses the first prefix_bytes, and stores the rest as it is.
Bytes frame_entry(ByteSpan encoded_entry, size_t prefix_bytes) {
  Bytes payload;
  payload.push_back(kCompressedMarker);
  append_frame(payload, encoded_entry.first(prefix_bytes), Compression::kLz4);
  if (prefix_bytes < encoded_entry.size()) {
    append_frame(payload, encoded_entry.subspan(prefix_bytes), Compression::kNone);
  }
  return payload;
}

}  // namespace

Buffer compress_payload(const Buffer& encoded_entry) {
  const size_t byte_count = encoded_entry.size();
  if (byte_count < kMinCompressedEntryBytes || byte_count > kMaxCompressedEntryBytes) {
    return encoded_entry;
  }
  Bytes payload = frame_entry(encoded_entry, byte_count);
  if (const size_t min_bytes = byte_count / kMaxPayloadExpansion; payload.size() < min_bytes) {
    payload = frame_entry(encoded_entry, byte_count - min_bytes);
  }
  // The copy drops the unused capacity, which the payload cache would not count.
  return payload.size() < byte_count ? Buffer::copy_from(payload) : encoded_entry;
}

bool is_compressed_payload(ByteSpan payload) {
  return !payload.empty() && payload.front() == kCompressedMarker;
}

Result<LogEntryPtr> decode_entry(const Buffer& payload) {
  Buffer encoded_entry = payload;
  if (is_compressed_payload(payload)) {
    ASSIGN_OR_RETURN(encoded_entry, decode_frames(payload.get_slice(1, payload.size() - 1)));
  }
  ASSIGN_OR_RETURN(LogEntry entry, decode<LogEntry>(encoded_entry));
  return std::make_shared<const LogEntry>(std::move(entry));
}

}  // namespace pagestore
