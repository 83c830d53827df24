#include "recovery/archive_recovery.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "integrity/finding_log.h"
#include "log/branch_tail.h"
#include "metadata/replaced_name.h"
#include "protocol/own_timeline.h"
#include "recovery/archive_copy.h"
#include "recovery/backup_sources.h"
#include "recovery/published_failures.h"
#include "recovery/quarantine_recovery.h"
#include "recovery/saved_warnings.h"
#include "recovery/shard_objects.h"
#include "recovery/stored_databases.h"
#include "runtime/concurrency.h"
#include "sharding/branch_map.h"
#include "storage/format/branch_manifest.h"

namespace pagestore::recovery {
namespace {

constexpr size_t kConcurrentManifestCount = 16;  // For each database.
constexpr size_t kConcurrentDatabaseCount = 16;
constexpr size_t kMaxKeptNameBytes = 200;

// The layers of all active shards, up to one entry that each of them has.
struct InheritedState {
  ArchiveStart start;
  Lsn retention_lsn;
  std::vector<storage::Manifest> manifests;  // In the order of make_branch_map.
};

// Returns false for a successor that was replayed from the first entry.
bool has_inherited_layers(const DatabaseRecord& record) {
  return *record.branch && (*record.branch)->point.cursor.end_lsn != Lsn{};
}

// Returns the first active shard without a publication, or nothing.
std::optional<ShardId> find_shard_without_layers(const DatabasePlan& plan) {
  for (const ShardInfo& shard : list_active_shards(plan.record.map)) {
    const auto entry = std::ranges::find(plan.pointers, shard.id, &PointerRecord::shard_id);
    if (entry == plan.pointers.end() || entry->pointer.position.index == 0) return shard.id;
  }
  return std::nullopt;
}

// A surviving journal's map can have shards that the store lacks, as after a merge. The log does
// not depend on the map, so the successor can start from the shards of the backup instead.
Result<DatabasePlan> choose_inherited_shards(const DatabasePlan& plan,
                                             const std::optional<DatabaseBackup>& backup) {
  if (!backup || !find_shard_without_layers(plan)) return plan;
  ASSIGN_OR_RETURN(const DatabaseRecord record, backup->decode_database());
  DatabasePlan saved = plan;
  saved.record.map = record.map;
  saved.record.retention.lsn = record.retention.lsn;
  saved.pointers.clear();
  for (const auto& shard : backup->shards)
    saved.pointers.push_back({shard.shard_id, shard.pointer});
  return find_shard_without_layers(saved) ? plan : saved;
}

// Prefers the servers that have started during the recovery, and among them those that are not
// draining. No controller runs that could end a drain.
std::vector<const NodeRecord*> list_usable_nodes(const ServerTable& servers, NodeRole role) {
  std::vector<const NodeRecord*> nodes;
  uint64_t generation_base = 0;
  for (const auto& [name, server] : servers) {
    if (server.node.role != role || server.is_lost) continue;
    nodes.push_back(&server.node);
    generation_base = std::max(generation_base, get_generation_base(server.node.incarnation));
  }
  std::erase_if(nodes, [&](const NodeRecord* node) { return node->incarnation < generation_base; });
  std::vector<const NodeRecord*> active_nodes = nodes;
  std::erase_if(active_nodes,
                [&](const NodeRecord* node) { return servers.at(node->name).is_draining; });
  const size_t min_count = role == NodeRole::kLogServer ? kLogMemberCount : 1;
  return active_nodes.size() >= min_count ? active_nodes : nodes;
}

// Round-robin by the database's ID. The controller balances the load afterwards.
void place_database(DatabaseRecord& record, const ServerTable& servers) {
  const auto number = static_cast<uint64_t>(record.id);
  const auto make_worker = [](const NodeRecord& node, uint64_t round) {
    return WorkerId{node.name, static_cast<uint32_t>(round % node.worker_addresses.size())};
  };
  auto log_nodes = list_usable_nodes(servers, NodeRole::kLogServer);
  const uint64_t round = number / log_nodes.size();
  std::ranges::rotate(log_nodes,
                      log_nodes.begin() + static_cast<ptrdiff_t>(number % log_nodes.size()));
  for (std::multiset<std::string> zones; zones.size() < kLogMemberCount;) {
    const NodeRecord* const node = std::ranges::min(
        log_nodes, {}, [&](const NodeRecord* candidate) { return zones.count(candidate->zone); });
    record.log.members.push_back({make_worker(*node, round), node->disk_uuid});
    zones.insert(node->zone);
    std::erase(log_nodes, node);
  }
  const auto shard_nodes = list_usable_nodes(servers, NodeRole::kShardServer);
  for (const ShardInfo& shard : record.map.shards) {
    const uint64_t slot = number + static_cast<uint64_t>(shard.get_logical_id());
    const NodeRecord& node = *shard_nodes[slot % shard_nodes.size()];
    const auto is_on_node = [&](const ShardRecord& other) {
      return other.find_replica(node.name) != nullptr;
    };
    const uint64_t shard_count = std::ranges::count_if(record.shards, is_on_node);
    record.shards.push_back(
        {shard.id, {make_worker(node, (number / shard_nodes.size()) + shard_count)}});
  }
}

// The successor has another branch point and another own timeline, so its log cannot show this. See
// shows_source_in_log in client/source_record.h.
bool has_pending_move_in(std::string_view cluster_uuid, const DatabaseRecord& former,
                         const postgres::WalCursor& log_end) {
  if (is_own_timeline(cluster_uuid, former.id, log_end.timeline)) return false;
  const SourceState source = former.import_state->source;
  const std::optional<BranchRecord>& branch = *former.branch;
  return source == SourceState::kPresent ||
         (source == SourceState::kNone && branch && log_end.end_lsn > branch->point.cursor.end_lsn);
}

class SuccessorPlanner {
 public:
  SuccessorPlanner(Scheduler& scheduler, ObjectStore& object_store, const DatabasePlan& former,
                   const PublishedFailures& failures)
      : scheduler_(scheduler),
        object_store_(object_store),
        former_(former),
        failures_(failures),
        copier_(scheduler, object_store, former.record.id) {}

