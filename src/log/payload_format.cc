#include "log/payload_format.h"

#include "base/codec.h"
#include "base/compression.h"

namespace pagestore {
namespace {

constexpr uint8_t kCompressedMarker = 0;

}  // namespace

Result<CompressedAppend> decompress_append(const Buffer& frames) {
  const size_t max_bytes = std::min(kMaxCompressedEntryBytes, frames.size() * kMaxEntryExpansion);
  if (Result<Buffer> encoding = decode_frames(frames, max_bytes)) {
    return CompressedAppend{std::move(*encoding), frames};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "compressed append of byte_count={} is malformed, or expands beyond max_bytes={}",
      frames.size(), max_bytes);
}

Buffer compress_payload(const Buffer& encoded_entry, const CompressedAppend& append) {
  const bool reuses_frames =
      !append.encoding.empty() && to_text(encoded_entry).ends_with(to_text(append.encoding));
  const std::optional<Buffer> frames =
      reuses_frames ? append.frames : compress_entry(encoded_entry);
  if (!frames) return encoded_entry;
  const size_t prefix_bytes = reuses_frames ? encoded_entry.size() - append.encoding.size() : 0;
  Bytes payload;
  payload.reserve(2 + kMaxVarintBytes + prefix_bytes + frames->size());
  payload.push_back(kCompressedMarker);
  append_frame(payload, ByteSpan(encoded_entry).first(prefix_bytes), Compression::kNone);
  payload.append(*frames);
  return payload;
}

bool is_compressed_payload(ByteSpan payload) {
  return !payload.empty() && payload.front() == kCompressedMarker;
}

Result<Buffer> decompress_payload(const Buffer& payload) {
  if (!is_compressed_payload(payload)) return payload;
  return decode_frames(payload.get_slice(1, payload.size() - 1));
}

std::optional<Buffer> reproduce_payload(const Buffer& payload, uint32_t expected_crc) {
  if (compute_crc32c(payload) == expected_crc) return payload;
  const Result<VersionedBuffer> content = remove_version_tag(payload);
  if (!content) return std::nullopt;
  const Result<LogEntry> entry = decode_content<LogEntry>(*content);
  const auto* append = entry ? std::get_if<AppendEntry>(&entry->body) : nullptr;
  if (append == nullptr) return std::nullopt;
  const Buffer encoding = encode(*append, content->version);
  const CompressedAppend writer_form{encoding, compress_entry(encoding).value_or(Buffer())};
  for (const CompressedAppend& form : {writer_form, CompressedAppend{}}) {
    Buffer candidate = compress_payload(payload, form);
    if (compute_crc32c(candidate) == expected_crc) return candidate;
  }
  return std::nullopt;
}

Result<LogEntryPtr> decode_entry(const Buffer& payload) {
  ASSIGN_OR_RETURN(const Buffer encoded_entry, decompress_payload(payload));
  ASSIGN_OR_RETURN(LogEntry entry, decode_tagged<LogEntry>(encoded_entry));
  return std::make_shared<const LogEntry>(std::move(entry));
}

}  // namespace pagestore
