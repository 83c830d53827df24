// The resource managers of each major version of PostgreSQL.
#pragma once

#include <array>
#include <set>
#include <string>

#include "postgres/redo/resource_manager.h"

namespace pagestore::postgres {

struct WalVersion {
  uint16_t major_version = 0;
  uint16_t page_magic = 0;
  std::array<const ResourceManager*, kResourceManagerCount> managers{};

  // Returns nullptr for a custom or unknown resource manager.
  [[nodiscard]] const ResourceManager* find_manager(uint8_t id) const {
    return id < managers.size() ? managers[id] : nullptr;
  }
};

// Both return nullptr if the version is not supported.
[[nodiscard]] const WalVersion* find_wal_version(uint16_t major_version);
[[nodiscard]] const WalVersion* find_wal_version_by_magic(uint16_t page_magic);

// Returns "PostgreSQL 16", also for an unsupported version, or "not PostgreSQL WAL".
[[nodiscard]] std::string describe_page_magic(uint16_t page_magic);

// Returns "Heap/INSERT". Numbers stand for an unknown resource manager or type.
[[nodiscard]] std::string get_record_type_name(uint16_t major_version, uint8_t resource_manager,
                                               uint8_t info);

// Returns the names of all record types that can change, add or remove a relation page.
[[nodiscard]] std::set<std::string> list_page_changing_types(const WalVersion& version);

}  // namespace pagestore::postgres