  // The result has no placements. Returns kNotFound or kCorruption if the objects do not suffice.
  Task<Result<DatabasePlan>> plan_successor(std::string cluster_uuid, DatabaseId id) {
    CO_RETURN_IF_ERROR(co_await copier_.list_source_objects());
    std::vector<LogPosition> positions;
    positions.reserve(former_.pointers.size());
    for (const PointerRecord& entry : former_.pointers) positions.push_back(entry.pointer.position);
    CO_RETURN_IF_ERROR(co_await copier_.check_history(std::move(positions)));
    const DatabaseRecord& former = former_.record;
    DatabasePlan plan{{.id = id,
                       .name = former.name,
                       .map = make_branch_map(former.map),
                       .log = {.epoch = former.log.epoch},
                       .retention = {former.retention.window_seconds},
                       .validation = former.validation,
                       .limits = former.limits,
                       .import_state = former.import_state}};
    DatabaseRecord& record = plan.record;
    LogTail tail{.position = {.epoch = record.log.epoch}};
    BranchRecord branch{former.branch->value_or(BranchRecord{}).ancestors};
    Result<InheritedState> inherited = co_await load_inherited_state();
    if (inherited) {
      CO_RETURN_IF_ERROR(co_await store_inherited_state(*inherited, plan));
      branch.point = {.cursor = inherited->start.cursor,
                      .backup_end_lsn = record.validation->first_readable_lsn};
      tail = make_branch_tail(branch.point, record.log.epoch);
    } else if (!is_damage(inherited.error()) || has_inherited_layers(former)) {
      co_return Failure(inherited.error());
    } else if (former.starts_with_import) {
      record.starts_with_import = true;
      tail.import_lsn = kUnknownImportLsn;
    }
    const uint64_t start_index = inherited ? inherited->start.index : 0;
    CO_ASSIGN_OR_RETURN(CopiedArchive copy,
                        co_await copier_.copy_entries(start_index, id, tail, record.map));
    const auto has_data = [](const PointerRecord& entry) {
      return entry.pointer.position.lsn != Lsn{};
    };
    if (copy.last_source_index == 0 &&
        (!copy.gap_cause.empty() || std::ranges::any_of(former_.pointers, has_data))) {
      co_return wrap_error(inherited.error(), "{}, and its archive lacks index=1",
                           inherited.error().message);
    }
    const Lsn lsn = copy.tail.position.lsn;
    if (copy.tail.import_lsn != Lsn{}) {
      co_return make_error(ErrorCode::kNotFound, "its import is incomplete without index={}",
                           copy.last_source_index + 1);
    }
    CO_ASSIGN_OR_RETURN(storage::Quarantine failures, failures_.collect_failures(former));
    CO_RETURN_IF_ERROR(co_await copier_.append_findings(
        id, std::move(failures), failures_.has_relatives(former), copy.tail));
    if (lsn < record.validation->first_readable_lsn) record.validation = Validation{};
    // A leader can have corrected the pending backup of an earlier release, which no entry shows.
    if (copy.tail.pending_backup && record.validation->first_readable_lsn != Lsn{}) {
      copy.tail.pending_backup.reset();
      copy.tail.backup_end_lsn = record.validation->first_readable_lsn;
    }
    record.import_state->source = has_pending_move_in(cluster_uuid, former, copy.tail.cursor)
                                      ? SourceState::kPresent
                                      : SourceState::kUnrecorded;
    // The copied versions are those of the former database and of its relatives too.
    if (lsn != Lsn{}) {
      branch.ancestors.push_back({former.id, lsn});
      *record.branch = std::move(branch);
      copy.tail.shared_lsn = lsn;
    }
    *record.archive_end = ArchiveEnd{former.id, encode_tagged(copy.tail)};
    if (const std::optional<ArchiveEnd>& earlier = *former.archive_end) {
      (*record.archive_end)->earlier_ids = earlier->list_replaced_ids();
    }
    CO_ASSIGN_OR_RETURN(const auto time,
                        co_await copier_.find_last_commit_time(copy.last_source_index));
    plan.archive_outcome = {.lsn = lsn, .commit_time = time};
    if (!copy.gap_cause.empty()) plan.warning = "later entries are archived, but " + copy.gap_cause;
    if (former_.missing_index != 0) {
      plan.add_warning(
          fmt::format("it lacks the commits after the gap at index={} of the log of "
                      "database_id={}",
                      former_.missing_index, former.id));
    }
    if (former_.has_shard_without_layers) {
      plan.add_warning(fmt::format(
          "it lacks any later commits of database_id={}, which has a shard without layers",
          former.id));
    }
    // A log can continue only from the cursor of an entry, which no layer has.
    for (const auto& [shard_id, pointer] : former_.pointers) {
      if (pointer.position.lsn <= lsn) continue;
      plan.add_warning(fmt::format(
          "its archive lacks index={}, although the layers of database_id={} have commits up to "
          "lsn={}; if the store is a copy, complete it, delete this database and begin again",
          copy.last_source_index + 1, former.id, pointer.position.lsn));
      break;
    }
    if (copy.tail.pending_backup) {
      plan.add_warning(
          "its archive ends before the consistency point of its base backup, so it serves no read "
          "until `wal append` or `wal follow` has added that WAL");
    }
    if (!former_.saved_warning.empty()) plan.add_warning(former_.saved_warning);
    co_return plan;
  }

