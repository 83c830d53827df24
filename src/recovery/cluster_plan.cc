#include "recovery/cluster_plan.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/quote.h"
#include "metadata/replaced_name.h"
#include "recovery/archive_recovery.h"
#include "recovery/backup_sources.h"

namespace pagestore::recovery {
namespace {

bool is_abandoned(DatabaseId id, const RecoveryOptions& options) {
  const auto number = static_cast<uint64_t>(id);
  return std::ranges::count(options.abandoned_database_ids, number) != 0 ||
         std::ranges::count(options.deleted_database_ids, number) != 0;
}

// Returns the ancestors of database that precede ancestor_id, or nothing if that is not one of
// them.
std::optional<std::vector<BranchRecord::Ancestor>> find_earlier_ancestors(
    const DatabaseRecord& database, DatabaseId ancestor_id) {
  auto ancestors = database.branch->value_or(BranchRecord{}).ancestors;
  const auto match =
      std::ranges::find(ancestors, ancestor_id, &BranchRecord::Ancestor::database_id);
  if (match == ancestors.end()) return std::nullopt;
  ancestors.erase(match, ancestors.end());
  return ancestors;
}

// What a branch without a record has inherited would stay, or be lost with its manifests. A branch
// has a higher ID than its ancestors, and only its backup lists them.
Status check_no_omitted_branch(DatabaseId deleted_id, const std::vector<DatabasePlan>& plans,
                               const ClusterInventory& inventory) {
  for (const DatabaseId id : inventory.stored_ids) {
    const auto has_id = [id](const DatabasePlan& plan) { return plan.record.id == id; };
    if (id <= deleted_id || std::ranges::any_of(plans, has_id)) continue;
    const auto sources = inventory.databases.find(id);
    if (sources != inventory.databases.end() && sources->second.backup) {
      const Result<DatabaseRecord> record = sources->second.backup->decode_database();
      if (record && (record->is_deleted || !find_earlier_ancestors(*record, deleted_id))) continue;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "--delete names database_id={0}, whose objects can hold pages of the "
                      "abandoned or omitted database_id={1}; recover or delete database_id={1} "
                      "too, or use --abandon {0}",
                      deleted_id, id);
  }
  return {};
}

// The controller finds the descendants, whose objects it spares, by the root of the family.
Status add_deleted_databases(std::vector<DatabasePlan>& plans, ClusterInventory& inventory,
                             const RecoveryOptions& options) {
  const auto& numbers = options.deleted_database_ids;
  for (const uint64_t number : std::set(numbers.begin(), numbers.end())) {
    DatabaseRecord record{.id = DatabaseId{number}, .is_deleted = true};
    const DatabaseSources& sources = inventory.databases[record.id];
    if (sources.backup || (sources.copies.empty() && !inventory.stored_ids.contains(record.id))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--delete names database_id={}, which is unknown or has a readable backup",
                        number);
    }
    ASSIGN_OR_RETURN(record.map, make_initial_map(1, kDefaultStripeSizePages));
    record.name = fmt::format("abandoned-{}", number);
    for (const DatabasePlan& plan : plans) {
      const auto ancestors = find_earlier_ancestors(plan.record, record.id);
      if (ancestors && !ancestors->empty()) *record.branch = BranchRecord{*ancestors};
    }
    plans.push_back({std::move(record)});
  }
  for (const uint64_t number : numbers) {
    RETURN_IF_ERROR(check_no_omitted_branch(DatabaseId{number}, plans, inventory));
  }
  return {};
}

// A copy of the record has the name, but does not show a later deletion. So the operator decides.
Status assign_adopted_names(std::vector<DatabasePlan>& plans, const ClusterInventory& inventory,
                            const RecoveryOptions& options) {
  std::map<DatabaseId, std::string> unused_names = options.adopted_names;
  const std::set<DatabaseId> replaced_ids = list_replaced_ids(inventory);
  std::multiset<std::string> names;
  std::string missing_options;
  for (DatabasePlan& plan : plans) {
    DatabaseRecord& record = plan.record;
    if (record.is_deleted) continue;
    const auto adoption = unused_names.find(record.id);
    const DatabaseSources& sources = inventory.databases.at(record.id);
    if (!sources.backup) {
      if (adoption == unused_names.end()) {
        missing_options += fmt::format(" --adopt {}={}", record.id,
                                       quote_text(record.name.empty() ? "NAME" : record.name));
        continue;
      }
      record.name = adoption->second;
    }
    // An interrupted run can have stored the backup of an adopted database, and of its successor.
    if (adoption != unused_names.end() &&
        (record.name == adoption->second ||
         record.name == make_replaced_name({.id = record.id, .name = adoption->second}))) {
      unused_names.erase(adoption);
    }
    if (!replaced_ids.contains(record.id)) names.insert(record.name);
  }
  for (const auto& [id, name] : options.adopted_names) {
    if (unused_names.contains(id)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--adopt names database_id={}, which is unknown or abandoned, has a "
                        "readable backup, or has neither a log nor an archive from index=1",
                        id);
    }
    if (names.count(name) > 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--adopt gives database_id={} the name {}, which another database has", id,
                        quote_text(name));
    }
  }
  if (missing_options.empty()) return {};
  return make_error(ErrorCode::kNotFound,
                    "the log servers have databases with no readable backup; restore the objects "
                    "under {}ID/, give them up with --abandon, or keep them with{}",
                    kDatabaseBackupPrefix, missing_options);
}

