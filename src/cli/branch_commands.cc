// database branch and rename.
#include <nlohmann/json.hpp>

#include "admin/database_operations.h"
#include "cli/client_command.h"
#include "cli/database_command.h"
#include "cli/restore_target.h"

namespace pagestore {
namespace {

class BranchCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", request_.name, "The new database");
    arguments.add_required_option("--from", "PARENT", parent_name_, "The database to branch from");
    target_.declare_options(arguments);
    arguments.add_option("--retention", "SECONDS", request_.retention_seconds,
                         "How long old page versions stay readable (default: as in PARENT)");
    arguments.accept_time_units();
  }

  Status check_usage(const GlobalOptions& options) override {
    RETURN_IF_ERROR(target_.parse_options());
    return ClientCommand::check_usage(options);
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    CO_ASSIGN_OR_RETURN(const auto parent, co_await context.client.open_database(parent_name_));
    CO_ASSIGN_OR_RETURN(const Json document,
                        co_await create_branch(context, *parent, target_.get_target(), request_));
    context.options.print_result(
        document, fmt::format("created database {} as a branch of {} at LSN {}", request_.name,
                              parent_name_, document["branch"]["lsn"].get<std::string>()));
    co_return {};
  }

  CreateBranchRequest request_;
  std::string parent_name_;
  RestoreTarget target_;
};

class RenameCommand final : public DatabaseCommand {
 private:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_positional("NEW_NAME", new_name_, "A name that no database has");
  }

  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    const DatabaseId database_id = database.get_route().database_id;
    CO_RETURN_IF_ERROR(
        co_await context.client.call_controller(RenameDatabaseRequest{database_id, new_name_}));
    context.options.print_result(
        {{"name", new_name_}, {"id", database_id}},
        fmt::format("renamed database {} to {}", get_database_name(), new_name_));
    co_return {};
  }

  std::string new_name_;
};

const CommandRegistration<BranchCommand> kBranchRegistration(
    "database branch", "Create a database from the state of another, without copying data");
const CommandRegistration<RenameCommand> kRenameRegistration("database rename",
                                                             "Change the name of a database");

}  // namespace
}  // namespace pagestore
