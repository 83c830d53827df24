#include "client/cluster_scrub.h"

#include <map>
#include <set>

#include "net/cluster_binding.h"
#include "protocol/admin_messages.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr int kPollAttemptCount = 3;
constexpr int kMaxRepetitionCount = 8;
constexpr size_t kMaxConcurrentRouteCount = 64;

struct ScrubOwner {
  WorkerLocation worker;
  HashRange range;  // Of the shard.
};

// The worker that scrubs the stored objects of each shard. ShardId::kNone stands for the log.
// The worker is empty while there is no primary or leader.
using ScrubOwners = std::map<std::pair<DatabaseId, ShardId>, ScrubOwner>;

bool is_shard_object(const Finding& finding) {
  return finding.target == FindingTarget::kStoredLayer ||
         finding.target == FindingTarget::kManifest;
}

Task<Status> add_owners(Client& client, GetRouteRequest request, ScrubOwners& owners) {
  const Result<DatabaseRoute> route = co_await client.call_controller(std::move(request));
  if (!route && route.error().code == ErrorCode::kNotFound) co_return {};
  if (!route) co_return Failure(route.error());
  const LogMember* leader = route->find_log_leader();
  owners[{route->database_id, ShardId::kNone}].worker =
      leader != nullptr ? leader->location : WorkerLocation{};
  for (const ShardPlacement& shard : route->shards) {
    ScrubOwner& owner = owners[{route->database_id, shard.shard_id}];
    if (!shard.replicas.empty()) owner.worker = shard.replicas[0];
    if (const ShardInfo* info = route->map.find_shard(shard.shard_id)) owner.range = info->range;
  }
  co_return {};
}

Task<Result<ScrubOwners>> fetch_owners(Runtime& runtime, Client& client, DatabaseId database_id) {
  ScrubOwners owners;
  for (ListDatabasesRequest request;;) {
    CO_ASSIGN_OR_RETURN(auto databases, co_await client.call_controller(request));
    if (databases.empty()) co_return owners;
    request.after_name = databases.back().name;
    std::erase_if(databases, [&](const DatabaseSummary& database) {
      return database_id != DatabaseId::kNone && database.database_id != database_id;
    });
    const auto add_database = [&](size_t index) {
      return add_owners(client, {databases[index].name, databases[index].database_id}, owners);
    };
    CO_RETURN_IF_ERROR(co_await run_concurrently(runtime, databases.size(),
                                                 kMaxConcurrentRouteCount, add_database));
  }
}

Task<WorkerScrubResult> scrub_worker(Runtime& runtime, RpcEndpoint& endpoint, WorkerLocation worker,
                                     ScrubRequest request, bool waits_for_pass) {
  const Result<ScrubReport> start = co_await endpoint.call(worker.address, request, kCallTimeout);
  request.starts_pass = false;
  Result<ScrubReport> report = start;
  Backoff backoff(runtime, 10ms, 1s);
  while (waits_for_pass && report && report->finished_pass_count < start->requested_pass_number) {
    for (int attempt = 0; attempt == 0 || (!report && attempt < kPollAttemptCount); ++attempt) {
      co_await backoff.sleep();
      report = co_await endpoint.call(worker.address, request, kCallTimeout);
    }
    if (report && report->incarnation != start->incarnation) {
      report = make_error(ErrorCode::kUnavailable, "the server has restarted during the pass");
    }
  }
  if (report && waits_for_pass) report->requested_pass_number = start->requested_pass_number;
  co_return WorkerScrubResult{std::move(worker), std::move(report)};
}

// Merges `repetition`, a further pass over database_id, into the result of its worker.
void merge_result(std::vector<WorkerScrubResult>& results, DatabaseId database_id,
                  WorkerScrubResult repetition) {
  const auto result = std::ranges::find(results, repetition.worker, &WorkerScrubResult::worker);
  if (result == results.end()) return results.push_back(std::move(repetition));
  if (!result->report) return;
  if (Result<ScrubReport>& report = repetition.report) {
    report->verified_bytes += result->report->verified_bytes;
    if (report->incarnation == result->report->incarnation) {
      report->requested_pass_number = result->report->requested_pass_number;
    }
    if (!result->report->error.empty()) report->error = result->report->error;
    std::ranges::copy_if(result->report->findings, std::back_inserter(report->findings),
                         [&](const Finding& finding) {
                           return database_id != DatabaseId::kNone &&
                                  finding.database_id != database_id &&
                                  finding.database_id != DatabaseId::kNone;
                         });
  }
  *result = std::move(repetition);
}

