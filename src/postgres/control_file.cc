#include "postgres/control_file.h"

#include "postgres/data_directory.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

constexpr size_t kSystemIdentifierOffset = 0;
constexpr size_t kControlVersionOffset = 8;
constexpr size_t kCatalogVersionOffset = 12;
constexpr size_t kStatusOffset = 16;
constexpr size_t kWalLevelOffset = 172;
constexpr size_t kWalLogHintsOffset = 176;
constexpr size_t kLimitsOffset = 180;
constexpr size_t kCommitTimestampsOffset = 200;
constexpr size_t kWalSegmentSizeOffset = 228;
constexpr size_t kChecksumVersionOffset = 252;
constexpr size_t kFileSize = 8192;
static_assert(kVersionLayouts.back().control_crc_offset + sizeof(uint32_t) <=
              sizeof(ControlFileContent));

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

constexpr std::array kBuildFields{FixedField{"maximum_alignment", 204, 8},
                                  FixedField{"block_size", 216, kPageSize},
                                  FixedField{"blocks_per_segment", 220, kBlocksPerSegment},
                                  FixedField{"wal_block_size", 224, kWalPageSize}};

Status check_fields(ByteSpan bytes, std::span<const FixedField> fields) {
  for (const FixedField& field : fields) {
    if (const auto value = load<uint32_t>(&bytes[field.offset]); value != field.expected_value) {
      return make_error(ErrorCode::kInvalidArgument,
                        "pg_control has {}={}; only PostgreSQL with {}={} is supported", field.name,
                        value, field.name, field.expected_value);
    }
  }
  return {};
}

Result<const VersionLayouts*> find_layouts(ByteSpan bytes) {
  const auto control_version = load<uint32_t>(&bytes[kControlVersionOffset]);
  const auto catalog_version = load<uint32_t>(&bytes[kCatalogVersionOffset]);
  for (const VersionLayouts& layouts : kVersionLayouts) {
    if (layouts.control_version == control_version && layouts.catalog_version == catalog_version) {
      return &layouts;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "pg_control has pg_control_version={} and catalog_version={}; {}",
                    control_version, catalog_version, describe_supported_versions());
}

Bytes make_control_file(const ControlFileContent& earlier_content, const ServerStatus& status,
                        const ServerParameters& parameters) {
  std::array<uint8_t, kFileSize> bytes{};
  store(bytes.data(), earlier_content);
  store(&bytes[kStatusOffset], status);
  store(&bytes[kWalLevelOffset], parameters.wal_level);
  bytes[kWalLogHintsOffset] = parameters.has_wal_log_hints;
  store(&bytes[kLimitsOffset], parameters.limits);
  bytes[kCommitTimestampsOffset] = parameters.tracks_commit_timestamps;
  const Result<const VersionLayouts*> layouts = find_layouts(bytes);
  CHECK(layouts);
  const size_t crc_offset = (*layouts)->control_crc_offset;
  store(&bytes[crc_offset], compute_crc32c(ByteSpan(bytes).first(crc_offset)));
  return Bytes(bytes);
}

}  // namespace

Result<ControlFile> parse_control_file(ByteSpan bytes) {
  if (bytes.size() < sizeof(ControlFileContent)) {
    return make_error(ErrorCode::kCorruption, "pg_control is truncated: size={}", bytes.size());
  }
  ASSIGN_OR_RETURN(const VersionLayouts* layouts, find_layouts(bytes));
  const size_t crc_offset = layouts->control_crc_offset;
  const uint32_t computed_crc = compute_crc32c(bytes.first(crc_offset));
  if (const auto stored_crc = load<uint32_t>(&bytes[crc_offset]); stored_crc != computed_crc) {
    return make_error(ErrorCode::kCorruption, "pg_control has CRC={:#010x}, computed {:#010x}",
                      stored_crc, computed_crc);
  }
  return parse_control_content(load<ControlFileContent>(bytes.data()));
}

Result<ControlFile> parse_control_content(const ControlFileContent& content) {
  const ByteSpan bytes = content;
  ASSIGN_OR_RETURN(const VersionLayouts* layouts, find_layouts(bytes));
  RETURN_IF_ERROR(check_fields(bytes, kBuildFields));
  const auto status = load<ServerStatus>(&bytes[kStatusOffset]);
  if (status.state < kShutDown || status.state > kInProduction) {
    return make_error(ErrorCode::kCorruption, "pg_control has an invalid cluster state={}",
                      status.state);
  }
  const ControlFile control_file{
      .system_identifier = load<uint64_t>(&bytes[kSystemIdentifierOffset]),
      .major_version = layouts->major_version,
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
                     .tracks_commit_timestamps = bytes[kCommitTimestampsOffset]},
      .unix_time = status.unix_time};
  if (!is_valid_segment_size(control_file.wal_segment_size)) {
    return make_error(ErrorCode::kCorruption, "pg_control has an invalid wal_segment_size={}",
                      control_file.wal_segment_size);
  }
  return control_file;
}

Bytes make_shutdown_control_file(const ControlFileContent& earlier_content,
                                 const Checkpoint& checkpoint, const ServerParameters& parameters) {
  return make_control_file(earlier_content,
                           {.unix_time = checkpoint.unix_time,
                            .checkpoint_lsn = checkpoint.redo_lsn,
                            .checkpoint = checkpoint,
                            // Above the pd_lsn of each saved page of an unlogged GiST index.
                            .unlogged_lsn = checkpoint.redo_lsn},
                           parameters);
}

Bytes make_standby_control_file(const ControlFileContent& earlier_content,
                                const Checkpoint& checkpoint, const ServerParameters& parameters,
                                Lsn checkpoint_lsn, Lsn min_recovery_lsn) {
  return make_control_file(earlier_content,
                           {.state = kShutDownInRecovery,
                            .unix_time = checkpoint.unix_time,
                            .checkpoint_lsn = checkpoint_lsn,
                            .checkpoint = checkpoint,
                            .min_recovery_lsn = min_recovery_lsn,
                            .min_recovery_timeline = checkpoint.timeline},
                           parameters);
}

}  // namespace pagestore::postgres
