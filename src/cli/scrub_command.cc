// scrub.
#include <nlohmann/json.hpp>

#include "admin/scrub_description.h"
#include "cli/client_command.h"
#include "cli/text_table.h"

namespace pagestore {
namespace {

class ScrubCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_option("NAME", "", name_, "The database (default all)");
    arguments.add_flag("--report-only", is_report_only_, "Print the findings without a new pass");
    arguments.add_option("--rate-mib", "N", rate_mib_,
                         "MiB per second that each worker verifies (default the server's)");
  }

  Status check_usage(const GlobalOptions& options) override {
    if (rate_mib_ && (*rate_mib_ == 0 || *rate_mib_ > kMaxScrubRateMib)) {
      return make_error(ErrorCode::kInvalidArgument, "--rate-mib {} is not between 1 and {}",
                        *rate_mib_, kMaxScrubRateMib);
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
    const Json document = describe_scrub(results);
    const Json& workers = document["workers"];
    const Json& findings = document["findings"];
    const auto unrepaired_count = document["unrepaired_count"].get<size_t>();
    const auto failed_worker_count =
        std::count_if(workers.begin(), workers.end(),
                      [](const Json& worker) { return !worker["error"].is_null(); });
    std::string text =
        format_table(workers, {"server", "worker", "pass_count", "verified_bytes", "error"});
    if (!findings.empty()) {
      text += "\n" + format_table(findings, {"server", "target", "name", "repaired_from", "cause"});
    }
    text += fmt::format("\n{} findings, {} repaired", findings.size(),
                        findings.size() - unrepaired_count);
    options.print_result(document, text);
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
