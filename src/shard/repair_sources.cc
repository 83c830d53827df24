#include "shard/repair_sources.h"

#include <numeric>

#include "metadata/backup.h"
#include "metadata/worker_catalog.h"
#include "router/router.h"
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

// Returns at least one entry.
Task<Result<std::vector<LogEntry>>> read_entries(HostedDatabase& database, uint64_t first_index,
                                                 size_t max_bytes) {
  CO_ASSIGN_OR_RETURN(std::vector<LogEntry> entries,
                      co_await database.get_client().read_log(first_index, max_bytes));
  if (!entries.empty() && entries.front().position.index == first_index) co_return entries;
  co_return make_error(ErrorCode::kUnavailable, "the log's leader did not return index={}",
                       first_index);
}

// Returns the first retained entry that ends at or above lsn, or else the last one.
Task<Result<LogEntry>> find_entry(HostedDatabase& database, const LogStatus& log, Lsn lsn) {
  uint64_t high_index = log.commit_position.index;
  for (uint64_t low_index = log.first_index; low_index < high_index;) {
    const uint64_t index = std::midpoint(low_index, high_index);
    CO_ASSIGN_OR_RETURN(const auto entries, co_await read_entries(database, index, 1));
    if (entries.front().position.lsn >= lsn) {
      high_index = index;
    } else {
      low_index = index + 1;
    }
  }
  CO_ASSIGN_OR_RETURN(auto entries, co_await read_entries(database, high_index, 1));
  co_return std::move(entries.front());
}

// Returns the retained part of (start_lsn, last_lsn], or kLsnTooOld if there is none.
Task<Result<LogSection>> find_section(const WorkerContext& worker, DatabaseRoute route,
                                      Lsn start_lsn, Lsn last_lsn) {
  HostedDatabase database(worker, std::move(route));
  CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database.get_client().get_log_status());
  CO_ASSIGN_OR_RETURN(const LogEntry last, co_await find_entry(database, log, last_lsn));
  LogSection section{database.get_id(), 0, last.position.index, start_lsn, last_lsn};
  if (start_lsn == Lsn{} && log.first_index <= 1) co_return section;
  CO_ASSIGN_OR_RETURN(const LogEntry first, co_await find_entry(database, log, start_lsn + 1));
  // An entry without a start LSN can end an import, whose other entries have the same LSN.
  const Lsn cursor_lsn = first.start_cursor.end_lsn;
  section.start_index = first.position.index - 1;
  section.start_lsn = std::max(start_lsn, cursor_lsn == Lsn{} ? first.position.lsn : cursor_lsn);
  if (section.start_lsn < last_lsn) co_return section;
  co_return make_error(ErrorCode::kLsnTooOld, "the log of database_id={} has released last_lsn={}",
                       database.get_id(), last_lsn);
}

}  // namespace

Task<Status> replay_raw_log(Scheduler& scheduler, HostedDatabase& database, HashRange range,
                            uint64_t first_index, uint64_t last_index,
                            ShardStoreHost::PieceConsumer consume) {
  const auto router = std::make_shared<Router>(database.get_map().stripe_size_pages);
  router->set_targets({&range, 1});
  while (first_index <= last_index) {
    CO_ASSIGN_OR_RETURN(std::vector<LogEntry> entries,
                        co_await read_entries(database, first_index, kReplayStepBytes));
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

Task<Status> replay_other_log(const WorkerContext& worker, DatabaseId database_id, HashRange range,
                              uint64_t first_index, uint64_t last_index,
                              ShardStoreHost::PieceConsumer consume) {
  Result<DatabaseRoute> route = co_await load_route(worker.metadata_store, database_id);
  if (!route && route.error().code == ErrorCode::kNotFound) {
    co_return make_error(ErrorCode::kLsnTooOld, "database_id={} has been deleted with its log",
                         database_id);
  }
  CO_RETURN_IF_ERROR(route);
  HostedDatabase database(worker, std::move(*route));
  co_return co_await replay_raw_log(worker.runtime, database, range, first_index, last_index,
                                    std::move(consume));
}

Task<Result<InheritedLog>> search_ancestor_logs(const WorkerContext& worker, DatabaseId parent_id,
                                                Lsn start_lsn, Lsn last_lsn) {
  InheritedLog log{.start_lsn = last_lsn};
  while (parent_id != DatabaseId::kNone && log.start_lsn > start_lsn) {
    const Result<DatabaseRoute> route = co_await load_route(worker.metadata_store, parent_id);
    if (!route && route.error().code == ErrorCode::kNotFound) break;
    CO_RETURN_IF_ERROR(route);
    parent_id = route->parent_id;
    const Lsn section_lsn = std::max(start_lsn, route->branch_lsn);
    if (section_lsn >= log.start_lsn) continue;
    const auto section = co_await find_section(worker, *route, section_lsn, log.start_lsn);
    if (!section && section.error().code == ErrorCode::kLsnTooOld) break;
    CO_RETURN_IF_ERROR(section);
    log.sections.insert(log.sections.begin(), *section);
    log.start_lsn = section->start_lsn;
    if (log.start_lsn > section_lsn) break;
  }
  co_return log;
}

Task<Result<storage::Quarantine>> read_logged_findings(RpcEndpoint& endpoint, DatabaseRoute route,
                                                       HashRange range, uint64_t first_index,
                                                       uint64_t last_index) {
  storage::Quarantine findings;
  std::string cause = "it is not committed";
  for (const LogMember& member : route.log.members) {
    while (first_index <= last_index) {
      const ReadLogRequest request{route.database_id, first_index, kReplayStepBytes,
                                   /*skips_peers=*/true};
      const auto entries =
          co_await endpoint.call(member.location.address, request, kLogReadTimeout);
      if (!entries) cause = to_string(entries.error());
      if (!entries || entries->empty() || entries->front().position.index != first_index) break;
      for (const LogEntry& entry : *entries) {
        if (!entry.has_finding() || entry.position.index > last_index) continue;
        findings.add_failures(
            storage::select_failures(entry.get_finding(), range, route.map.stripe_size_pages));
      }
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