 private:
  Task<Result<InheritedState>> load_inherited_state() {
    const DatabaseRecord& former = former_.record;
    if (const std::optional<ShardId> shard_id = find_shard_without_layers(former_)) {
      co_return make_error(ErrorCode::kNotFound, "shard_id={} has no layers", *shard_id);
    }
    InheritedState state{.retention_lsn = former.retention.lsn};
    uint64_t min_index = UINT64_MAX;
    Lsn prepared_lsn = kMaxLsn;
    for (const ShardInfo& shard : list_active_shards(former.map)) {
      const auto entry = std::ranges::find(former_.pointers, shard.id, &PointerRecord::shard_id);
      CHECK(entry != former_.pointers.end());
      CO_ASSIGN_OR_RETURN(storage::Manifest manifest,
                          co_await read_manifest(entry->pointer.object_name));
      min_index = std::min(min_index, entry->pointer.position.index);
      prepared_lsn = std::min(prepared_lsn, entry->pointer.prepared_lsn);
      state.retention_lsn = std::max(state.retention_lsn, manifest.oldest_lsn);
      state.manifests.push_back(std::move(manifest));
    }
    Result<ArchiveStart> start = co_await copier_.find_start(min_index);
    if (!start && is_damage(start.error()) && has_inherited_layers(former)) {
      start = ArchiveStart{kInheritedLogIndex, (*former.branch)->point.cursor};
    }
    CO_ASSIGN_OR_RETURN(state.start, start);
    const Lsn lsn = state.start.cursor.end_lsn;
    if (lsn == Lsn{} || !former.validation->is_readable_at(lsn) ||
        std::min(lsn, prepared_lsn) < state.retention_lsn) {
      co_return make_error(ErrorCode::kNotFound,
                           "its layers and its archive share no readable LSN: lsn={} "
                           "prepared_lsn={} retention_lsn={}",
                           lsn, prepared_lsn, state.retention_lsn);
    }
    for (storage::Manifest& manifest : state.manifests) {
      manifest = storage::make_branch_manifest(std::move(manifest), former.id, lsn);
    }
    CO_RETURN_IF_ERROR(co_await check_files_exist(state.manifests));
    co_return state;
  }

