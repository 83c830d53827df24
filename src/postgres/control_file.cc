#include "postgres/control_file.h"

#include "postgres/data_directory.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

constexpr uint16_t kMajorVersion = 15;
constexpr size_t kSystemIdentifierOffset = 0;
constexpr size_t kStatusOffset = 16;
constexpr size_t kWalLevelOffset = 172;
constexpr size_t kWalLogHintsOffset = 176;
constexpr size_t kLimitsOffset = 180;
constexpr size_t kCommitTimestampsOffset = 200;
constexpr size_t kWalSegmentSizeOffset = 228;
constexpr size_t kChecksumVersionOffset = 252;
constexpr size_t kCrcOffset = kControlFileContentSize;
constexpr size_t kFileSize = 8192;

enum ServerState : uint8_t {
  kShutDown = 1,
  kShutDownInRecovery = 2,
  kInArchiveRecovery = 5,
  kInProduction = 6,
};

// The fields from kStatusOffset that a clean shutdown determines.
struct ServerStatus {
  uint32_t state = kShutDown;
  uint32_t padding = 0;
  int64_t unix_time = 0;
  Lsn checkpoint_lsn;
  Checkpoint checkpoint;
  Lsn unlogged_lsn{1000};  // The first that PostgreSQL gives to a page of an unlogged index.
  Lsn min_recovery_lsn;
  uint32_t min_recovery_timeline = 0;
  std::array<uint8_t, 28> other_recovery_fields{};  // Overlaps wal_level.
};
static_assert(kStatusOffset + sizeof(ServerStatus) == kWalLogHintsOffset);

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
  const auto status = load<ServerStatus>(&bytes[kStatusOffset]);
  if (status.state < kShutDown || status.state > kInProduction) {
    return make_error(ErrorCode::kCorruption, "pg_control has an invalid cluster state={}",
                      status.state);
  }
  const ControlFile control_file{
      .system_identifier = load<uint64_t>(&bytes[kSystemIdentifierOffset]),
      .major_version = kMajorVersion,
      .wal_segment_size = load<uint32_t>(&bytes[kWalSegmentSizeOffset]),
      .has_data_checksums = load<uint32_t>(&bytes[kChecksumVersionOffset]) != 0,
      .has_wal_log_hints = bytes[kWalLogHintsOffset] != 0,
      .is_shut_down = status.state == kShutDown,
      .is_in_production = status.state == kInProduction,
      .is_in_archive_recovery =
          status.state == kShutDownInRecovery || status.state == kInArchiveRecovery,
      .min_recovery_lsn = status.min_recovery_lsn,
      .min_recovery_timeline = status.min_recovery_timeline,
      .checkpoint_lsn = status.checkpoint_lsn,
      .checkpoint = status.checkpoint,
      .parameters = {.limits = load<decltype(ServerParameters::limits)>(&bytes[kLimitsOffset]),
                     .wal_level = load<uint32_t>(&bytes[kWalLevelOffset]),
                     .has_wal_log_hints = bytes[kWalLogHintsOffset],
                     .tracks_commit_timestamps = bytes[kCommitTimestampsOffset]}};
  if (!is_valid_segment_size(control_file.wal_segment_size)) {
    return make_error(ErrorCode::kCorruption, "pg_control has an invalid wal_segment_size={}",
                      control_file.wal_segment_size);
  }
  return control_file;
}

Bytes make_shutdown_control_file(
    const std::array<uint8_t, kControlFileContentSize>& earlier_content,
    const Checkpoint& checkpoint, const ServerParameters& parameters) {
  std::array<uint8_t, kFileSize> bytes{};
  store(bytes.data(), earlier_content);
  store(&bytes[kStatusOffset], ServerStatus{.unix_time = checkpoint.unix_time,
                                            .checkpoint_lsn = checkpoint.redo_lsn,
                                            .checkpoint = checkpoint});
  store(&bytes[kWalLevelOffset], parameters.wal_level);
  bytes[kWalLogHintsOffset] = parameters.has_wal_log_hints;
  store(&bytes[kLimitsOffset], parameters.limits);
  bytes[kCommitTimestampsOffset] = parameters.tracks_commit_timestamps;
  store(&bytes[kCrcOffset], compute_crc32c(ByteSpan(bytes).first(kCrcOffset)));
  return Bytes(bytes);
}

}  // namespace pagestore::postgres
