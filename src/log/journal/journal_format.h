// The stored format of the journal. A segment is a sequence of frames, each from one write:
//
//   FrameHeader | payload bytes | directory of JournalRecord | zeros up to a multiple of 4 KiB
//
// A payload may span frames and segments. Its record is in the frame that has its last byte.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"

namespace pagestore {

struct JournalExtent {
  uint64_t segment_sequence = 0;
  uint32_t offset = 0;
  uint32_t byte_count = 0;

  friend bool operator==(const JournalExtent&, const JournalExtent&) = default;
};

// Has at least one extent, even for an empty payload.
using JournalLocation = std::vector<JournalExtent>;

struct JournalRecord {
  uint64_t key = 0;
  Buffer metadata;
  JournalLocation location;
};

// The durable end of a segment.
struct SegmentEnd {
  uint64_t sequence = 0;
  uint64_t offset = 0;

  friend auto operator<=>(const SegmentEnd&, const SegmentEnd&) = default;
};

struct FrameHeader {
  static constexpr uint32_t kMagic = 0x4C4A5350;  // "PSJL"
  static constexpr uint32_t kVersion = 6;

  uint32_t magic = kMagic;
  uint32_t version = kVersion;
  // Together these identify one use of a file, which excludes the frames of earlier uses.
  uint64_t segment_sequence = 0;
  uint64_t segment_nonce = 0;
  uint64_t first_live_sequence = 0;  // Earlier segments may be overwritten.
  SegmentEnd previous_segment;
  uint32_t offset = 0;
  // The frames below this offset were durable before this one was written. An invalid frame below
  // it is therefore corrupt, not torn.
  uint32_t durable_offset = 0;
  uint32_t payload_bytes = 0;
  uint32_t directory_bytes = 0;
  uint32_t payload_crc = 0;
  uint32_t directory_crc = 0;
  uint32_t reserved = 0;
  uint32_t header_crc = 0;  // Of the preceding fields, seeded with the disk's identity.

  // Includes the padding.
  [[nodiscard]] size_t get_frame_bytes() const;
};
static_assert(sizeof(FrameHeader) == 80);

// Returns an upper bound of the directory bytes of a record.
[[nodiscard]] size_t estimate_directory_bytes(size_t metadata_bytes, size_t extent_count);

// Sets the sizes and checksums of header, and returns the parts of the frame.
[[nodiscard]] std::vector<Buffer> encode_frame(FrameHeader& header, uint32_t crc_seed,
                                               const std::vector<Buffer>& payloads,
                                               const std::vector<JournalRecord>& records);

// Returns the valid header at offset of segment, of any version.
[[nodiscard]] std::optional<FrameHeader> find_frame_header(ByteSpan segment, size_t offset,
                                                           uint32_t crc_seed);

// Returns a valid header with the highest sequence number in segment.
[[nodiscard]] std::optional<FrameHeader> find_newest_frame_header(ByteSpan segment,
                                                                  uint32_t crc_seed);

struct ParsedSegment {
  struct Item {
    // Absent where durable records are unreadable.
    std::optional<JournalRecord> record;
    bool is_payload_suspect = false;  // The frame's payload checksum does not match.
    uint32_t version = 0;             // Of the record's frame.
  };

  std::vector<Item> items;
  // The version of a frame whose directory passes its CRC, but does not decode.
  std::optional<uint32_t> undecodable_version;
  uint64_t end_offset = 0;
  uint64_t first_live_sequence = 0;
};

// Parses the frames that belong with identity, which is any header of the segment. Without
// known_end, the segment is the last one, and a torn tail above min_durable_end is dropped.
[[nodiscard]] ParsedSegment parse_segment(const Buffer& segment, const FrameHeader& identity,
                                          std::optional<uint64_t> known_end, uint32_t crc_seed,
                                          uint64_t min_durable_end = 0);

}  // namespace pagestore