  Task<Result<storage::Manifest>> read_manifest(std::string name) {
    if (name.empty()) co_return storage::Manifest{};
    CO_ASSIGN_OR_RETURN(auto manifest,
                        co_await read_saved_manifest(object_store_, former_.record.id, name));
    if (manifest) co_return std::move(*manifest);
    co_return make_error(ErrorCode::kNotFound, "object={} is missing or damaged", name);
  }

  Task<Status> check_files_exist(const std::vector<storage::Manifest>& manifests) {
    std::map<std::string, std::vector<const storage::FileInfo*>> files_by_directory;
    for (const storage::Manifest& manifest : manifests) {
      for (const storage::LayerInfo& layer : manifest.layers) {
        layer.visit_files([&](const storage::FileInfo& file) {
          files_by_directory[file.name.substr(0, file.name.rfind('/') + 1)].push_back(&file);
        });
      }
    }
    for (const auto& [directory, files] : files_by_directory) {
      CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store_.list(directory));
      for (const storage::FileInfo* const file : files) {
        const auto object = std::ranges::lower_bound(objects, file->name, {}, &ObjectInfo::name);
        if (object == objects.end() || object->name != file->name) {
          co_return make_error(ErrorCode::kNotFound, "object={} is missing", file->name);
        }
        if (object->byte_count >= file->byte_count) continue;
        co_return make_error(ErrorCode::kCorruption, "object={} is truncated to {} of {} bytes",
                             file->name, object->byte_count, file->byte_count);
      }
    }
    co_return {};
  }

  Task<Status> store_inherited_state(const InheritedState& state, DatabasePlan& plan) {
    DatabaseRecord& record = plan.record;
    const postgres::WalCursor& cursor = state.start.cursor;
    record.retention.lsn = record.retention.target_lsn = state.retention_lsn;
    plan.pointers.resize(state.manifests.size());
    co_return co_await run_concurrently(
        scheduler_, state.manifests.size(), kConcurrentManifestCount, [&](size_t index) {
          const storage::BranchShard shard{record.id, record.map.shards[index].id, cursor.end_lsn,
                                           state.retention_lsn};
          plan.pointers[index].shard_id = shard.shard_id;
          return store_result(
              storage::store_branch_manifest(object_store_, shard, state.manifests[index]),
              plan.pointers[index].pointer);
        });
  }

