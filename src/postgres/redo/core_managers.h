// The resource managers other than those in index_managers.h.
#pragma once

#include "postgres/redo/resource_manager.h"

namespace pagestore::postgres {

extern const ResourceManager kHeapManager;
extern const ResourceManager kHeap2Manager;
extern const ResourceManager kXlogManager;
// These differ from the two above only in their record types.
extern const ResourceManager kHeap2ManagerWithPruneRecords;
extern const ResourceManager kXlogManagerWithRedoRecord;

// These create, shorten, copy or remove relation files.
extern const ResourceManager kTransactionManager;
extern const ResourceManager kStorageManager;
extern const ResourceManager kDatabaseManager;

// These change no relation file.
extern const ResourceManager kClogManager;
extern const ResourceManager kTablespaceManager;
extern const ResourceManager kMultiXactManager;
extern const ResourceManager kRelMapManager;
extern const ResourceManager kStandbyManager;
extern const ResourceManager kCommitTsManager;
extern const ResourceManager kReplicationOriginManager;
extern const ResourceManager kLogicalMessageManager;

// The type names of one resource manager, indexed by the high half of info.
using TypeNames = std::array<std::string_view, 16>;

template <const TypeNames& kNames>
std::string_view look_up_type_name(uint8_t info) {
  return kNames[info >> 4];
}

}  // namespace pagestore::postgres
