#include "client/cluster_scrub.h"

#include "protocol/admin_messages.h"

namespace pagestore {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr int kPollAttemptCount = 3;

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
  co_return WorkerScrubResult{std::move(worker), std::move(report)};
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

}  // namespace

Task<Result<std::vector<WorkerScrubResult>>> scrub_cluster(Runtime& runtime, RpcEndpoint& endpoint,
                                                           Client& client, ScrubRequest request,
                                                           bool waits_for_pass) {
  CO_ASSIGN_OR_RETURN(const std::vector<ServerSummary> servers,
                      co_await client.call_controller(ListServersRequest{}));
  std::vector<Task<WorkerScrubResult>> tasks;
  for (const ServerSummary& server : servers) {
    if (server.role == "controller" || server.is_lost) continue;
    for (uint32_t index = 0; index < server.worker_addresses.size(); ++index) {
      tasks.push_back(scrub_worker(runtime, endpoint,
                                   {server.name, index, server.worker_addresses[index]}, request,
                                   waits_for_pass));
    }
  }
  std::vector<WorkerScrubResult> results = co_await wait_for_all(runtime, std::move(tasks));
  if (!request.starts_pass || !waits_for_pass) co_return results;
  ScrubReport backups = co_await scrub_backups(runtime, client, request.database_id);
  if (!backups.findings.empty() || !backups.error.empty()) {
    results.push_back({{.node_name = "controller"}, std::move(backups)});
  }
  co_return results;
}

}  // namespace pagestore
