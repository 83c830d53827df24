// database create, show, list, delete, lease and accept.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "admin/database_operations.h"
#include "admin/latency_report.h"
#include "cli/database_command.h"
#include "cli/import_base_backup.h"
#include "cli/initdb.h"
#include "cli/restore_target.h"
#include "cli/shard_table.h"
#include "cli/stop_signal.h"
#include "cli/text_table.h"
#include "net/cluster_binding.h"
#include "wal_source/wal_receiver.h"

namespace pagestore {
namespace {

std::string describe_readability(const Json& document) {
  if (document["is_importing"]) {
    return "The import is unfinished. If it has been interrupted, run `database delete`.\n";
  }
  const Json& validation = document["validation"];
  if (validation["state"] == "pending") {
    return "The database is not readable until its log has the WAL of the base backup, and the "
           "controller has validated it.\n";
  }
  if (validation["error"].is_string()) {
    return fmt::format("Not readable: {}.\n", validation["error"].get<std::string>());
  }
  const std::string lsn = validation["first_readable_lsn"];
  return lsn == "0/0" ? "" : fmt::format("The base backup is consistent from LSN {}.\n", lsn);
}

// Returns text as one word of a shell command.
std::string quote_shell_word(const std::string& text) {
  const auto is_plain = [](char byte) {
    return absl::ascii_isalnum(byte) || absl::StrContains("_-./", byte);
  };
  if (std::ranges::all_of(text, is_plain)) return text;
  return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
}

Task<Status> print_database(ClientContext& context, Database& database, bool shows_times,
                            std::string next_step = {}) {
  CO_ASSIGN_OR_RETURN(Json document, co_await describe_active_database(context.endpoint, database));
  std::string note = format_latencies(document) + describe_readability(document) + next_step;
  if (const DatabaseRoute& route = database.get_route(); route.parent_id != DatabaseId::kNone) {
    note += fmt::format("It has branched from the database with ID {} at LSN {}.\n",
                        route.parent_id, route.branch_lsn);
  }
  if (shows_times) {
    CO_ASSIGN_OR_RETURN(const TimeRange times, co_await find_restorable_times(context, database));
    Json& range = document["restorable_times"];
    if (times.start < times.end) {
      range = {{"start", to_string(times.start)}, {"end", to_string(times.end)}};
      note +=
          fmt::format("Times from '{}' to before '{}' are restorable.\n", times.start, times.end);
    } else {
      note += "No commit follows the oldest restorable LSN, so restore by --lsn only.\n";
    }
  }
  context.options.print_result(
      document,
      fmt::format(
          "database {}: commit LSN {}, retention LSN {}, stripe size {}, log leader {}\n{}{}",
          database.get_route().name, document["commit_lsn"].get<std::string>(),
          document["retention_lsn"].get<std::string>(), document["stripe_size"].dump(),
          document["log"]["leader"].get<std::string>(), note,
          format_shard_table(document["shards"])));
  co_return {};
}

class CreateCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", request_.name, "The new database");
    arguments.add_required_option("--shards", "N", request_.shard_count, "Initial shard count");
    arguments.add_option("--stripe-size", "PAGES", request_.stripe_size_pages,
                         "Consecutive pages that stay on one shard");
    arguments.add_option("--retention", "SECONDS", request_.retention_seconds,
                         "How long old page versions stay readable");
    arguments.accept_time_units();
    arguments.add_option("--from-base-backup", "DIR", backup_directory_,
                         "Import a pg_basebackup in plain or tar format");
    arguments.add_flag("--assume-complete", assumes_complete_,
                       "State that a backup without backup_manifest has every file in full");
    arguments.add_option(
        "--source", "CONNINFO", source_conninfo_,
        "Import from a live server, and create the replication slot of `wal follow` there");
    initdb_.declare_arguments(arguments);
  }

  Status check_usage(const GlobalOptions& options) override {
    if (backup_directory_ && source_conninfo_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--from-base-backup and --source exclude each other");
    }
    if (initdb_.is_selected() && (backup_directory_ || source_conninfo_)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--initdb excludes --from-base-backup and --source");
    }
    if (assumes_complete_ && !backup_directory_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--assume-complete requires --from-base-backup");
    }
    RETURN_IF_ERROR(initdb_.check_usage());
    RETURN_IF_ERROR(make_initial_map(request_.shard_count, request_.stripe_size_pages));
    return ClientCommand::check_usage(options);
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    const bool has_import = backup_directory_ || source_conninfo_ || initdb_.is_selected();
    if (has_import) install_stop_handlers();
    if (initdb_.is_selected()) {
      CO_ASSIGN_OR_RETURN(backup_directory_, initdb_.create_base_backup());
    }
    std::optional<OpenedBackup> backup;
    if (backup_directory_) {
      const bool requires_manifest = !assumes_complete_ && !initdb_.is_selected();
      CO_ASSIGN_OR_RETURN(backup, open_base_backup(*backup_directory_, requires_manifest));
      backup->has_source = !initdb_.is_selected();
      if (!backup->has_source) *request_.source = SourceState::kNone;
    }
    const std::string next_step =
        has_import && !initdb_.is_selected() ? describe_next_step(backup) : "";
    auto creation = has_import ? context.client.create_database_for_import(request_)
                               : context.client.create_database(request_);
    CO_ASSIGN_OR_RETURN(const auto database, co_await creation);
    if (has_import) {
      set_active_version(get_cluster_version(context.endpoint));  // For the files of the backup.
      Task<Status> task =
          backup
              ? import_base_backup(context.runtime, context.client, *database, std::move(*backup))
              : import_from_server(context.runtime, context.client, *database, *source_conninfo_);
      Status import = co_await task;
      if (import && initdb_.is_selected())
        import = co_await initdb_.append_backup_wal(context.runtime, *database);
      if (!import) {
        co_return Failure(co_await context.client.cancel_import(database->get_route().database_id,
                                                                import.error()));
      }
    }
    co_return co_await print_database(context, *database, /*shows_times=*/false, next_step);
  }

