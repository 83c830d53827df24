#include "admin/scrub_description.h"

#include <nlohmann/json.hpp>

#include "integrity/finding_log.h"

namespace pagestore {
namespace {

Json to_json_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json describe_worker(const WorkerScrubResult& result) {
  const ScrubReport report = result.report.value_or(ScrubReport{});
  return {
      {"server", result.worker.node_name},
      {"worker", result.worker.worker_index},
      {"is_running", report.is_running},
      {"pass_count", report.finished_pass_count},
      {"finish_unix_time_ms", report.finish_unix_time_ms},
      {"verified_bytes", report.verified_bytes},
      {"error", to_json_or_null(result.report ? report.error : to_string(result.report.error()))}};
}

Json describe_finding(const WorkerLocation& worker, const Finding& finding) {
  return {{"server", worker.node_name},
          {"worker", worker.worker_index},
          {"unix_time_ms", finding.unix_time_ms},
          {"target", to_string(finding.target)},
          {"database_id", finding.database_id},
          {"name", finding.name},
          {"repaired_from", to_json_or_null(finding.repair_source)},
          {"cause", finding.cause}};
}

}  // namespace

Json describe_scrub(const std::vector<WorkerScrubResult>& results) {
  Json workers = Json::array();
  Json findings = Json::array();
  size_t unrepaired_count = 0;
  for (const WorkerScrubResult& result : results) {
    workers.push_back(describe_worker(result));
    if (!result.report) continue;
    for (const Finding& finding : result.report->findings) {
      findings.push_back(describe_finding(result.worker, finding));
      unrepaired_count += finding.repair_source.empty();
    }
  }
  return {{"workers", workers}, {"findings", findings}, {"unrepaired_count", unrepaired_count}};
}

}  // namespace pagestore
