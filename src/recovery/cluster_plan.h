// Derives the records of all databases, or refuses the recovery. Performs no I/O.
#pragma once

#include "recovery/inventory.h"

namespace pagestore::recovery {

// The servers to which a log has moved would drop their copies if the recovery finished without
// them. A rebuilt backup may not even name them.
Status check_logs_are_found(const ClusterInventory& inventory, bool is_backup_rebuilt,
                            const RecoveryOptions& options);

// Returns a plan with a unique name for each database that is not abandoned. Adds the unknown
// servers that the plans name to inventory.
Result<std::vector<DatabasePlan>> plan_databases(ClusterInventory& inventory,
                                                 uint64_t generation_base,
                                                 const RecoveryOptions& options);

// Returns the databases that have objects and no plan.
[[nodiscard]] std::vector<OmittedDatabase> list_omitted_databases(
    const ClusterInventory& inventory, const std::vector<DatabasePlan>& plans,
    const RecoveryOptions& options);

}  // namespace pagestore::recovery
