// database usage, limits and set-limits.
#include <nlohmann/json.hpp>

#include "admin/usage_description.h"
#include "cli/database_command.h"
#include "cli/text_table.h"

namespace pagestore {
namespace {

class UsageCommand final : public DatabaseCommand {
 private:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    CO_ASSIGN_OR_RETURN(const Json document,
                        co_await describe_usage(context, database.get_route().database_id));
    context.options.print_result(
        document, format_table(Json::array({document}), {"lsn", "logical_bytes", "stored_bytes",
                                                         "log_bytes", "read_count"}));
    co_return {};
  }
};

Task<Status> print_limits(ClientContext& context, auto request) {
  CO_ASSIGN_OR_RETURN(const LimitStatus status, co_await context.client.call_controller(request));
  const Json document = describe_limits(status);
  context.options.print_result(
      document,
      format_table(Json::array({document}), {"max_log_bytes_per_second", "max_logical_bytes",
                                             "max_lease_seconds", "exceeds_size_limit"}));
  co_return {};
}

class LimitsCommand final : public DatabaseCommand {
 private:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    return print_limits(context, GetLimitsRequest{database.get_route().database_id});
  }
};

class SetLimitsCommand final : public DatabaseCommand {
 public:
  Status check_usage(const GlobalOptions& options) override {
    if (log_rate_mib_ || size_mib_ || lease_seconds_) return ClientCommand::check_usage(options);
    return make_error(ErrorCode::kInvalidArgument,
                      "--log-rate-mib, --size-mib or --lease-duration is required");
  }

 private:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_option("--log-rate-mib", "N", log_rate_mib_, "MiB of log a second; 0 for none");
    arguments.add_option("--size-mib", "N", size_mib_, "The logical size; 0 for none");
    arguments.add_option("--lease-duration", "SECONDS", lease_seconds_,
                         "The longest lease, at least 60; 0 for none");
    arguments.accept_time_units();
  }

  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    SetLimitsRequest request{.database_id = database.get_route().database_id,
                             .max_lease_seconds = lease_seconds_};
    if (log_rate_mib_) request.max_log_bytes_per_second = *log_rate_mib_ * kMiB;
    if (size_mib_) request.max_logical_bytes = *size_mib_ * kMiB;
    return print_limits(context, request);
  }

  std::optional<uint32_t> log_rate_mib_;
  std::optional<uint32_t> size_mib_;
  std::optional<uint64_t> lease_seconds_;
};

const CommandRegistration<UsageCommand> kUsageRegistration(
    "database usage", "Print the logical size, stored bytes, log bytes and reads");
const CommandRegistration<LimitsCommand> kLimitsRegistration("database limits", "Print the limits");
const CommandRegistration<SetLimitsCommand> kSetLimitsRegistration(
    "database set-limits", "Limit the log rate, the size or the length of leases");

}  // namespace
}  // namespace pagestore