  // Does not quote the connection string, which can have a password.
  [[nodiscard]] std::string describe_next_step(const std::optional<OpenedBackup>& backup) const {
    const std::string name = quote_shell_word(request_.name);
    if (!backup) {
      return fmt::format(
          "The source's replication slot {} keeps its WAL until that is followed.\n"
          "Next: pagestore wal follow {} --source CONNINFO\n",
          wal_source::make_slot_name(request_.name), name);
    }
    if (backup->has_wal) {
      const auto wal_directory = std::filesystem::path(*backup_directory_) / "pg_wal";
      std::error_code error;
      const bool is_plain = is_directory(wal_directory, error);
      return fmt::format("Next: {}pagestore wal append {} --wal-directory {} --until-lsn {}\n",
                         is_plain ? "" : "extract the backup's WAL into DIR, and run ", name,
                         is_plain ? quote_shell_word(wal_directory) : "DIR",
                         backup->reader->get_cursor().consistent_lsn);
    }
    return fmt::format(
        "Next: pagestore wal follow {0} --source CONNINFO\n"
        "  or: pagestore wal append {0} --wal-directory ARCHIVE --complete-segments\n",
        name);
  }

  CreateDatabaseRequest request_;
  std::optional<std::string> backup_directory_;
  bool assumes_complete_ = false;
  std::optional<std::string> source_conninfo_;
  InitdbSource initdb_;
};

class ShowCommand final : public DatabaseCommand {
 private:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_flag(
        "--times", shows_times_,
        "Also print the restorable range of times; needs the shard servers and the scope read");
  }

  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    co_return co_await print_database(context, database, shows_times_);
  }

  bool shows_times_ = false;
};

class ListCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& /*arguments*/) override {}

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    Json databases = Json::array();
    for (ListDatabasesRequest request;;) {
      CO_ASSIGN_OR_RETURN(const auto summaries, co_await context.client.call_controller(request));
      if (summaries.empty()) break;
      for (const DatabaseSummary& summary : summaries) {
        databases.push_back(describe_database_summary(summary));
      }
      request.after_name = summaries.back().name;
    }
    context.options.print_result(
        {{"databases", databases}},
        format_table(databases, {"name", "id", "shard_count", "stripe_size", "retention_seconds",
                                 "validation_state"}));
    co_return {};
  }
};

class DeleteCommand final : public DatabaseCommand {
 private:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_flag("--force", is_forced_,
                       "Delete it even if it has a live writer, or its log does not answer");
  }

  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    CO_ASSIGN_OR_RETURN(const Json document,
                        co_await delete_database(context, database, is_forced_));
    context.options.print_result(
        document,
        fmt::format(
            "deleted database {}\nIf it has followed a server, drop its replication slot "
            "there. By default, that has the database's name at its import, not a later one.",
            get_database_name()));
    co_return {};
  }

  bool is_forced_ = false;
};

class LeaseCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", name_, "The database");
    arguments.add_required_option("--lsn", "LSN", request_.lsn, "The LSN that stays readable");
    arguments.add_required_option("--duration", "SECONDS", request_.duration_seconds,
                                  "At most 30 days; repeat the command to extend the lease");
    arguments.accept_time_units();
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    Client& client = context.client;
    CO_ASSIGN_OR_RETURN(const auto route, co_await client.call_controller(GetRouteRequest{name_}));
    request_.database_id = route.database_id;
    CO_ASSIGN_OR_RETURN(const Json document, co_await lease_lsn(context, request_));
    context.options.print_result(document, fmt::format("LSN {} stays readable for {} s",
                                                       request_.lsn, request_.duration_seconds));
    co_return {};
  }

  std::string name_;
  LeaseLsnRequest request_;
};

class AcceptCommand final : public DatabaseCommand {
 private:
  void declare_options(ArgumentList& /*arguments*/) override {}

  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    const AcceptDatabaseRequest request{database.get_route().database_id};
    CO_ASSIGN_OR_RETURN(const Validation validation,
                        co_await context.client.call_controller(request));
    context.options.print_result(
        describe_validation(validation, get_database_name()),
        fmt::format("database {} is readable{}", get_database_name(),
                    validation.cause.empty() ? "" : ", although " + validation.cause));
    co_return {};
  }
};

const CommandRegistration<CreateCommand> kCreateRegistration(
    "database create", "Create a database, empty, from initdb or from a base backup");
const CommandRegistration<ShowCommand> kShowRegistration("database show",
                                                         "Print the LSNs, the log and the shards");
const CommandRegistration<ListCommand> kListRegistration("database list", "List all databases");
const CommandRegistration<DeleteCommand> kDeleteRegistration("database delete",
                                                             "Delete a database and all its data");
const CommandRegistration<AcceptCommand> kAcceptRegistration(
    "database accept", "Make a database readable although its validation cannot decide");
const CommandRegistration<LeaseCommand> kLeaseRegistration(
    "database lease", "Keep an LSN readable beyond the retention window");

}  // namespace
}  // namespace pagestore
