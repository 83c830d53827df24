#include "shard/route_auditor.h"

#include "metadata/records.h"
#include "metadata/worker_catalog.h"

namespace pagestore {
namespace {

constexpr Duration kTermPollInterval = 5s;
// Bounds the load on etcd, since all workers audit their routes at the same time.
constexpr Duration kRouteReadInterval = 100ms;

Task<Status> refresh_route(MetadataStore& store, ShardReplicaTable& replicas, DatabaseId id) {
  const HostedDatabase* database = replicas.find_database(id);
  if (database == nullptr) co_return {};
  Result<DatabaseRoute> route = co_await confirm_route(store, database->get_route());
  if (route) {
    replicas.apply_route(std::move(*route));
  } else if (route.error().code == ErrorCode::kNotFound) {
    replicas.remove_database(id);
  } else {
    co_return Failure(std::move(route.error()));
  }
  co_return {};
}

}  // namespace

Task<> audit_routes(const WorkerContext& context, ShardReplicaTable& replicas) {
  MetadataStore& store = context.metadata_store;
  uint64_t audited_term = 0;
  while (true) {
    co_await sleep_for(context.runtime, kTermPollInterval);
    const auto term = co_await load_record<TermRecord>(store, kTermKey);
    if (!term || term->record.term == audited_term) continue;
    audited_term = term->record.term;
    for (const DatabaseId id : replicas.list_database_ids()) {
      while (!co_await refresh_route(store, replicas, id)) {
        co_await sleep_for(context.runtime, kTermPollInterval);
      }
      co_await sleep_for(context.runtime, kRouteReadInterval);
    }
  }
}

}  // namespace pagestore
