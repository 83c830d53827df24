#include "base/codec.h"

namespace pagestore {
namespace {

// Release 0.1.0 has stored versions 1 and 2 with a CRC of the content alone. They differ in two
// bits, so one flipped bit in any version gives version 0 or a CRC mismatch.
constexpr uint32_t kFirstChecksummedVersion = 3;

constexpr uint16_t kVersionTagMarker = 0x0080;
constexpr uint32_t kLastUntaggedVersion = 5;

uint32_t compute_envelope_crc(uint32_t version, ByteSpan content) {
  return compute_crc32c(content) ^ (version >= kFirstChecksummedVersion ? version : 0);
}

}  // namespace

std::pair<uint64_t, size_t> ByteReader::decode_varint(ByteSpan bytes) {
  uint64_t value = 0;
  for (size_t index = 0; index < std::min(bytes.size(), kMaxVarintBytes); ++index) {
    const uint8_t byte = bytes[index];
    value |= static_cast<uint64_t>(byte & 0x7F) << 7 * index;
    if (byte < (index + 1 == kMaxVarintBytes ? 2 : 0x80)) return {value, index + 1};
  }
  return {};
}

SplitBuffer SplitEncoder::take_parts() {
  Buffer copied_bytes(std::exchange(static_cast<Bytes&>(*this), {}));
  if (shared_fields_.empty()) return {std::move(copied_bytes)};
  SplitBuffer parts{copied_bytes.get_slice(0, shared_fields_.front().first)};
  parts.other_parts.reserve(2 * shared_fields_.size());
  for (size_t index = 0; index < shared_fields_.size(); ++index) {
    auto& [offset, field] = shared_fields_[index];
    const bool is_last = index + 1 == shared_fields_.size();
    const size_t end_offset = is_last ? copied_bytes.size() : shared_fields_[index + 1].first;
    parts.other_parts.push_back(std::move(field));
    if (end_offset == offset) continue;
    parts.other_parts.push_back(copied_bytes.get_slice(offset, end_offset - offset));
  }
  shared_fields_.clear();
  return parts;
}

void append_version_tag(Bytes& output, uint32_t version) {
  append_fixed(output, kVersionTagMarker);
  append_varint(output, version);
}

Result<VersionedBuffer> remove_version_tag(const Buffer& bytes) {
  ByteReader reader(bytes);
  if (reader.read_fixed<uint16_t>() != kVersionTagMarker) {
    return VersionedBuffer{bytes, kLastUntaggedVersion};
  }
  const uint64_t version = reader.read_varint();
  if (reader.has_failed()) return make_error(ErrorCode::kCorruption, "malformed version tag");
  if (version > get_program_version()) {
    return make_error(ErrorCode::kUnsupportedFormat,
                      "written by a later release: version={} supported_version={}", version,
                      get_program_version());
  }
  const size_t byte_count = reader.get_remaining().size();
  return VersionedBuffer{bytes.get_slice(bytes.size() - byte_count, byte_count),
                         static_cast<uint32_t>(version)};
}

Format select_stored_format(Format format, uint32_t active_version) {
  if (format.version <= kFirstRollingVersion) return format;
  CHECK(format.previous_version >= format.first_version && format.previous_version < format.version,
        "magic={} version={} needs a previous_version", format.magic, format.version);
  if (format.version > active_version) format.version = format.previous_version;
  return format;
}

Buffer add_envelope(Format format, ByteSpan content) {
  Bytes output(to_bytes(format.magic));
  append_fixed(output, format.version);
  append_fixed(output, compute_envelope_crc(format.version, content));
  output.append(content);
  return output;
}

Status check_format_version(Format format, uint32_t stored_version) {
  if (stored_version <= format.version) return {};
  return make_error(ErrorCode::kUnsupportedFormat,
                    "written by a later release: magic={} version={} supported_version={}",
                    format.magic, stored_version, format.version);
}

Result<VersionedBuffer> remove_envelope(Format format, const Buffer& bytes) {
  ByteReader reader(bytes);
  const std::string_view magic = to_text(reader.read_bytes(format.magic.size()));
  const auto version = reader.read_fixed<uint32_t>();
  const auto stored_crc = reader.read_fixed<uint32_t>();
  if (reader.has_failed() || magic != format.magic) {
    return make_error(ErrorCode::kCorruption, "missing magic={}: byte_count={}", format.magic,
                      bytes.size());
  }
  const ByteSpan content = reader.get_remaining();
  if (const uint32_t crc = compute_envelope_crc(version, content); crc != stored_crc) {
    return make_error(ErrorCode::kCorruption,
                      "checksum mismatch: magic={} stored_crc={:08x} computed_crc={:08x}", magic,
                      stored_crc, crc);
  }
  RETURN_IF_ERROR(check_format_version(format, version));
  if (version < format.first_version) {
    return make_error(ErrorCode::kCorruption, "magic={} has version={}, expected_version={}", magic,
                      version, format.version);
  }
  return VersionedBuffer{bytes.get_slice(bytes.size() - content.size(), content.size()), version};
}

}  // namespace pagestore
