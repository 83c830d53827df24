#include "recovery/cluster_plan.h"

#include <algorithm>
#include <set>

#include "recovery/archive_recovery.h"

namespace pagestore::recovery {
namespace {

bool is_abandoned(DatabaseId id, const RecoveryOptions& options) {
  return std::ranges::count(options.abandoned_database_ids, static_cast<uint64_t>(id)) != 0;
}

// A copy of the record has the name, but does not show a later deletion. So the operator decides.
Status assign_adopted_names(std::vector<DatabasePlan>& plans, const ClusterInventory& inventory,
                            const RecoveryOptions& options) {
  std::map<DatabaseId, std::string> unused_names = options.adopted_names;
  std::multiset<std::string> names;
  std::string missing_options;
  for (auto& [record, pointers, warning, archive_outcome] : plans) {
    if (record.is_deleted) continue;
    const auto adoption = unused_names.find(record.id);
    if (!inventory.databases.at(record.id).backup) {
      if (adoption == unused_names.end()) {
        missing_options +=
            fmt::format(" --adopt {}={:?}", record.id, record.name.empty() ? "NAME" : record.name);
        continue;
      }
      record.name = adoption->second;
    }
    // An interrupted run can have stored the backup of an adopted database.
    if (adoption != unused_names.end() && adoption->second == record.name) {
      unused_names.erase(adoption);
    }
    names.insert(record.name);
  }
  for (const auto& [id, name] : options.adopted_names) {
    if (unused_names.contains(id)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--adopt names database_id={}, which is unknown or abandoned, or has a "
                        "readable backup",
                        id);
    }
    if (names.count(name) > 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--adopt gives database_id={} the name {:?}, which another database has",
                        id, name);
    }
  }
  if (missing_options.empty()) return {};
  return make_error(ErrorCode::kNotFound,
                    "the log servers have databases with no readable backup; restore the objects "
                    "under {}ID/, give them up with --abandon, or keep them with{}",
                    kDatabaseBackupPrefix, missing_options);
}

// Of databases with one name, the newest keeps it. The others were probably deleted or abandoned,
// but only a backup proves a deletion.
void assign_unique_names(std::vector<DatabasePlan>& plans,
                         const std::set<DatabaseId>& replaced_ids) {
  std::set<std::string> names;
  for (auto plan = plans.rbegin(); plan != plans.rend(); ++plan) {
    std::string& name = plan->record.name;
    if (replaced_ids.contains(plan->record.id) && names.contains(name)) {
      name = make_replaced_name(plan->record);
    }
    if (plan->record.is_deleted || names.insert(name).second) continue;
    plan->warning += fmt::format("{}a newer database has its name {:?}",
                                 plan->warning.empty() ? "" : "; ", std::exchange(name, ""));
  }
  for (auto& [record, pointers, warning, archive_outcome] : plans) {
    for (int number = 1; record.name.empty(); ++number) {
      std::string name = fmt::format("recovered-{}", record.id);
      if (number > 1) name += fmt::format("-{}", number);
      if (names.insert(name).second) record.name = name;
    }
  }
}

}  // namespace

Status check_logs_are_found(const ClusterInventory& inventory, bool is_backup_rebuilt,
                            const RecoveryOptions& options) {
  if (options.uses_archives) return check_servers_suffice(inventory.servers);
  const std::set<DatabaseId> replaced_ids = list_replaced_ids(inventory);
  for (const auto& [id, sources] : inventory.databases) {
    if (has_enough_copies(sources.copies) || replaced_ids.contains(id) ||
        is_abandoned(id, options) ||
        (sources.backup &&
         sources.backup->decode_database().value_or(DatabaseRecord{}).is_deleted)) {
      continue;
    }
    if (!is_backup_rebuilt) {
      const bool is_needed = sources.backup || sources.has_objects;
      if (!is_needed || has_known_members(sources.copies, inventory.absent_disks)) continue;
      return make_error(ErrorCode::kUnavailable,
                        "database_id={} has log_copy_count={}, so the members of its log are "
                        "unknown; start the log servers with their former data directories, or "
                        "give the database up with --abandon",
                        id, sources.copies.size());
    }
    return make_error(ErrorCode::kUnavailable,
                      "the list of log servers is lost, and database_id={} has log_copy_count={}; "
                      "start every log server, or give the database up with --abandon",
                      id, sources.copies.size());
  }
  return {};
}

Result<std::vector<DatabasePlan>> plan_databases(ClusterInventory& inventory,
                                                 uint64_t generation_base,
                                                 const RecoveryOptions& options) {
  std::vector<DatabasePlan> plans;
  for (const auto& [id, sources] : inventory.databases) {
    if (is_abandoned(id, options)) continue;
    auto plan = plan_database(id, sources, generation_base, inventory.servers);
    if (!plan && plan.error().code == ErrorCode::kUnsupportedFormat) {
      return wrap_error(plan.error(),
                        "a later release has stored the backup of database_id={}: {}; run the "
                        "command of that release",
                        id, plan.error().message);
    }
    if (!plan) {
      return wrap_error(plan.error(),
                        "cannot recover database_id={}: {}; restore the objects under {}, or give "
                        "the database up with --abandon",
                        id, plan.error().message, make_database_backup_prefix(id));
    }
    if (*plan) plans.push_back(std::move(**plan));
  }
  RETURN_IF_ERROR(assign_adopted_names(plans, inventory, options));
  assign_unique_names(plans, list_replaced_ids(inventory));
  return plans;
}

}  // namespace pagestore::recovery
