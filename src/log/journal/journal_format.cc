#include "log/journal/journal_format.h"

#include <algorithm>

#include "base/codec.h"
#include "runtime/disk.h"

namespace pagestore {
namespace {

constexpr std::array<uint8_t, kDirectIoAlignment> kZeroPadding{};

uint32_t compute_header_crc(const FrameHeader& header, uint32_t crc_seed) {
  return compute_crc32c(
      {reinterpret_cast<const uint8_t*>(&header), offsetof(FrameHeader, header_crc)}, crc_seed);
}

std::vector<FrameHeader> find_frames(ByteSpan segment, const FrameHeader& identity,
                                     uint32_t crc_seed) {
  std::vector<FrameHeader> frames;
  for (size_t offset = 0; offset < segment.size();) {
    const std::optional<FrameHeader> header = find_frame_header(segment, offset, crc_seed);
    if (header && header->segment_sequence == identity.segment_sequence &&
        header->segment_nonce == identity.segment_nonce) {
      frames.push_back(*header);
      offset += header->get_frame_bytes();
    } else {
      offset += kDirectIoAlignment;
    }
  }
  return frames;
}

// A write that is torn in its padding leaves bytes of the file's earlier use inside the frame,
// where no erasure would find them.
bool has_zero_padding(ByteSpan segment, const FrameHeader& header) {
  const ByteSpan padding =
      segment.subspan(header.offset, header.get_frame_bytes())
          .subspan(sizeof(header) + header.payload_bytes + header.directory_bytes);
  return std::equal(padding.begin(), padding.end(), kZeroPadding.begin());
}

struct FrameContent {
  std::optional<std::vector<JournalRecord>> records;
  bool is_payload_valid = false;
  bool is_undecodable = false;
};

FrameContent parse_frame(const Buffer& segment, const FrameHeader& header) {
  if (header.offset + header.get_frame_bytes() > segment.size()) return {};
  const size_t payload_offset = header.offset + sizeof(FrameHeader);
  const Buffer payload = segment.get_slice(payload_offset, header.payload_bytes);
  const Buffer directory =
      segment.get_slice(payload_offset + header.payload_bytes, header.directory_bytes);
  if (compute_crc32c(directory) != header.directory_crc) return {};
  Result<std::vector<JournalRecord>> records = decode<std::vector<JournalRecord>>(directory);
  if (!records) return {.is_undecodable = true};
  return {std::move(*records), compute_crc32c(payload) == header.payload_crc};
}

}  // namespace

size_t FrameHeader::get_frame_bytes() const {
  const size_t byte_count = sizeof(FrameHeader) + size_t{payload_bytes} + directory_bytes;
  return (byte_count + kDirectIoAlignment - 1) / kDirectIoAlignment * kDirectIoAlignment;
}

size_t estimate_directory_bytes(size_t metadata_bytes, size_t extent_count) {
  return metadata_bytes + (3 + 2 * extent_count) * kMaxVarintBytes;
}

std::vector<Buffer> encode_frame(FrameHeader& header, uint32_t crc_seed,
                                 const std::vector<Buffer>& payloads,
                                 const std::vector<JournalRecord>& records) {
  std::vector<Buffer> parts(1);
  parts.reserve(payloads.size() + 3);
  for (const Buffer& payload : payloads) {
    header.payload_bytes += payload.size();
    header.payload_crc = compute_crc32c(payload, header.payload_crc);
    parts.push_back(payload);
  }
  const Buffer& directory = parts.emplace_back(encode(records));
  header.directory_bytes = directory.size();
  header.directory_crc = compute_crc32c(directory);
  header.header_crc = compute_header_crc(header, crc_seed);
  parts.front() = Buffer::copy_from({reinterpret_cast<const uint8_t*>(&header), sizeof(header)});
  const size_t padding_bytes =
      header.get_frame_bytes() - sizeof(header) - header.payload_bytes - header.directory_bytes;
  if (padding_bytes > 0) parts.emplace_back(nullptr, ByteSpan(kZeroPadding).first(padding_bytes));
  return parts;
}

std::optional<FrameHeader> find_frame_header(ByteSpan segment, size_t offset, uint32_t crc_seed) {
  if (offset + sizeof(FrameHeader) > segment.size()) return std::nullopt;
  const auto header = load<FrameHeader>(segment.data() + offset);
  if (header.magic != FrameHeader::kMagic || header.offset != offset ||
      header.header_crc != compute_header_crc(header, crc_seed)) {
    return std::nullopt;
  }
  return header;
}

std::optional<FrameHeader> find_newest_frame_header(ByteSpan segment, uint32_t crc_seed) {
  std::optional<FrameHeader> newest;
  for (size_t offset = 0; offset < segment.size(); offset += kDirectIoAlignment) {
    const std::optional<FrameHeader> header = find_frame_header(segment, offset, crc_seed);
    if (header && (!newest || header->segment_sequence > newest->segment_sequence)) newest = header;
  }
  return newest;
}

ParsedSegment parse_segment(const Buffer& segment, const FrameHeader& identity,
                            std::optional<uint64_t> known_end, uint32_t crc_seed,
                            uint64_t min_durable_end) {
  const std::vector<FrameHeader> frames = find_frames(segment, identity, crc_seed);
  ParsedSegment parsed;
  uint64_t durable_end = min_durable_end;
  for (const FrameHeader& header : frames) {
    durable_end = std::max<uint64_t>(durable_end, header.durable_offset);
    parsed.first_live_sequence = std::max(parsed.first_live_sequence, header.first_live_sequence);
  }
  durable_end = known_end.value_or(durable_end);

  bool is_suspect = false;  // Carries over frames that hold only the middle of a payload.
  for (const FrameHeader& header : frames) {
    const bool was_durable = header.offset < durable_end;
    if (!was_durable && (known_end || header.offset > std::max(parsed.end_offset, durable_end))) {
      break;
    }
    FrameContent content = parse_frame(segment, header);
    if (content.is_undecodable) parsed.undecodable_version = header.version;
    if (!was_durable && !(content.is_payload_valid && has_zero_padding(segment, header))) break;
    if (header.offset != parsed.end_offset || !content.records) parsed.items.emplace_back();
    parsed.end_offset = header.offset + header.get_frame_bytes();
    if (!content.records) continue;
    is_suspect = is_suspect || !content.is_payload_valid;
    if (content.records->empty()) continue;
    for (JournalRecord& record : *content.records) {
      parsed.items.push_back({std::move(record), is_suspect, header.version});
    }
    is_suspect = !content.is_payload_valid;
  }
  if (parsed.end_offset < durable_end) {
    parsed.items.emplace_back();
    parsed.end_offset = durable_end;
  }
  return parsed;
}

}  // namespace pagestore
