#include "controller/placement/shard_failback.h"

#include <map>
#include <set>

#include "base/log.h"
#include "base/version.h"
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

std::vector<Primary> sample_primaries(const TermContext& context, std::vector<Primary> primaries) {
  while (primaries.size() > kMaxShardsPerRound) {
    std::swap(primaries[context.runtime.get_random() % primaries.size()], primaries.back());
    primaries.pop_back();
  }
  return primaries;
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
  return sample_primaries(context, std::move(candidates));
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
      context.monitor.is_partitioned(target, database.log)) {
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

Future<Status> start_move(const TermContext& context, const Primary& primary,
                          const WorkerId& target) {
  return context.writer.update_database(primary.manifest.database_id,
                                        [&context, primary, target](auto& edit) -> Status {
                                          move_primary(context, edit.record, primary, target);
                                          return {};
                                        });
}

// Omits the workers whose call fails.
template <typename Request>
Task<std::map<WorkerId, typename Request::Response>> call_workers(const TermContext& context,
                                                                  std::vector<WorkerId> workers,
                                                                  Request request) {
  std::vector<Future<Result<typename Request::Response>>> calls;
  calls.reserve(workers.size());
  for (const WorkerId& worker : workers) {
    calls.push_back(context.call_worker(worker, request, kCallTimeout));
  }
  std::map<WorkerId, typename Request::Response> responses;
  for (size_t index = 0; index < workers.size(); ++index) {
    auto response = co_await calls[index];
    if (response) responses.emplace(workers[index], std::move(*response));
  }
  co_return responses;
}

Task<> fail_back_shards(const TermContext& context, std::vector<Primary> primaries) {
  FindManifestCopiesRequest request;
  for (const Primary& primary : primaries) request.manifests.push_back(primary.manifest);
  const auto responses = co_await call_workers(context, list_running_workers(context), request);
  std::vector<std::vector<WorkerId>> holders(primaries.size());
  for (const auto& [worker, indexes] : responses) {
    for (const uint32_t index : indexes) {
      if (index < holders.size()) holders[index].push_back(worker);
    }
  }
  std::vector<Future<Status>> edits;
  for (size_t index = 0; index < primaries.size(); ++index) {
    const Primary& primary = primaries[index];
    // A primary that has a copy stays, so no shard alternates between two holders.
    if (holders[index].empty() || std::ranges::count(holders[index], primary.worker) > 0) continue;
    edits.push_back(start_move(context, primary, holders[index].front()));
  }
  // The next round repeats an edit that has failed.
  for (Future<Status>& edit : edits) std::ignore = co_await edit;
}

Task<std::vector<Primary>> find_stalled_primaries(const TermContext& context) {
  std::vector<WorkerId> workers = list_running_workers(context);
  std::erase_if(workers, [&](const WorkerId& worker) {
    return !context.monitor.is_degraded(worker.node_name);
  });
  const auto responses =
      co_await call_workers(context, std::move(workers), ListStalledPrimariesRequest{});
  std::vector<Primary> primaries;
  for (const auto& [worker, manifests] : responses) {
    for (const ShardManifest& manifest : manifests) {
      const DatabaseRecord* database = context.catalog.find_database(manifest.database_id);
      if (is_stable_primary(database, manifest.shard_id, worker)) {
        primaries.push_back({worker, manifest});
      }
    }
  }
  co_return sample_primaries(context, std::move(primaries));
}

// Returns true if a worker with target_states has every block of one with source_states, and more.
bool is_strict_superset(std::span<const FileCacheState> target_states,
                        std::span<const FileCacheState> source_states) {
  const auto covers_file = [](FileCacheState target, FileCacheState source) {
    return source == FileCacheState::kAbsent || target == FileCacheState::kComplete;
  };
  return std::ranges::equal(target_states, source_states, covers_file) &&
         !std::ranges::equal(target_states, source_states);
}

// No move makes a cached block unreadable, and each adds one, so no shard alternates.
Task<> move_to_larger_caches(const TermContext& context, std::vector<Primary> primaries) {
  GetFileCacheStatesRequest request;
  for (const Primary& primary : primaries) request.manifests.push_back(primary.manifest);
  auto responses = co_await call_workers(context, list_running_workers(context), request);
  std::erase_if(responses,
                [&](const auto& response) { return response.second.size() != primaries.size(); });
  std::vector<Future<Status>> edits;
  for (size_t index = 0; index < primaries.size(); ++index) {
    const auto own = responses.find(primaries[index].worker);
    if (own == responses.end()) continue;
    // Without any file, it is a candidate of fail_back_shards.
    const auto is_absent = [](FileCacheState state) { return state == FileCacheState::kAbsent; };
    if (std::ranges::all_of(own->second[index], is_absent)) continue;
    const auto target = std::ranges::find_if(responses, [&](const auto& response) {
      return is_strict_superset(response.second[index], own->second[index]);
    });
    if (target != responses.end())
      edits.push_back(start_move(context, primaries[index], target->first));
  }
  for (Future<Status>& edit : edits) std::ignore = co_await edit;
}

}  // namespace

Task<> run_shard_failbacks(const TermContext& context) {
  while (true) {
    co_await sleep_for(context.runtime, kRoundInterval);
    std::vector<Primary> primaries = co_await find_primaries_without_manifest(context);
    if (!primaries.empty()) co_await fail_back_shards(context, std::move(primaries));
    primaries = co_await find_stalled_primaries(context);
    if (!primaries.empty()) co_await move_to_larger_caches(context, std::move(primaries));
  }
}

}  // namespace pagestore
