#include "postgres/control_file.h"

#include "postgres/data_directory.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

constexpr uint16_t kMajorVersion = 15;
constexpr size_t kSystemIdentifierOffset = 0;
constexpr size_t kWalLogHintsOffset = 176;
constexpr size_t kWalSegmentSizeOffset = 228;
constexpr size_t kChecksumVersionOffset = 252;
constexpr size_t kCrcOffset = 288;

// A 32-bit field with one supported value.
struct FixedField {
  std::string_view name;
  size_t offset = 0;
  uint32_t expected_value = 0;
};

// These determine the position of the CRC, so they are checked before it.
constexpr std::array kVersionFields{FixedField{"pg_control_version", 8, 1300},
                                    FixedField{"catalog_version", 12, kCatalogVersion}};
constexpr std::array kBuildFields{FixedField{"maximum_alignment", 204, 8},
                                  FixedField{"block_size", 216, kPageSize},
                                  FixedField{"blocks_per_segment", 220, kBlocksPerSegment},
                                  FixedField{"wal_block_size", 224, kWalPageSize}};

Status check_fields(ByteSpan bytes, std::span<const FixedField> fields) {
  for (const FixedField& field : fields) {
    if (const auto value = load<uint32_t>(&bytes[field.offset]); value != field.expected_value) {
      return make_error(ErrorCode::kInvalidArgument,
                        "pg_control has {}={}; only PostgreSQL {} with {}={} is supported",
                        field.name, value, kMajorVersion, field.name, field.expected_value);
    }
  }
  return {};
}

}  // namespace

Result<ControlFile> parse_control_file(ByteSpan bytes) {
  if (bytes.size() < kCrcOffset + sizeof(uint32_t)) {
    return make_error(ErrorCode::kCorruption, "pg_control is truncated: size={}", bytes.size());
  }
  RETURN_IF_ERROR(check_fields(bytes, kVersionFields));
  const uint32_t computed_crc = compute_crc32c(bytes.first(kCrcOffset));
  if (const auto stored_crc = load<uint32_t>(&bytes[kCrcOffset]); stored_crc != computed_crc) {
    return make_error(ErrorCode::kCorruption, "pg_control has CRC={:#010x}, computed {:#010x}",
                      stored_crc, computed_crc);
  }
  RETURN_IF_ERROR(check_fields(bytes, kBuildFields));
  const ControlFile control_file{
      .system_identifier = load<uint64_t>(&bytes[kSystemIdentifierOffset]),
      .major_version = kMajorVersion,
      .wal_segment_size = load<uint32_t>(&bytes[kWalSegmentSizeOffset]),
      .has_data_checksums = load<uint32_t>(&bytes[kChecksumVersionOffset]) != 0,
      .has_wal_log_hints = bytes[kWalLogHintsOffset] != 0};
  if (!is_valid_segment_size(control_file.wal_segment_size)) {
    return make_error(ErrorCode::kCorruption, "pg_control has an invalid wal_segment_size={}",
                      control_file.wal_segment_size);
  }
  return control_file;
}

}  // namespace pagestore::postgres