struct RepeatedPasses {
  WorkerLocation worker;
  std::set<DatabaseId> database_ids;
};

RepeatedPasses& find_or_add_passes(std::vector<RepeatedPasses>& plan,
                                   const WorkerLocation& worker) {
  const auto passes = std::ranges::find(plan, worker, &RepeatedPasses::worker);
  return passes != plan.end() ? *passes : plan.emplace_back(RepeatedPasses{worker, {}});
}

void add_pass(std::vector<RepeatedPasses>& plan, const WorkerLocation& worker,
              DatabaseId database_id, bool is_log_worker) {
  std::set<DatabaseId>& database_ids = find_or_add_passes(plan, worker).database_ids;
  database_ids.insert(database_id);
  // Each pass of a log worker verifies its whole journal, so several logs share one pass.
  if (is_log_worker && database_ids.size() > 1) database_ids = {DatabaseId::kNone};
}

// A shard or log that has moved since `owners` was fetched can have been skipped by both workers.
// Returns the passes that the new workers must repeat.
std::vector<RepeatedPasses> plan_repeated_passes(const ScrubOwners& owners,
                                                 const ScrubOwners& new_owners) {
  std::vector<RepeatedPasses> plan;
  for (const auto& [id, new_owner] : new_owners) {
    const WorkerLocation& worker = new_owner.worker;
    const auto owner = owners.find(id);
    if (worker == WorkerLocation{} || (owner != owners.end() && owner->second.worker == worker)) {
      continue;
    }
    add_pass(plan, worker, id.first, id.second == ShardId::kNone);
  }
  return plan;
}

// Adds to plan the databases of the shards and logs that result's worker has skipped although it
// owns them: they have left and returned, were not attached, or had no leader yet.
Task<Status> plan_skipped_shards(RpcEndpoint& endpoint, const ScrubOwners& owners,
                                 WorkerScrubResult& result, std::vector<RepeatedPasses>& plan) {
  if (!result.report || !result.report->error.empty()) co_return {};
  std::vector<ListSkippedDatabasesRequest> requests;
  for (const auto& [id, owner] : owners) {
    if (owner.worker != result.worker) continue;
    if (requests.empty() ||
        requests.back().shards.size() == ListSkippedDatabasesRequest::kMaxShardCount) {
      requests.push_back({result.report->requested_pass_number});
    }
    requests.back().shards.push_back({id.first, id.second});
  }
  for (const ListSkippedDatabasesRequest& request : requests) {
    const auto database_ids = co_await endpoint.call(result.worker.address, request, kCallTimeout);
    if (!database_ids) {
      result.report->error = to_string(database_ids.error());
      break;
    }
    for (const DatabaseId id : *database_ids) {
      add_pass(plan, result.worker, id, request.shards.front().shard_id == ShardId::kNone);
    }
  }
  co_return {};
}

Task<Status> repeat_passes(Runtime& runtime, RpcEndpoint& endpoint, ScrubRequest request,
                           RepeatedPasses passes, std::vector<WorkerScrubResult>& results) {
  for (const DatabaseId database_id : passes.database_ids) {
    request.database_id = database_id;
    merge_result(results, database_id,
                 co_await scrub_worker(runtime, endpoint, passes.worker, request, true));
  }
  co_return {};
}

// A database, the name of its damaged object, and the time of the detection.
using DamageSet = std::set<std::tuple<DatabaseId, std::string, uint64_t>>;

// Adds the damaged layers and manifests of results to known_damage. Returns the databases of the
// added ones.
std::set<DatabaseId> add_new_damage(const std::vector<WorkerScrubResult>& results,
                                    DamageSet& known_damage) {
  std::set<DatabaseId> database_ids;
  for (const WorkerScrubResult& result : results) {
    if (!result.report) continue;
    for (const Finding& finding : result.report->findings) {
      if (is_shard_object(finding) &&
          known_damage.emplace(finding.database_id, finding.name, finding.unix_time_ms).second) {
        database_ids.insert(finding.database_id);
      }
    }
  }
  return database_ids;
}

// Returns false unless the owner confirms a pass over the shard during this command.
Task<bool> is_shard_scrubbed(RpcEndpoint& endpoint, const std::vector<WorkerScrubResult>& results,
                             ScrubOwners::value_type shard) {
  const auto& [id, owner] = shard;
  const auto result = std::ranges::find(results, owner.worker, &WorkerScrubResult::worker);
  if (result == results.end() || !result->report) co_return false;
  const ListSkippedDatabasesRequest request{result->report->requested_pass_number,
                                            {{id.first, id.second}}};
  const auto database_ids = co_await endpoint.call(owner.worker.address, request, kCallTimeout);
  co_return database_ids && database_ids->empty();
}

