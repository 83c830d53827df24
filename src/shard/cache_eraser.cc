#include "shard/cache_eraser.h"

#include "metadata/records.h"

namespace pagestore {
namespace {

constexpr Duration kErasureInterval = 1min;

// Returns false if etcd does not answer.
Task<bool> is_database_deleted(MetadataStore& store, const ShardReplicaTable& replicas,
                               DatabaseId database_id) {
  const auto key = replicas.find_next_key({database_id, ShardId::kNone});
  if (key && key->first == database_id) co_return false;
  const auto stored = co_await load_record<DatabaseRecord>(store, make_database_key(database_id));
  const bool is_deleted = stored && (stored->revision == 0 || stored->record.is_deleted);
  co_return is_deleted;
}

}  // namespace

Task<> run_cache_erasure(const WorkerContext& context, StorageEngine& engine,
                         const ShardReplicaTable& replicas) {
  while (true) {
    co_await sleep_for(context.runtime, kErasureInterval);
    co_await engine.erase_deleted_databases([&](DatabaseId database_id) {
      return is_database_deleted(context.metadata_store, replicas, database_id);
    });
  }
}

}  // namespace pagestore
