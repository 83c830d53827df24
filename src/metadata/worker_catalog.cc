#include "metadata/worker_catalog.h"

#include <algorithm>
#include <map>

#include "base/test_hook.h"
#include "metadata/history_guard.h"
#include "metadata/records.h"
#include "protocol/admin_messages.h"

namespace pagestore {
namespace {

constexpr Duration kControllerTimeout = 500ms;
// Bounds the repetitions of a step whose records change while it runs.
constexpr int kMaxAttemptCount = 8;

class ServerTable {
 public:
  explicit ServerTable(std::vector<Stored<ServerRecord>> servers) {
    for (auto& server : servers) servers_.emplace(server.record.node.name, server);
  }

  const Stored<ServerRecord>* operator()(const std::string& node_name) const {
    const auto entry = servers_.find(node_name);
    return entry != servers_.end() ? &entry->second : nullptr;
  }

 private:
  std::map<std::string, Stored<ServerRecord>> servers_;
};

Task<Result<Address>> load_node_address(MetadataStore& store, std::string controller_name) {
  CO_ASSIGN_OR_RETURN(const auto controller,
                      co_await load_record<NodeRecord>(store, make_node_key(controller_name)));
  if (controller.record.worker_addresses.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "no controller has been active");
  }
  co_return controller.record.worker_addresses.front();
}

Task<Result<std::vector<DatabaseRoute>>> request_worker_routes(const WorkerContext& context,
                                                               std::string controller_name,
                                                               Duration timeout) {
  CO_ASSIGN_OR_RETURN(const Address address,
                      co_await load_node_address(context.metadata_store, controller_name));
  std::vector<DatabaseRoute> routes;
  while (true) {
    const GetWorkerRoutesRequest request{
        context.node.name, context.worker_index,
        routes.empty() ? DatabaseId::kNone : routes.back().database_id};
    CO_ASSIGN_OR_RETURN(std::vector<DatabaseRoute> page,
                        co_await context.endpoint.call(address, request, timeout));
    std::ranges::move(page, std::back_inserter(routes));
    if (page.size() < GetWorkerRoutesRequest::kPageRouteCount) co_return routes;
  }
}

Task<Result<std::vector<DatabaseRoute>>> scan_worker_routes(const WorkerContext& context) {
  CO_ASSIGN_OR_RETURN(const Snapshot snapshot,
                      co_await context.metadata_store.list(kRoutingPrefix));
  CO_ASSIGN_OR_RETURN(auto servers, decode_records<ServerRecord>(snapshot, kServerPrefix));
  const ServerTable server_table(std::move(servers));
  const WorkerId worker{context.node.name, context.worker_index};
  std::vector<DatabaseRoute> routes;
  for (const KeyValue& entry : snapshot.entries) {
    if (!entry.key.starts_with(kDatabasePrefix)) continue;
    CO_ASSIGN_OR_RETURN(const auto database, decode_record<DatabaseRecord>(entry));
    if (database.record.is_deleted) continue;
    if (!is_listed_for_worker(database.record, worker, context.node.worker_count)) continue;
    routes.push_back(make_route(database, server_table));
  }
  co_return routes;
}

// Returns the conditions under which the worker remains the shard's primary.
Task<Result<std::vector<Transaction::Condition>>> load_primary_conditions(
    const WorkerContext& context, DatabaseId database_id, ShardId shard_id) {
  MetadataStore& store = context.metadata_store;
  const std::string node_key = make_node_key(context.node.name);
  const std::string database_key = make_database_key(database_id);
  CO_ASSIGN_OR_RETURN(const auto node, co_await load_record<NodeRecord>(store, node_key));
  if (node.record.incarnation != context.node.incarnation) {
    co_return make_error(ErrorCode::kFenced, "node={} incarnation={} current_incarnation={}",
                         context.node.name, context.node.incarnation, node.record.incarnation);
  }
  CO_ASSIGN_OR_RETURN(const auto database,
                      co_await load_record<DatabaseRecord>(store, database_key));
  const ShardRecord* shard = database.record.find_shard(shard_id);
  if (database.record.is_deleted || shard == nullptr || shard->replicas.empty() ||
      shard->replicas.front() != WorkerId{context.node.name, context.worker_index}) {
    co_return make_error(ErrorCode::kFenced,
                         "node={} worker_index={} is not the primary of database_id={} shard_id={}",
                         context.node.name, context.worker_index, database_id, shard_id);
  }
  co_return std::vector<Transaction::Condition>{{node_key, node.revision},
                                                {database_key, database.revision}};
}

}  // namespace

bool is_listed_for_worker(const DatabaseRecord& database, const WorkerId& worker,
                          size_t worker_count) {
  const auto is_at_removed_worker = [&](const LogMemberRecord& member) {
    return member.worker.worker_index >= worker_count &&
           member.worker.node_name == worker.node_name;
  };
  return std::ranges::binary_search(database.list_workers(), worker) ||
         (worker.worker_index == 0 &&
          std::ranges::any_of(database.log.members, is_at_removed_worker));
}

