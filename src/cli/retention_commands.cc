// database retention, set-retention and release-lease.
#include <nlohmann/json.hpp>

#include "admin/retention_description.h"
#include "cli/database_command.h"
#include "postgres/timestamp.h"
#include "protocol/copy_lease.h"

namespace pagestore {
namespace {

std::string format_retention(const RetentionStatus& status) {
  std::string text = fmt::format("retention {} s, retention LSN {}\n", status.retention_seconds,
                                 status.retention_lsn);
  for (const RetentionStatus::Lease& lease : status.leases) {
    const auto unix_time = static_cast<int64_t>(lease.expiry_unix_time_ms / 1000);
    const bool is_unlimited = std::cmp_greater_equal(unix_time, kUnlimitedLeaseSeconds);
    text += fmt::format(
        "lease of LSN {} until {}{}\n", lease.lsn,
        is_unlimited ? "its release" : fmt::format("{}", postgres::make_timestamp(unix_time)),
        lease.holder.empty() ? "" : ", holder " + lease.holder);
  }
  return text;
}

template <typename Request>
class RetentionCommand final : public DatabaseCommand {
 private:
  void declare_options(ArgumentList& arguments) override {
    if constexpr (std::same_as<Request, SetRetentionRequest>) {
      arguments.add_required_option("--retention", "SECONDS", request_.retention_seconds,
                                    "How long old page versions stay readable");
      arguments.accept_time_units();
    } else if constexpr (std::same_as<Request, ReleaseLeaseRequest>) {
      arguments.add_required_option("--lsn", "LSN", request_.lsn, "The LSN of the lease");
      arguments.add_option(
          "--holder", "HOLDER", request_.holder,
          "As printed by `database retention`; without it, the lease of `database lease`");
    }
  }

  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    request_.database_id = database.get_route().database_id;
    CO_ASSIGN_OR_RETURN(const auto status,
                        co_await send_retention_request(context.client, request_));
    context.options.print_result(describe_retention(status), format_retention(status));
    co_return {};
  }

  Request request_;
};

const CommandRegistration<RetentionCommand<GetRetentionRequest>> kGetRegistration(
    "database retention", "Print the retention window and the leases");
const CommandRegistration<RetentionCommand<SetRetentionRequest>> kSetRegistration(
    "database set-retention", "Change the retention window");
const CommandRegistration<RetentionCommand<ReleaseLeaseRequest>> kReleaseRegistration(
    "database release-lease", "End the lease of an LSN");

}  // namespace
}  // namespace pagestore
