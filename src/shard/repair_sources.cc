#include "shard/repair_sources.h"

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

}  // namespace

Task<Status> replay_raw_log(Scheduler& scheduler, HostedDatabase& database, HashRange range,
                            uint64_t first_index, uint64_t last_index,
                            ShardStoreHost::PieceConsumer consume) {
  const auto router = std::make_shared<Router>(database.get_map().stripe_size_pages);
  router->set_targets({&range, 1});
  while (first_index <= last_index) {
    CO_ASSIGN_OR_RETURN(std::vector<LogEntry> entries,
                        co_await database.get_client().read_log(first_index, kReplayStepBytes));
    if (entries.empty() || entries.front().position.index != first_index) {
      co_return make_error(ErrorCode::kUnavailable, "the log's leader did not return index={}",
                           first_index);
    }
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

Task<Result<storage::Quarantine>> read_logged_findings(RpcEndpoint& endpoint, DatabaseRoute route,
                                                       HashRange range, uint64_t first_index,
                                                       uint64_t last_index) {
  storage::Quarantine findings;
  std::string cause = "it is not committed";
  for (const LogMember& member : route.log.members) {
    while (first_index <= last_index) {
      // The response to a ReadLogRequest has no findings.
      const ReadStoredLogRequest request{{route.database_id, first_index, kReplayStepBytes}};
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
