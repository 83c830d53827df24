// Replaces each database whose log has lost its majority by a new one that ends with its archive.
#pragma once

#include <set>

#include "recovery/inventory.h"

namespace pagestore::recovery {

[[nodiscard]] std::string make_replaced_name(const DatabaseRecord& record);

// Returns the last generation in which the database of a backup's record has existed. Each recovery
// raises the epoch in the backups of the databases that it keeps.
[[nodiscard]] uint64_t get_backup_generation_base(const DatabaseRecord& record);

// Returns the databases that an earlier recovery has replaced, except those that a rename has put
// back in use.
[[nodiscard]] std::set<DatabaseId> list_replaced_ids(const ClusterInventory& inventory);

// Returns kUnavailable unless servers can hold a new database.
Status check_servers_suffice(const ServerTable& servers);

// Removes the successors up to last_id that interrupted runs have left without a backup.
Task<Status> remove_unused_copies(Scheduler& scheduler, ObjectStore& object_store,
                                  const ClusterInventory& inventory, uint64_t last_id);

// Renames each such database of plans, and appends its successor, with the ID first_id plus its
// index in plans. A database whose objects do not suffice gets only a warning. So does the
// successor of an earlier recovery that lacks archived entries of the database that it has
// replaced.
Task<Status> add_successors(Scheduler& scheduler, ObjectStore& object_store,
                            const ClusterInventory& inventory, std::string cluster_uuid,
                            uint64_t first_id, std::vector<DatabasePlan>& plans);

// Stores the backups of the successors in plans, and the new names of the databases that they
// replace.
Task<Status> save_successors(Scheduler& scheduler, ObjectStore& object_store,
                             const std::vector<DatabasePlan>& plans);

}  // namespace pagestore::recovery
