// scrub.
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/text_table.h"
#include "client/cluster_scrub.h"
#include "integrity/finding_log.h"

namespace pagestore {
namespace {

constexpr uint64_t kMaxRateMib = 1'000'000;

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

class ScrubCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_option("NAME", "", name_, "The database (default all)");
    arguments.add_flag("--report-only", is_report_only_, "Print the findings without a new pass");
    arguments.add_option("--rate-mib", "N", rate_mib_,
                         "MiB per second that each worker verifies (default the server's)");
  }

  Status check_usage(const GlobalOptions& options) override {
    if (rate_mib_ && (*rate_mib_ == 0 || *rate_mib_ > kMaxRateMib)) {
      return make_error(ErrorCode::kInvalidArgument, "--rate-mib {} is not between 1 and {}",
                        *rate_mib_, kMaxRateMib);
    }
    return ClientCommand::check_usage(options);
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    ScrubRequest request{.starts_pass = !is_report_only_,
                         .bytes_per_second = rate_mib_.value_or(0) * kMiB};
    if (name_) {
      CO_ASSIGN_OR_RETURN(const DatabaseRoute route,
                          co_await context.client.call_controller(GetRouteRequest{*name_}));
      request.database_id = route.database_id;
    }
    CO_ASSIGN_OR_RETURN(
        const std::vector<WorkerScrubResult> results,
        co_await scrub_cluster(context.runtime, context.endpoint, context.client, request));
    co_return print_results(context.options, results);
  }

  static Status print_results(const GlobalOptions& options,
                              const std::vector<WorkerScrubResult>& results) {
    Json workers = Json::array();
    Json findings = Json::array();
    size_t unrepaired_count = 0;
    size_t failed_worker_count = 0;
    for (const WorkerScrubResult& result : results) {
      workers.push_back(describe_worker(result));
      failed_worker_count += !workers.back()["error"].is_null();
      if (!result.report) continue;
      for (const Finding& finding : result.report->findings) {
        findings.push_back(describe_finding(result.worker, finding));
        unrepaired_count += finding.repair_source.empty();
      }
    }
    std::string text =
        format_table(workers, {"server", "worker", "pass_count", "verified_bytes", "error"});
    if (!findings.empty()) {
      text += "\n" + format_table(findings, {"server", "target", "name", "repaired_from", "cause"});
    }
    text += fmt::format("\n{} findings, {} repaired", findings.size(),
                        findings.size() - unrepaired_count);
    options.print_result(
        {{"workers", workers}, {"findings", findings}, {"unrepaired_count", unrepaired_count}},
        text);
    if (unrepaired_count > 0) {
      return make_error(ErrorCode::kCorruption, "{} findings are not repaired", unrepaired_count);
    }
    if (failed_worker_count == 0) return {};
    return make_error(ErrorCode::kUnavailable, "{} workers have not verified all of their data",
                      failed_worker_count);
  }

  std::optional<std::string> name_;
  bool is_report_only_ = false;
  std::optional<uint64_t> rate_mib_;
};

const CommandRegistration<ScrubCommand> kScrubRegistration(
    "scrub", "Verify the stored data, repair what is corrupt, and print the findings");

}  // namespace
}  // namespace pagestore
