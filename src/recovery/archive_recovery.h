// Replaces each database whose log has lost its majority by a new one that ends with its archive.
#pragma once

#include <set>

#include "recovery/inventory.h"

namespace pagestore::recovery {

[[nodiscard]] std::string make_replaced_name(const DatabaseRecord& record);

// Returns the databases that an earlier recovery has replaced.
[[nodiscard]] std::set<DatabaseId> list_replaced_ids(const ClusterInventory& inventory);

// Returns kUnavailable unless servers can hold a new database.
Status check_servers_suffice(const ServerTable& servers);

// Removes the objects that interrupted runs have stored for the IDs that term has reserved.
Task<Status> remove_unused_copies(Scheduler& scheduler, ObjectStore& object_store, TermRecord term);

// Renames each such database of plans, and appends its successor, with the ID first_id plus its
// index in plans. A database whose objects do not suffice gets only a warning.
Task<Status> add_successors(Scheduler& scheduler, ObjectStore& object_store,
                            const ClusterInventory& inventory, uint64_t first_id,
                            std::vector<DatabasePlan>& plans);

}  // namespace pagestore::recovery