  Scheduler& scheduler_;
  ObjectStore& object_store_;
  const DatabasePlan& former_;
  const PublishedFailures& failures_;
  ArchiveCopier copier_;
};

// Returns make_replaced_name(record) unless names has that, and adds the result to names.
std::string reserve_replaced_name(const DatabaseRecord& record, std::set<std::string>& names) {
  std::string name = make_replaced_name(record);
  for (int number = 2; !names.insert(name).second; ++number)
    name = fmt::format("database-{}{}", number, make_replaced_suffix(record.id));
  return name;
}

Task<Status> replace_database(Scheduler& scheduler, ObjectStore& object_store, DatabasePlan& former,
                              const DatabaseSources& sources, const PublishedFailures& failures,
                              std::string cluster_uuid, DatabaseId id,
                              std::optional<DatabasePlan>& successor) {
  CO_RETURN_IF_ERROR(co_await object_store.put(make_copy_marker_name(id), Buffer()));
  CO_ASSIGN_OR_RETURN(const DatabasePlan source, choose_inherited_shards(former, sources.backup));
  SuccessorPlanner planner(scheduler, object_store, source, failures);
  Result<DatabasePlan> plan = co_await planner.plan_successor(std::move(cluster_uuid), id);
  if (plan) {
    successor = std::move(*plan);
    co_return {};
  }
  const Error& error = plan.error();
  if (!is_damage(error) && error.code != ErrorCode::kInvalidWal) {
    co_return wrap_error(error, "cannot copy the archive of database_id={}: {}", former.record.id,
                         error.message);
  }
  former.warning = "it cannot be recovered from the archive: " + error.message;
  former.archive_outcome.has_failed = true;
  co_return co_await remove_unfinished_copy(object_store, id);
}

// Returns true if a rename has ended the replacement of former_id. A successor with the same name
// shows that an interrupted run has replaced it again, unless a later recovery has abandoned that
// successor.
bool is_back_in_use(const ClusterInventory& inventory, DatabaseId former_id,
                    const DatabaseRecord& successor) {
  const auto sources = inventory.databases.find(former_id);
  if (sources == inventory.databases.end() || !sources->second.backup) return false;
  const Result<DatabaseRecord> former = sources->second.backup->decode_database();
  const auto is_replaced = [&](const std::string& name) {
    return is_replaced_name(name, former_id);
  };
  return former && !is_replaced(former->name) &&
         std::ranges::any_of(*former->former_names, is_replaced) &&
         (former->name != successor.name ||
          get_backup_generation_base(*former) > get_backup_generation_base(successor));
}

// The successor's backup comes first: without it, the former database must keep its name.
Task<Status> save_replacement(ObjectStore& object_store, const DatabaseRecord& former,
                              const DatabasePlan& successor) {
  if (!successor.warning.empty()) {
    CO_RETURN_IF_ERROR(co_await save_warning(object_store, successor.record.id, successor.warning));
  }
  CO_RETURN_IF_ERROR(co_await store_successor_backup(object_store, successor));
  CO_RETURN_IF_ERROR(co_await finish_copy(object_store, successor.record.id));
  co_return co_await store_recovered_backup(object_store, former, /*has_backup=*/true);
}

// former_plan is of one of the databases that plan has replaced.
Task<Status> compare_replaced_archive(Scheduler& scheduler, ObjectStore& object_store,
                                      const DatabasePlan& former_plan, DatabasePlan& plan) {
  const DatabaseId former_id = former_plan.record.id;
  const auto ancestors = plan.record.branch->value_or(BranchRecord{}).ancestors;
  const auto former = std::ranges::find(ancestors, former_id, &BranchRecord::Ancestor::database_id);
  const Lsn copied_lsn = former != ancestors.end() ? former->lsn : Lsn{};
  ArchiveCopier copier(scheduler, object_store, former_id);
  const Result<bool> has_later_wal = co_await copier.has_wal_after(copied_lsn);
  if (!has_later_wal) {
    // No successor needs that archive, so the recovery continues.
    plan.add_warning(fmt::format("the archive of the replaced database_id={} is unreadable: {}",
                                 former_id, has_later_wal.error()));
    co_return {};
  }
  if (!*has_later_wal) {
    Lsn last_lsn = copier.find_last_lsn();
    for (const PointerRecord& entry : former_plan.pointers) {
      last_lsn = std::max(last_lsn, entry.pointer.position.lsn);
    }
    // An existing successor has no archive_lsn in the report, so an empty warning would suggest
    // that the operator's repair of the archive has succeeded.
    if (last_lsn > copied_lsn && !plan.archive_outcome.lsn) {
      plan.add_warning(fmt::format(
          "it still lacks the commits of the replaced database_id={} from lsn={} to lsn={}, "
          "because no intact archived entry starts them",
          former_id, copied_lsn, last_lsn));
    }
    co_return {};
  }
  const std::vector<DatabaseId> ids = (*plan.record.archive_end)->list_replaced_ids();
  std::vector<DatabaseId> successor_ids(std::next(std::ranges::find(ids, former_id)), ids.end());
  successor_ids.push_back(plan.record.id);
  plan.add_warning(fmt::format(
      "the archive of the replaced database_id={} now continues after lsn={}, and this database "
      "lacks those commits; to recover them, delete database_id={} and begin again",
      former_id, copied_lsn, fmt::join(successor_ids, ",")));
  co_return {};
}

// The archive of a replaced database can have been completed since. Its successor can have commits
// of its own, so the operator chooses between the two histories.
Task<Status> add_uncopied_archive_warnings(Scheduler& scheduler, ObjectStore& object_store,
                                           const std::set<DatabaseId>& replaced_ids,
                                           std::vector<DatabasePlan>& plans) {
  std::map<DatabaseId, const DatabasePlan*> kept_plans;
  for (const DatabasePlan& plan : plans) {
    if (!plan.record.is_deleted && replaced_ids.contains(plan.record.id)) {
      kept_plans.emplace(plan.record.id, &plan);
    }
  }
  std::vector<std::pair<DatabaseId, DatabasePlan*>> replacements;
  for (DatabasePlan& plan : plans) {
    const DatabaseRecord& record = plan.record;
    if (record.is_deleted || !*record.archive_end || is_replaced_name(record.name, record.id))
      continue;
    for (const DatabaseId former_id : (*record.archive_end)->list_replaced_ids()) {
      if (kept_plans.contains(former_id)) replacements.emplace_back(former_id, &plan);
    }
  }
  co_return co_await run_concurrently(
      scheduler, replacements.size(), kConcurrentDatabaseCount, [&](size_t index) {
        const auto [former_id, plan] = replacements[index];
        return compare_replaced_archive(scheduler, object_store, *kept_plans.at(former_id), *plan);
      });
}

}  // namespace