Task<Result<std::vector<DatabaseRoute>>> load_worker_routes(const WorkerContext& context) {
  if (context.worker_index == 0 && context.node.incarnation > 1) {
    // The controller may not have adopted a lower worker_count yet.
    CO_ASSIGN_OR_RETURN(const auto server,
                        co_await load_record<ServerRecord>(context.metadata_store,
                                                           make_server_key(context.node.name)));
    if (server.record.node.worker_addresses.size() > context.node.worker_count) {
      co_return co_await scan_worker_routes(context);
    }
  }
  // The controller has an index by worker, whereas etcd has to return every database. So a
  // controller that is only slow, and still renews its term, gets more attempts.
  uint64_t term_revision = 0;
  for (int attempt = 1; attempt <= kMaxAttemptCount; ++attempt) {
    CO_ASSIGN_OR_RETURN(const auto term,
                        co_await load_record<TermRecord>(context.metadata_store, kTermKey));
    if (std::exchange(term_revision, term.revision) == term.revision) break;
    auto routes = co_await request_worker_routes(context, term.record.node_name,
                                                 kControllerTimeout * attempt);
    if (routes) co_return routes;
    if (routes.error().code != ErrorCode::kTimeout) break;
  }
  co_return co_await scan_worker_routes(context);
}

Task<Result<Address>> load_controller_address(MetadataStore& store) {
  CO_ASSIGN_OR_RETURN(const auto term, co_await load_record<TermRecord>(store, kTermKey));
  co_return co_await load_node_address(store, term.record.node_name);
}

Task<Result<DatabaseRoute>> load_route(MetadataStore& store, DatabaseId database_id) {
  const std::string key = make_database_key(database_id);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    CO_ASSIGN_OR_RETURN(const Snapshot snapshot, co_await store.list(kServerPrefix));
    CO_ASSIGN_OR_RETURN(const auto database, co_await load_record<DatabaseRecord>(store, key));
    if (database.revision == 0 || database.record.is_deleted) {
      co_return make_error(ErrorCode::kNotFound, "database_id={} does not exist", database_id);
    }
    // Otherwise the record was already current at the revision of the listing.
    if (database.revision > snapshot.revision) continue;
    CO_ASSIGN_OR_RETURN(auto servers, decode_records<ServerRecord>(snapshot, kServerPrefix));
    co_return make_route(database, ServerTable(std::move(servers)));
  }
  co_return make_error(ErrorCode::kUnavailable, "the route of database_id={} keeps changing",
                       database_id);
}

Task<Result<DatabaseRoute>> confirm_route(MetadataStore& store, DatabaseRoute route) {
  CO_ASSIGN_OR_RETURN(const auto entry, co_await store.get(make_database_key(route.database_id)));
  // A later change of the record, also its deletion, has a revision above that of the route.
  if (entry && entry->revision <= route.revision) co_return route;
  co_return co_await load_route(store, route.database_id);
}

Task<Result<std::vector<ShardPointer>>> load_manifest_pointers(MetadataStore& store,
                                                               DatabaseId database_id) {
  CO_ASSIGN_OR_RETURN(
      auto records, co_await load_records<PointerRecord>(store, make_pointer_prefix(database_id)));
  std::vector<ShardPointer> pointers;
  for (auto& [record, revision] : records) {
    record.pointer.revision = revision;
    pointers.push_back({record.shard_id, std::move(record.pointer)});
  }
  co_return pointers;
}

Task<Result<std::vector<ShardPointer>>> load_manifest_pointers(MetadataStore& store,
                                                               DatabaseId database_id,
                                                               std::vector<ShardId> shard_ids) {
  if (shard_ids.size() != 1) co_return co_await load_manifest_pointers(store, database_id);
  CO_ASSIGN_OR_RETURN(auto stored, co_await load_record<PointerRecord>(
                                       store, make_pointer_key(database_id, shard_ids.front())));
  std::vector<ShardPointer> pointers;
  stored.record.pointer.revision = stored.revision;
  if (stored.revision != 0) pointers.push_back({shard_ids.front(), stored.record.pointer});
  co_return pointers;
}

Task<Result<ManifestPointer>> publish_manifest_pointer(const WorkerContext& context,
                                                       DatabaseId database_id, ShardId shard_id,
                                                       ManifestPointer pointer,
                                                       uint64_t primary_revision) {
  const std::string key = make_pointer_key(database_id, shard_id);
  const uint64_t expected_revision = std::exchange(pointer.revision, 0);
  const std::string value = encode_record(PointerRecord{shard_id, pointer});
  const bool skips_fencing = is_test_hook_active("defect.metadata.publish_without_fencing");
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    Transaction transaction{.writes = {{key, value}}};
    if (attempt == 0 && primary_revision != 0 && context.node.record_revision != 0) {
      transaction.conditions = {{make_node_key(context.node.name), context.node.record_revision},
                                {make_database_key(database_id), primary_revision}};
    } else if (!skips_fencing) {
      CO_ASSIGN_OR_RETURN(transaction.conditions,
                          co_await load_primary_conditions(context, database_id, shard_id));
    }
    transaction.conditions.push_back({key, expected_revision});
    const Result<uint64_t> revision = co_await context.metadata_store.commit(transaction);
    if (revision) {
      // Only a claim of a writer term publishes a pointer before its first object. The term of a
      // failed claim is never used.
      if (pointer.first_pending_sequence == 0 && context.history_guard != nullptr) {
        CO_RETURN_IF_ERROR(co_await context.history_guard->require_backup_check());
      }
      pointer.revision = *revision;
      co_return pointer;
    }
    if (revision.error().code != ErrorCode::kConflict) co_return Failure(revision.error());
    CO_ASSIGN_OR_RETURN(const auto stored, co_await context.metadata_store.get(key));
    if (const uint64_t actual = stored ? stored->revision : 0; actual != expected_revision) {
      co_return make_error(ErrorCode::kConflict,
                           "pointer of database_id={} shard_id={}: revision={} expected={}",
                           database_id, shard_id, actual, expected_revision);
    }
  }
  co_return make_error(ErrorCode::kUnavailable, "the route of database_id={} keeps changing",
                       database_id);
}

}  // namespace pagestore
