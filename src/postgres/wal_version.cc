#include "postgres/wal_version.h"

#include <algorithm>

#include "postgres/redo/core_managers.h"
#include "postgres/redo/index_managers.h"
#include "postgres/state/state_redo.h"

namespace pagestore::postgres {
namespace {

constexpr WalVersion make_wal_version(const VersionLayouts& layouts) {
  WalVersion version{
      .major_version = layouts.major_version,
      .page_magic = layouts.page_magic,
      .managers = {
          &kXlogManager,     &kTransactionManager,   &kStorageManager,   &kClogManager,
          &kDatabaseManager, &kTablespaceManager,    &kMultiXactManager, &kRelMapManager,
          &kStandbyManager,  &kHeap2Manager,         &kHeapManager,      &kBtreeManager,
          &kHashManager,     &kGinManager,           &kGistManager,      &kSequenceManager,
          &kSpgistManager,   &kBrinManager,          &kCommitTsManager,  &kReplicationOriginManager,
          &kGenericManager,  &kLogicalMessageManager}};
  if (layouts.has_checkpoint_redo_record) version.managers[kXlogId] = &kXlogManagerWithRedoRecord;
  if (layouts.freeze_format == FreezeFormat::kPruneRecords) {
    version.managers[kHeap2Id] = &kHeap2ManagerWithPruneRecords;
  }
  if (layouts.hash_squeeze_skips_unchanged_page) {
    version.managers[kHashId] = &kHashManagerWithOptionalTarget;
  }
  return version;
}

constexpr auto kSupportedVersions = [] {
  std::array<WalVersion, kVersionLayouts.size()> versions;
  std::ranges::transform(kVersionLayouts, versions.begin(), make_wal_version);
  return versions;
}();

struct ReleaseMagic {
  uint16_t major_version;
  uint16_t page_magic;
};

constexpr ReleaseMagic kOlderReleaseMagics[] = {
    {10, 0xD097}, {11, 0xD098}, {12, 0xD101}, {13, 0xD106}, {14, 0xD10D}};

}  // namespace

std::string describe_supported_versions() {
  return fmt::format("only major versions {} to {} are supported", kOldestMajorVersion,
                     kNewestMajorVersion);
}

const WalVersion* find_wal_version(uint16_t major_version) {
  if (!is_supported_version(major_version)) return nullptr;
  return &kSupportedVersions[major_version - kOldestMajorVersion];
}

const WalVersion* find_wal_version_by_magic(uint16_t page_magic) {
  for (const WalVersion& version : kSupportedVersions) {
    if (version.page_magic == page_magic) return &version;
  }
  return nullptr;
}

std::string describe_page_magic(uint16_t page_magic) {
  if (const WalVersion* version = find_wal_version_by_magic(page_magic)) {
    return fmt::format("PostgreSQL {}", version->major_version);
  }
  for (const ReleaseMagic& release : kOlderReleaseMagics) {
    if (release.page_magic == page_magic)
      return fmt::format("PostgreSQL {}", release.major_version);
  }
  return page_magic >> 12 == 0xD ? "an unknown PostgreSQL version" : "not PostgreSQL WAL";
}

std::string get_record_type_name(uint16_t major_version, uint8_t resource_manager, uint8_t info) {
  if (resource_manager == kStateManagerId) {
    return fmt::format("State/{}", get_state_operation_name(info));
  }
  const WalVersion* version = find_wal_version(major_version);
  const ResourceManager* manager =
      version == nullptr ? nullptr : version->find_manager(resource_manager);
  if (manager == nullptr) return fmt::format("{}/{:#04x}", resource_manager, info);
  const std::string_view type_name = manager->get_type_name(info);
  if (type_name.empty()) return fmt::format("{}/{:#04x}", manager->name, info);
  return fmt::format("{}/{}", manager->name, type_name);
}

std::set<std::string> list_page_changing_types(const WalVersion& version) {
  std::set<std::string> names{"XLOG/FPI",
                              "XLOG/FPI_FOR_HINT",
                              "Storage/TRUNCATE",
                              "Transaction/COMMIT",
                              "Transaction/ABORT",
                              "Transaction/COMMIT_PREPARED",
                              "Transaction/ABORT_PREPARED",
                              "Database/CREATE_FILE_COPY",
                              "Database/DROP"};
  for (const ResourceManager* manager : version.managers) {
    if (manager == version.managers[kXlogId] || manager->redo == nullptr) continue;
    for (unsigned info = 0; info <= kRecordTypeMask; info += 0x10) {
      const std::string_view type_name = manager->get_type_name(info);
      if (!type_name.empty()) names.insert(fmt::format("{}/{}", manager->name, type_name));
    }
  }
  // The last has a name but is never written; the others have no block reference.
  for (const char* name : {"Heap/TRUNCATE", "Heap2/REWRITE", "Heap2/NEW_CID", "Btree/REUSE_PAGE",
                           "Gist/PAGE_REUSE", "Gist/ASSIGN_LSN", "Heap/HOT_UPDATE+INIT"}) {
    names.erase(name);
  }
  return names;
}

}  // namespace pagestore::postgres