std::string make_replaced_name(const DatabaseRecord& record) {
  return (record.name.size() <= kMaxKeptNameBytes ? record.name : "database") +
         make_replaced_suffix(record.id);
}

uint64_t get_backup_generation_base(const DatabaseRecord& record) {
  return get_generation_base(std::max(record.log.epoch, static_cast<uint64_t>(record.id)));
}

std::set<DatabaseId> list_replaced_ids(const ClusterInventory& inventory) {
  std::set<DatabaseId> ids;
  for (const auto& [id, sources] : inventory.databases) {
    if (!sources.backup) continue;
    const Result<DatabaseRecord> record = sources.backup->decode_database();
    if (record && !record->is_deleted && *record->archive_end) {
      for (const DatabaseId former_id : (*record->archive_end)->list_replaced_ids()) {
        if (!is_back_in_use(inventory, former_id, *record)) ids.insert(former_id);
      }
    }
  }
  return ids;
}

Status check_servers_suffice(const ServerTable& servers) {
  const size_t log_server_count = list_usable_nodes(servers, NodeRole::kLogServer).size();
  const size_t shard_server_count = list_usable_nodes(servers, NodeRole::kShardServer).size();
  if (log_server_count >= kLogMemberCount && shard_server_count > 0) return {};
  return make_error(ErrorCode::kUnavailable,
                    "--from-archive needs {} log servers and a shard server that are not lost: "
                    "log_server_count={} shard_server_count={}",
                    kLogMemberCount, log_server_count, shard_server_count);
}