// A shard that is newer than those of `owners` has only their data, and data from after the start
// of the command. Removes it from new_owners, unless it can have inherited damage, which each shard
// repairs itself, or a shard of its range has been retired before its scrub.
Task<> remove_covered_shards(RpcEndpoint& endpoint, const std::vector<WorkerScrubResult>& results,
                             std::set<DatabaseId> damaged_ids, const ScrubOwners& owners,
                             ScrubOwners& new_owners) {
  std::map<DatabaseId, std::vector<HashRange>> missed_ranges;
  for (const auto& entry : owners) {
    const DatabaseId database_id = entry.first.first;
    if (!new_owners.contains(entry.first) && new_owners.contains({database_id, ShardId::kNone}) &&
        !co_await is_shard_scrubbed(endpoint, results, entry)) {
      missed_ranges[database_id].push_back(entry.second.range);
    }
  }
  std::erase_if(new_owners, [&](const auto& entry) {
    const DatabaseId database_id = entry.first.first;
    const auto overlaps_shard = [&range = entry.second.range](const HashRange& missed_range) {
      return missed_range.first <= range.last && range.first <= missed_range.last;
    };
    return !owners.contains(entry.first) && !damaged_ids.contains(database_id) &&
           std::ranges::none_of(missed_ranges[database_id], overlaps_shard);
  });
}

// Repeats passes until no data of the databases in `owners` has moved during the last ones.
Task<Status> scrub_moved_data(Runtime& runtime, RpcEndpoint& endpoint, Client& client,
                              ScrubRequest request, ScrubOwners owners,
                              std::vector<WorkerScrubResult>& results) {
  Backoff backoff(runtime, 200ms, 4s);
  DamageSet known_damage;
  for (int repetition_count = 0;; ++repetition_count) {
    CO_ASSIGN_OR_RETURN(ScrubOwners new_owners,
                        co_await fetch_owners(runtime, client, request.database_id));
    std::erase_if(new_owners, [&](const auto& entry) {
      return !owners.contains({entry.first.first, ShardId::kNone});
    });
    co_await remove_covered_shards(endpoint, results, add_new_damage(results, known_damage), owners,
                                   new_owners);
    std::vector<RepeatedPasses> plan = plan_repeated_passes(owners, new_owners);
    const auto ask_worker = [&](size_t index) {
      return plan_skipped_shards(endpoint, new_owners, results[index], plan);
    };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(runtime, results.size(), kMaxConcurrentRouteCount, ask_worker));
    if (plan.empty()) co_return {};
    if (repetition_count == kMaxRepetitionCount) {
      co_return make_error(ErrorCode::kUnavailable,
                           "data is still moving to server={}, or is not attached or led there, "
                           "after "
                           "repetition_count={}",
                           plan.front().worker.node_name, repetition_count);
    }
    // A worker can lack the route for longer than several passes over a small database take.
    if (repetition_count > 0) co_await backoff.sleep();
    const auto repeat_on_worker = [&](size_t index) {
      return repeat_passes(runtime, endpoint, request, plan[index], results);
    };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(runtime, plan.size(), plan.size(), repeat_on_worker));
    owners = std::move(new_owners);
  }
}

Task<ScrubReport> scrub_backups(Runtime& runtime, Client& client, DatabaseId database_id) {
  ScrubReport report{.finished_pass_count = 1};
  VerifyBackupsRequest request{database_id};
  do {
    const auto response = co_await client.call_controller(request);
    if (!response) {
      report.error = to_string(response.error());
      break;
    }
    report.findings.insert(report.findings.end(), response->findings.begin(),
                           response->findings.end());
    request.after_id = response->last_id;
  } while (request.after_id != DatabaseId::kNone);
  report.finish_unix_time_ms = runtime.get_unix_time_ms();
  co_return report;
}

// A former primary does not learn that its successor has replaced a damaged object. Only another
// pass tells it from a worker whose shard shares the object, and has not repaired it.
std::vector<RepeatedPasses> plan_confirmations(const std::vector<WorkerScrubResult>& results) {
  std::set<std::string> repaired_names;
  for (const WorkerScrubResult& result : results) {
    if (!result.report) continue;
    for (const Finding& finding : result.report->findings) {
      if (!finding.repair_source.empty() && is_shard_object(finding)) {
        repaired_names.insert(finding.name);
      }
    }
  }
  std::vector<RepeatedPasses> plan;
  for (const WorkerScrubResult& result : results) {
    if (!result.report) continue;
    for (const Finding& finding : result.report->findings) {
      if (finding.repair_source.empty() && repaired_names.contains(finding.name)) {
        find_or_add_passes(plan, result.worker).database_ids.insert(finding.database_id);
      }
    }
  }
  return plan;
}

