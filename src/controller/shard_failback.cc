#include "controller/shard_failback.h"

#include <set>

#include "base/log.h"
#include "protocol/manifest_copy_messages.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr Duration kRoundInterval = 500ms;  // Half of the lifetime of an activity report.
constexpr Duration kCallTimeout = 2s;
constexpr size_t kMaxShardsPerRound = 256;

struct Primary {
  WorkerId worker;
  ShardManifest manifest;
  bool has_reads = false;
};

std::vector<WorkerId> list_running_workers(const TermContext& context) {
  std::vector<WorkerId> workers;
  for (const CatalogServer* server : context.catalog.get_servers(NodeRole::kShardServer)) {
    const NodeRecord& node = server->record.node;
    if (!context.monitor.is_up(node.name)) continue;
    for (uint32_t index = 0; index < node.worker_addresses.size(); ++index) {
      workers.push_back({node.name, index});
    }
  }
  return workers;
}

bool is_stable_primary(const DatabaseRecord* database, ShardId shard_id, const WorkerId& worker) {
  const ShardRecord* shard = database != nullptr ? database->find_shard(shard_id) : nullptr;
  return shard != nullptr && shard->replicas.front() == worker && shard->leaving_node_name.empty();
}

// Returns a random sample of the active primaries of degraded servers that report no layers.
std::vector<Primary> sample_candidates(const TermContext& context) {
  std::vector<Primary> candidates;
  for (const WorkerId& worker : list_running_workers(context)) {
    if (!context.monitor.is_degraded(worker.node_name)) continue;
    for (const ShardActivity& activity : context.monitor.get_activity(worker)) {
      const DatabaseRecord* database = context.catalog.find_database(activity.database_id);
      if (activity.stored_bytes == 0 && is_stable_primary(database, activity.shard_id, worker)) {
        candidates.push_back({worker, {activity.database_id, activity.shard_id}});
      }
    }
  }
  while (candidates.size() > kMaxShardsPerRound) {
    std::swap(candidates[context.runtime.get_random() % candidates.size()], candidates.back());
    candidates.pop_back();
  }
  return candidates;
}

Task<std::vector<Primary>> select_primaries_without_manifest(const TermContext& context,
                                                             std::vector<Primary> candidates) {
  std::vector<std::pair<Primary, Future<Result<ShardStatus>>>> calls;
  calls.reserve(candidates.size());
  for (const Primary& primary : candidates) {
    const GetShardStatusRequest request{primary.manifest.database_id, primary.manifest.shard_id};
    calls.emplace_back(primary, context.call_worker(primary.worker, request, kCallTimeout));
  }
  std::vector<Primary> primaries;
  for (auto& [primary, call] : calls) {
    const Result<ShardStatus> status = co_await call;
    if (status && status->stored_bytes == 0 && !status->manifest.object_name.empty()) {
      primary.has_reads = status->read_count > 0;
      primary.manifest.pointer = status->manifest;
      primaries.push_back(std::move(primary));
    }
  }
  co_return primaries;
}

// Includes the unread shards of a database with reads, since a client can read them in sequence.
Task<std::vector<Primary>> find_primaries_without_manifest(const TermContext& context) {
  const std::vector<Primary> sample =
      co_await select_primaries_without_manifest(context, sample_candidates(context));
  std::set<DatabaseId> database_ids;
  std::vector<Primary> candidates;
  for (const Primary& primary : sample) {
    const DatabaseRecord* database = context.catalog.find_database(primary.manifest.database_id);
    if (!primary.has_reads || database == nullptr || candidates.size() >= kMaxShardsPerRound ||
        !database_ids.insert(database->id).second) {
      continue;
    }
    for (const ShardRecord& shard : database->shards) {
      const WorkerId& worker = shard.replicas.front();
      if (context.monitor.is_degraded(worker.node_name)) {
        candidates.push_back({worker, {database->id, shard.shard_id}});
      }
    }
  }
  co_return co_await select_primaries_without_manifest(context, std::move(candidates));
}

void move_primary(const TermContext& context, DatabaseRecord& database, const Primary& primary,
                  const WorkerId& target) {
  const ShardId shard_id = primary.manifest.shard_id;
  const ServerRecord& server = context.catalog.find_server(target.node_name)->record;
  if (!is_stable_primary(&database, shard_id, primary.worker) || server.is_lost ||
      server.is_draining || !context.monitor.is_up(target.node_name) ||
      context.monitor.is_cut_off(target, database.log)) {
    return;
  }
  log_info("shard_failing_back", {{"database_id", database.id},
                                  {"shard_id", shard_id},
                                  {"source", primary.worker.node_name},
                                  {"target", target.node_name}});
  std::vector<WorkerId>& replicas = database.find_shard(shard_id)->replicas;
  replicas.erase(replicas.begin());
  std::erase_if(replicas,
                [&](const WorkerId& replica) { return replica.node_name == target.node_name; });
  replicas.insert(replicas.begin(), target);
}

Task<> fail_back_shards(const TermContext& context, std::vector<Primary> primaries) {
  FindManifestCopiesRequest request;
  for (const Primary& primary : primaries) request.manifests.push_back(primary.manifest);
  std::vector<std::pair<WorkerId, Future<Result<FindManifestCopiesRequest::Response>>>> calls;
  for (const WorkerId& worker : list_running_workers(context)) {
    calls.emplace_back(worker, context.call_worker(worker, request, kCallTimeout));
  }
  std::vector<std::vector<WorkerId>> holders(primaries.size());
  for (auto& [worker, call] : calls) {
    const Result<FindManifestCopiesRequest::Response> indexes = co_await call;
    if (!indexes) continue;
    for (const uint32_t index : *indexes) {
      if (index < holders.size()) holders[index].push_back(worker);
    }
  }
  std::vector<Future<Status>> edits;
  for (size_t index = 0; index < primaries.size(); ++index) {
    const Primary& primary = primaries[index];
    // A primary that has a copy stays, so no shard alternates between two holders.
    if (holders[index].empty() || std::ranges::count(holders[index], primary.worker) > 0) continue;
    edits.push_back(context.writer.update_database(
        primary.manifest.database_id,
        [&context, primary, target = holders[index].front()](auto& edit) -> Status {
          move_primary(context, edit.record, primary, target);
          return {};
        }));
  }
  // The next round repeats an edit that has failed.
  for (Future<Status>& edit : edits) std::ignore = co_await edit;
}

}  // namespace

Task<> run_shard_failbacks(const TermContext& context) {
  while (true) {
    co_await sleep_for(context.runtime, kRoundInterval);
    std::vector<Primary> primaries = co_await find_primaries_without_manifest(context);
    if (!primaries.empty()) co_await fail_back_shards(context, std::move(primaries));
  }
}

}  // namespace pagestore