Task<Status> remove_unused_copies(Scheduler& scheduler, ObjectStore& object_store,
                                  const ClusterInventory& inventory, uint64_t last_id) {
  // A higher ID belongs to a later run.
  const std::vector<DatabaseId> ids(inventory.marked_copy_ids.begin(),
                                    inventory.marked_copy_ids.upper_bound(DatabaseId{last_id}));
  co_return co_await run_concurrently(
      scheduler, ids.size(), kConcurrentDatabaseCount, [&](size_t index) {
        return inventory.databases.contains(ids[index])
                   ? finish_copy(object_store, ids[index])
                   : remove_unfinished_copy(object_store, ids[index]);
      });
}

Task<Status> add_successors(Scheduler& scheduler, ObjectStore& object_store,
                            const ClusterInventory& inventory, std::string cluster_uuid,
                            uint64_t first_id, std::vector<DatabasePlan>& plans) {
  const std::set<DatabaseId> replaced_ids = list_replaced_ids(inventory);
  std::vector<size_t> lost_indexes;
  for (size_t index = 0; index < plans.size(); ++index) {
    const DatabaseRecord& record = plans[index].record;
    if (!record.is_deleted && !replaced_ids.contains(record.id) &&
        (!can_elect_leader(inventory.databases.at(record.id)) ||
         plans[index].has_shard_without_layers || plans[index].missing_index != 0 ||
         plans[index].is_log_behind_archive)) {
      lost_indexes.push_back(index);
    }
  }
  PublishedFailures failures;
  CO_RETURN_IF_ERROR(co_await failures.load_families(scheduler, object_store, plans, lost_indexes));
  std::vector<std::optional<DatabasePlan>> successors(lost_indexes.size());
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      scheduler, successors.size(), kConcurrentDatabaseCount, [&](size_t index) {
        DatabasePlan& former = plans[lost_indexes[index]];
        return replace_database(scheduler, object_store, former,
                                inventory.databases.at(former.record.id), failures, cluster_uuid,
                                DatabaseId{first_id + lost_indexes[index]}, successors[index]);
      }));
  std::set<std::string> names;
  for (const DatabasePlan& plan : plans) {
    if (!plan.record.is_deleted) names.insert(plan.record.name);
  }
  for (size_t index = 0; index < successors.size(); ++index) {
    std::optional<DatabasePlan>& successor = successors[index];
    if (!successor) continue;
    DatabaseRecord& former = plans[lost_indexes[index]].record;
    former.name = reserve_replaced_name(former, names);
    place_database(successor->record, inventory.servers);
    if (!inventory.databases.at((*successor->record.archive_end)->former_id).backup) {
      successor->add_warning(kNoBackupWarning);
    }
    plans.push_back(std::move(*successor));
  }
  co_return co_await add_uncopied_archive_warnings(scheduler, object_store, replaced_ids, plans);
}

Task<Status> save_successors(Scheduler& scheduler, ObjectStore& object_store,
                             const std::vector<DatabasePlan>& plans) {
  std::map<DatabaseId, const DatabaseRecord*> records;
  std::vector<const DatabasePlan*> successors;
  for (const DatabasePlan& plan : plans) {
    records.emplace(plan.record.id, &plan.record);
    if (plan.archive_outcome.lsn) successors.push_back(&plan);
  }
  co_return co_await run_concurrently(
      scheduler, successors.size(), kConcurrentDatabaseCount, [&](size_t index) {
        const DatabasePlan& successor = *successors[index];
        return save_replacement(object_store,
                                *records.at((*successor.record.archive_end)->former_id), successor);
      });
}

}  // namespace pagestore::recovery