// Adds to result the quarantine entries that are not among the worker's recent findings.
Task<Status> add_quarantines(RpcEndpoint& endpoint, DatabaseId database_id,
                             WorkerScrubResult& result) {
  ScrubReport& report = *result.report;
  std::set<std::pair<DatabaseId, std::string>> unrepaired_names;
  for (const Finding& finding : report.findings) {
    if (finding.repair_source.empty()) unrepaired_names.emplace(finding.database_id, finding.name);
  }
  for (ListQuarantineFindingsRequest request{database_id, {database_id}};;) {
    auto response = co_await endpoint.call(result.worker.address, request, kCallTimeout);
    if (report.error.empty())
      report.error = response ? response->error : to_string(response.error());
    if (!response) co_return {};
    for (Finding& finding : response->findings) {
      if (unrepaired_names.emplace(finding.database_id, finding.name).second) {
        report.findings.push_back(std::move(finding));
      }
    }
    if (!response->last_shard) co_return {};
    request.after_shard = *response->last_shard;
  }
}

// Repeats the passes that have missed data, and scrubs the backups of the metadata.
Task<Status> complete_passes(Runtime& runtime, RpcEndpoint& endpoint, Client& client,
                             ScrubRequest request, ScrubOwners owners,
                             std::vector<WorkerScrubResult>& results) {
  const Status coverage =
      co_await scrub_moved_data(runtime, endpoint, client, request, std::move(owners), results);
  for (RepeatedPasses& passes : plan_confirmations(results)) {
    CO_RETURN_IF_ERROR(
        co_await repeat_passes(runtime, endpoint, request, std::move(passes), results));
  }
  ScrubReport backups = co_await scrub_backups(runtime, client, request.database_id);
  if (!coverage) backups.error = to_string(coverage.error());
  if (!backups.findings.empty() || !backups.error.empty()) {
    results.push_back({{.node_name = "controller"}, std::move(backups)});
  }
  co_return {};
}

}  // namespace

Task<Result<std::vector<WorkerScrubResult>>> scrub_cluster(Runtime& runtime, RpcEndpoint& endpoint,
                                                           Client& client, ScrubRequest request,
                                                           bool waits_for_pass) {
  const bool is_full_pass = request.starts_pass && waits_for_pass;
  ScrubOwners owners;
  if (is_full_pass) {
    CO_ASSIGN_OR_RETURN(owners, co_await fetch_owners(runtime, client, request.database_id));
  }
  CO_ASSIGN_OR_RETURN(const std::vector<ServerSummary> servers,
                      co_await client.call_controller(ListServersRequest{}));
  if (!is_full_pass && std::ranges::any_of(servers, &ServerSummary::is_lost)) {
    CO_ASSIGN_OR_RETURN(owners, co_await fetch_owners(runtime, client, request.database_id));
  }
  std::set<std::string> owner_names;
  for (const auto& [id, owner] : owners) owner_names.insert(owner.worker.node_name);
  std::vector<Task<WorkerScrubResult>> tasks;
  for (const ServerSummary& server : servers) {
    // A lost server keeps its shards and logs while no other can take them.
    if (server.role == "controller" || (server.is_lost && !owner_names.contains(server.name)))
      continue;
    for (uint32_t index = 0; index < server.worker_addresses.size(); ++index) {
      tasks.push_back(scrub_worker(runtime, endpoint,
                                   {server.name, index, server.worker_addresses[index]}, request,
                                   waits_for_pass));
    }
  }
  std::vector<WorkerScrubResult> results = co_await wait_for_all(runtime, std::move(tasks));
  if (is_full_pass) {
    CO_RETURN_IF_ERROR(
        co_await complete_passes(runtime, endpoint, client, request, std::move(owners), results));
  }
  std::vector<WorkerScrubResult*> shard_results;
  for (WorkerScrubResult& result : results) {
    const auto server = std::ranges::find(servers, result.worker.node_name, &ServerSummary::name);
    if (result.report && server != servers.end() && server->role == "shard-server") {
      shard_results.push_back(&result);
    }
  }
  const auto ask_worker = [&](size_t index) {
    return add_quarantines(endpoint, request.database_id, *shard_results[index]);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(runtime, shard_results.size(),
                                               kMaxConcurrentRouteCount, ask_worker));
  co_return results;
}

}  // namespace pagestore
