#include "controller/manifest_repair.h"

#include "controller/retention/retention_rules.h"
#include "integrity/finding_log.h"
#include "runtime/concurrency.h"
#include "storage/format/manifest.h"

namespace pagestore {
namespace {

constexpr size_t kConcurrentShardCount = 16;
constexpr Duration kRepairTimeout = 3s;

Task<Status> repair_manifest(const TermContext& context, DatabaseId database_id,
                             ShardPointer entry) {
  const ManifestPointer& pointer = entry.pointer;
  const auto manifest =
      co_await storage::load_manifest(context.runtime, context.object_store, pointer);
  if (manifest || !is_damage(manifest.error())) co_return {};
  const DatabaseRecord* const database = context.catalog.find_database(database_id);
  const ShardRecord* const shard =
      database != nullptr ? database->find_shard(entry.shard_id) : nullptr;
  if (shard == nullptr || shard->replicas.empty()) co_return {};
  const ReadCachedObjectRequest request{
      database_id, entry.shard_id, {.name = pointer.object_name, .crc = pointer.crc}};
  std::ignore = co_await context.call_worker(shard->replicas.front(), request, 1s);
  const std::vector shard_ids{entry.shard_id};
  Retrier retrier(context.runtime, {10ms, 500ms, context.runtime.get_time() + kRepairTimeout});
  do {
    CO_ASSIGN_OR_RETURN(
        const std::vector<ShardPointer> pointers,
        co_await load_manifest_pointers(context.metadata_store, database_id, shard_ids));
    if (find_pointer(pointers, entry.shard_id).object_name != pointer.object_name) co_return {};
  } while (co_await retrier.wait_for_next_attempt());
  co_return make_error(ErrorCode::kUnavailable, "shard_id={} has not repaired its manifest: {}",
                       entry.shard_id, manifest.error());
}

}  // namespace

Task<Status> repair_manifests(const TermContext& context, DatabaseId database_id) {
  CO_ASSIGN_OR_RETURN(const std::vector<ShardPointer> pointers,
                      co_await load_manifest_pointers(context.metadata_store, database_id));
  co_return co_await run_concurrently(
      context.runtime, pointers.size(), kConcurrentShardCount,
      [&](size_t index) { return repair_manifest(context, database_id, pointers[index]); });
}

}  // namespace pagestore
