#include "shard/peers/repair_sources.h"

#include <numeric>
#include <ranges>

#include "metadata/backup.h"
#include "metadata/worker_catalog.h"
#include "router/router.h"
#include "shard/peers/repair_log.h"
#include "storage/format/branch_manifest.h"
#include "storage/verification/evidence.h"

namespace pagestore {
namespace {

constexpr size_t kReplayStepBytes = kMiB;
constexpr Duration kPeerTimeout = 1s;
constexpr Duration kLogReadTimeout = 5s;

Result<Buffer> route_entries(Router& router, const std::vector<LogEntry>& entries) {
  for (const LogEntry& entry : entries) RETURN_IF_ERROR(router.add_entry(entry));
  return router.take_batches().front().pieces;
}

Task<Status> replay_entries(Scheduler& scheduler, RepairLog& log, HashRange range,
                            uint64_t first_index, uint64_t last_index,
                            ShardStoreHost::PieceConsumer consume) {
  const auto router = std::make_shared<Router>(log.get_stripe_size_pages());
  router->set_targets({&range, 1});
  while (first_index <= last_index) {
    CO_ASSIGN_OR_RETURN(std::vector<LogEntry> entries,
                        co_await log.read_entries(first_index, kReplayStepBytes));
    entries.resize(std::min<uint64_t>(entries.size(), last_index - first_index + 1));
    const LogPosition position = entries.back().position;
    CO_ASSIGN_OR_RETURN(Buffer pieces,
                        co_await run_offloaded(scheduler, [router, entries = std::move(entries)] {
                          return route_entries(*router, entries);
                        }));
    CO_RETURN_IF_ERROR(co_await consume(position, std::move(pieces)));
    first_index = position.index + 1;
  }
  co_return {};
}

// Returns the first entry within bounds that ends at or above lsn, or else the last one.
Task<Result<LogEntry>> find_entry(RepairLog& log, RepairLog::Bounds bounds, Lsn lsn) {
  uint64_t high_index = bounds.last_index;
  for (uint64_t low_index = bounds.first_index; low_index < high_index;) {
    const uint64_t index = std::midpoint(low_index, high_index);
    CO_ASSIGN_OR_RETURN(const auto entries, co_await log.read_entries(index, 1));
    if (entries.front().position.lsn >= lsn) {
      high_index = index;
    } else {
      low_index = index + 1;
    }
  }
  CO_ASSIGN_OR_RETURN(auto entries, co_await log.read_entries(high_index, 1));
  co_return std::move(entries.front());
}

// Returns the retained part of (start_lsn, last_lsn], or kLsnTooOld if there is none.
Task<Result<LogSection>> find_section(const WorkerContext& worker, DatabaseId database_id,
                                      Lsn start_lsn, Lsn last_lsn) {
  CO_ASSIGN_OR_RETURN(const auto log, co_await open_ancestor_log(worker, database_id));
  CO_ASSIGN_OR_RETURN(const RepairLog::Bounds bounds, co_await log->find_bounds(last_lsn));
  CO_ASSIGN_OR_RETURN(const LogEntry last, co_await find_entry(*log, bounds, last_lsn));
  LogSection section{database_id, 0, last.position.index, start_lsn, last_lsn};
  if (start_lsn == Lsn{} && bounds.first_index <= 1) co_return section;
  CO_ASSIGN_OR_RETURN(const LogEntry first, co_await find_entry(*log, bounds, start_lsn + 1));
  // An entry without a start LSN can end an import, whose other entries have the same LSN.
  const Lsn cursor_lsn = first.start_cursor.end_lsn;
  section.start_index = first.position.index - 1;
  section.start_lsn = std::max(start_lsn, cursor_lsn == Lsn{} ? first.position.lsn : cursor_lsn);
  if (section.start_lsn < last_lsn) co_return section;
  co_return make_error(ErrorCode::kLsnTooOld, "the log of database_id={} has released last_lsn={}",
                       database_id, last_lsn);
}

Task<Result<std::vector<BranchRecord::Ancestor>>> load_ancestors(const WorkerContext& worker,
                                                                 DatabaseId branch_id) {
  CO_ASSIGN_OR_RETURN(const auto branch, co_await load_record<DatabaseRecord>(
                                             worker.metadata_store, make_database_key(branch_id)));
  if (*branch.record.branch) co_return (*branch.record.branch)->ancestors;
  co_return make_error(ErrorCode::kUnavailable, "database_id={} has no record of a branch",
                       branch_id);
}

void add_findings(storage::Quarantine& findings, const std::vector<LogEntry>& entries,
                  uint64_t last_index, HashRange range, uint32_t stripe_size_pages) {
  for (const LogEntry& entry : entries) {
    if (!entry.has_finding() || entry.position.index > last_index) continue;
    findings.add_failures(storage::select_failures(entry.get_finding(), range, stripe_size_pages));
  }
}

// A finding can follow the branch point, so this reads each log to its end.
Task<Result<storage::Quarantine>> read_inherited_findings(const WorkerContext& worker,
                                                          DatabaseId branch_id, HashRange range) {
  CO_ASSIGN_OR_RETURN(const auto ancestors, co_await load_ancestors(worker, branch_id));
  storage::Quarantine findings;
  Lsn shared_lsn = kMaxLsn;
  for (const auto& [ancestor_id, lsn] : std::views::reverse(ancestors)) {
    shared_lsn = std::min(shared_lsn, lsn);
    CO_ASSIGN_OR_RETURN(const auto log, co_await open_ancestor_log(worker, ancestor_id));
    CO_ASSIGN_OR_RETURN(const RepairLog::Bounds bounds, co_await log->find_bounds(shared_lsn));
    storage::Quarantine logged;
    for (uint64_t index = std::min(bounds.first_index, kInheritedLogIndex + 1);
         index <= bounds.last_index;) {
      CO_ASSIGN_OR_RETURN(const auto entries, co_await log->read_entries(index, kReplayStepBytes));
      add_findings(logged, entries, bounds.last_index, range, log->get_stripe_size_pages());
      index += entries.size();
    }
    findings.add_failures(storage::limit_quarantine(std::move(logged), shared_lsn));
    if (bounds.first_index <= kInheritedLogIndex) break;  // That log has inherited nothing.
  }
  co_return findings;
}

}  // namespace

Task<Status> replay_raw_log(Scheduler& scheduler, HostedDatabase& database, HashRange range,
                            uint64_t first_index, uint64_t last_index,
                            ShardStoreHost::PieceConsumer consume) {
  ReplicatedLog log(database);
  co_return co_await replay_entries(scheduler, log, range, first_index, last_index,
                                    std::move(consume));
}

Task<Status> replay_other_log(const WorkerContext& worker, DatabaseId database_id, HashRange range,
                              uint64_t first_index, uint64_t last_index,
                              ShardStoreHost::PieceConsumer consume) {
  CO_ASSIGN_OR_RETURN(const auto log, co_await open_ancestor_log(worker, database_id));
  co_return co_await replay_entries(worker.runtime, *log, range, first_index, last_index,
                                    std::move(consume));
}

Task<Result<InheritedLog>> search_ancestor_logs(const WorkerContext& worker, DatabaseId branch_id,
                                                Lsn start_lsn, Lsn last_lsn) {
  CO_ASSIGN_OR_RETURN(const auto ancestors, co_await load_ancestors(worker, branch_id));
  InheritedLog log{.start_lsn = last_lsn};
  for (const auto& [ancestor_id, shared_lsn] : std::views::reverse(ancestors)) {
    if (log.start_lsn <= start_lsn || log.start_lsn > shared_lsn) break;
    const auto section = co_await find_section(worker, ancestor_id, start_lsn, log.start_lsn);
    if (!section && section.error().code == ErrorCode::kLsnTooOld) continue;
    CO_RETURN_IF_ERROR(section);
    log.sections.insert(log.sections.begin(), *section);
    log.start_lsn = section->start_lsn;
  }
  co_return log;
}

Task<Result<storage::Quarantine>> read_logged_findings(const WorkerContext& worker,
                                                       DatabaseRoute route, HashRange range,
                                                       uint64_t first_index, uint64_t last_index) {
  storage::Quarantine findings;
  if (route.parent_id != DatabaseId::kNone && first_index <= kInheritedLogIndex) {
    CO_ASSIGN_OR_RETURN(findings,
                        co_await read_inherited_findings(worker, route.database_id, range));
    first_index = kInheritedLogIndex + 1;
  }
  ArchivedLog archive(worker, route.database_id, route.map.stripe_size_pages);
  std::string cause = "it is not committed";
  for (const LogMember& member : route.log.members) {
    while (first_index <= last_index) {
      const ReadLogRequest request{route.database_id, first_index, kReplayStepBytes,
                                   /*skips_peers=*/true};
      auto entries =
          co_await worker.endpoint.call(member.location.address, request, kLogReadTimeout);
      if (!entries && entries.error().code == ErrorCode::kLsnTooOld) {
        entries = co_await archive.read_entries(first_index, kReplayStepBytes);
      }
      if (!entries) cause = to_string(entries.error());
      if (!entries || entries->empty() || entries->front().position.index != first_index) break;
      add_findings(findings, *entries, last_index, range, route.map.stripe_size_pages);
      first_index += entries->size();
    }
  }
  if (first_index > last_index) co_return findings;
  co_return make_error(ErrorCode::kUnavailable, "no log replica has returned index={}: {}",
                       first_index, cause);
}

Task<Result<Buffer>> read_copy_from_replicas(const WorkerContext& worker, HostedDatabase& database,
                                             ShardId shard_id, ObjectPart part) {
  const ShardPlacement* placement = database.get_route().find_placement(shard_id);
  const ReadCachedObjectRequest request{database.get_id(), shard_id, std::move(part)};
  const auto locations = placement != nullptr ? placement->replicas : std::vector<WorkerLocation>();
  for (const WorkerLocation& location : locations) {
    if (worker.is_at(location)) continue;
    Result<Buffer> bytes = co_await worker.endpoint.call(location.address, request, kPeerTimeout);
    if (bytes && compute_crc32c(*bytes) == request.part.crc) co_return bytes;
  }
  co_return make_error(ErrorCode::kNotFound, "no replica has object={} at offset={}",
                       request.part.name, request.part.offset);
}

Task<Result<ShardStoreHost::SavedManifest>> load_manifest_from_backup(ObjectStore& object_store,
                                                                      HostedDatabase& database,
                                                                      ShardId shard_id) {
  CO_ASSIGN_OR_RETURN(const DatabaseBackup backup,
                      co_await load_database_backup(object_store, database.get_id()));
  const DatabaseBackup::Shard* origin = backup.find_origin(database.get_map(), shard_id);
  if (origin == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "the backup has no manifest of shard_id={}",
                         shard_id);
  }
  co_return ShardStoreHost::SavedManifest{origin->pointer.position, origin->manifest,
                                          origin->pointer.prepared_lsn};
}

}  // namespace pagestore