uint64_t get_name_priority(const DatabaseSources& sources) {
  if (!sources.backup) return UINT64_MAX;  // --adopt has named it.
  return get_backup_generation_base(sources.backup->decode_database().value_or(DatabaseRecord{}));
}

// Of databases with one name, the one that the latest recovery has kept retains it, and then the
// newest. The others were probably deleted or abandoned, but only a backup proves a deletion.
void assign_unique_names(std::vector<DatabasePlan>& plans, const ClusterInventory& inventory) {
  const std::set<DatabaseId> replaced_ids = list_replaced_ids(inventory);
  std::map<std::pair<uint64_t, DatabaseId>, DatabasePlan*, std::greater<>> ranked_plans;
  for (DatabasePlan& plan : plans) {
    const DatabaseId id = plan.record.id;
    ranked_plans[{get_name_priority(inventory.databases.at(id)), id}] = &plan;
  }
  std::set<std::string> names;
  for (const auto& [rank, plan] : ranked_plans) {
    std::string& name = plan->record.name;
    // The backups of release 0.3.0 lack the replaced name.
    if (replaced_ids.contains(plan->record.id) &&
        (names.contains(name) || !is_replaced_name(name, plan->record.id))) {
      name = make_replaced_name(plan->record);
    }
    if (plan->record.is_deleted || name.empty() || names.insert(name).second) continue;
    plan->add_warning(
        fmt::format("a newer database has its name {}", quote_text(std::exchange(name, ""))));
  }
  for (DatabasePlan& plan : plans) {
    DatabaseRecord& record = plan.record;
    for (int number = 1; record.name.empty(); ++number) {
      std::string name = make_fallback_name(record.id);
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
    const DatabaseRecord record = sources.backup
                                      ? sources.backup->decode_database().value_or(DatabaseRecord{})
                                      : DatabaseRecord{};
    if (has_enough_copies(sources.copies) || can_elect_leader(sources) ||
        replaced_ids.contains(id) || is_abandoned(id, options) || record.is_deleted ||
        is_replaced_name(record.name, id)) {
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
  assign_unique_names(plans, inventory);
  RETURN_IF_ERROR(add_deleted_databases(plans, inventory, options));
  return plans;
}

std::vector<OmittedDatabase> list_omitted_databases(const ClusterInventory& inventory,
                                                    const std::vector<DatabasePlan>& plans,
                                                    const RecoveryOptions& options) {
  std::set<DatabaseId> ids = inventory.stored_ids;
  for (const DatabasePlan& plan : plans) ids.erase(plan.record.id);
  std::vector<OmittedDatabase> databases;
  for (const DatabaseId id : ids) {
    OmittedDatabase database{id, "it is abandoned", is_abandoned(id, options)};
    if (!database.is_abandoned) {
      database.warning = fmt::format(
          "it has objects, but no readable backup under {} and no log. If it is needed, restore "
          "that backup and begin again, before any database is deleted. If the backup is lost for "
          "good, --from-archive --adopt {}=NAME replays its archive, unless it is a branch or "
          "lacks index=1",
          make_database_backup_prefix(id), id);
    }
    std::vector<DatabaseId> branch_ids;
    for (const DatabasePlan& plan : plans) {
      if (!plan.record.is_deleted && find_earlier_ancestors(plan.record, id)) {
        branch_ids.push_back(plan.record.id);
      }
    }
    if (!branch_ids.empty()) {
      database.warning +=
          fmt::format("; its objects hold pages of the branches with database_id={}",
                      fmt::join(branch_ids, ","));
    }
    databases.push_back(std::move(database));
  }
  for (const auto& [id, sources] : inventory.databases) {
    // Without a backup and objects, only a log with enough copies has a plan.
    if (inventory.stored_ids.contains(id) || sources.copies.empty() || is_abandoned(id, options) ||
        has_enough_copies(sources.copies) || !has_absent_voter(sources.copies, inventory.servers)) {
      continue;
    }
    databases.push_back({.database_id = id,
                         .warning = "it has no objects, and too few copies of its log; either it "
                                    "was deleted, or the store is a copy from before its creation",
                         .may_be_deleted = true});
  }
  return databases;
}

}  // namespace pagestore::recovery
