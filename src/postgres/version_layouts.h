// Every difference between the supported major versions of PostgreSQL.
// Other code tests these fields, and never a version number.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace pagestore::postgres {

// How Heap2 logs the freezing of tuples.
enum class FreezeFormat : uint8_t {
  kTuples,        // FREEZE_PAGE has the new header fields of each tuple.
  kPlans,         // FREEZE_PAGE has each distinct set of fields once.
  kPruneRecords,  // One format prunes, vacuums and freezes.
};

struct VersionLayouts {
  uint16_t major_version = 0;
  uint16_t page_magic = 0;
  uint32_t control_version = 0;
  uint32_t catalog_version = 0;
  uint16_t control_crc_offset = 0;

  FreezeFormat freeze_format = FreezeFormat::kTuples;
  // Records that remove tuples state whether the relation is a catalog for logical decoding.
  bool has_catalog_flags = false;
  // A heap record can have references to the VM pages that it changes, since 17.11 and 18.5.
  bool has_vm_references = false;
  bool hash_squeeze_skips_unchanged_page = false;
  bool btree_vacuum_clears_cycle_id = false;

  bool has_checkpoint_redo_record = false;
  bool has_wal_level_in_checkpoint = false;
  bool has_epoch_in_prepared_file_names = false;
  bool has_frozen_page_count = false;  // The column pg_class.relallfrozen.
  uint8_t slru_page_number_size = 0;
  uint8_t statistics_item_size = 0;  // In a commit or abort record.
  std::string_view origin_limit_setting;
  std::string_view hba_parser_setting;  // One without which a valid hba_file can fail to load.
};

// In ascending order without gaps. Each version lists its changes to the previous one.
inline constexpr std::array<VersionLayouts, 4> kVersionLayouts = [] {
  const VersionLayouts version_15{.major_version = 15,
                                  .page_magic = 0xD110,
                                  .control_version = 1300,
                                  .catalog_version = 202209061,
                                  .control_crc_offset = 288,
                                  .slru_page_number_size = 4,
                                  .statistics_item_size = 12,
                                  .origin_limit_setting = "max_replication_slots"};
  VersionLayouts version_16 = version_15;
  version_16.major_version = 16;
  version_16.page_magic = 0xD113;
  version_16.catalog_version = 202307071;
  version_16.freeze_format = FreezeFormat::kPlans;
  version_16.has_catalog_flags = true;

  VersionLayouts version_17 = version_16;
  version_17.major_version = 17;
  version_17.page_magic = 0xD116;
  version_17.control_version = 1700;
  version_17.catalog_version = 202406281;
  version_17.freeze_format = FreezeFormat::kPruneRecords;
  version_17.has_vm_references = true;
  version_17.hash_squeeze_skips_unchanged_page = true;
  version_17.has_checkpoint_redo_record = true;
  version_17.has_wal_level_in_checkpoint = true;
  version_17.has_epoch_in_prepared_file_names = true;
  version_17.slru_page_number_size = 8;

  VersionLayouts version_18 = version_17;
  version_18.major_version = 18;
  version_18.page_magic = 0xD118;
  version_18.control_version = 1800;
  version_18.catalog_version = 202506291;
  version_18.control_crc_offset = 292;
  version_18.btree_vacuum_clears_cycle_id = true;
  version_18.has_frozen_page_count = true;
  version_18.statistics_item_size = 16;
  version_18.origin_limit_setting = "max_active_replication_origins";
  version_18.hba_parser_setting = "oauth_validator_libraries";
  return std::array{version_15, version_16, version_17, version_18};
}();

constexpr uint16_t kOldestMajorVersion = kVersionLayouts.front().major_version;
constexpr uint16_t kNewestMajorVersion = kVersionLayouts.back().major_version;

[[nodiscard]] constexpr bool is_supported_version(uint16_t major_version) {
  return major_version >= kOldestMajorVersion && major_version <= kNewestMajorVersion;
}

// major_version must be supported.
[[nodiscard]] constexpr const VersionLayouts& get_layouts(uint16_t major_version) {
  return kVersionLayouts.at(major_version - kOldestMajorVersion);
}

// Returns "only major versions 15 to 18 are supported".
[[nodiscard]] std::string describe_supported_versions();

}  // namespace pagestore::postgres
