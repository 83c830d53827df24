// The disks that were marked as lost and then replaced. Each has a key in etcd and, as its backup,
// the empty object metadata/lost-disks/<disk UUID>. Neither is ever removed.
#pragma once

#include "metadata/records.h"
#include "object_store/object_store.h"

namespace pagestore {

constexpr const char* kLostDiskPrefix = "pagestore/lost-disks/";

// Stores the object of each key that has none.
Task<Status> save_lost_disks(MetadataStore& store, ObjectStore& object_store);

// Returns the writes that restore the keys.
Task<Result<std::vector<Transaction::Write>>> load_lost_disks(ObjectStore& object_store);

}  // namespace pagestore
