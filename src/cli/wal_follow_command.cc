
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/database_command.h"
#include "cli/progress.h"
#include "cli/stop_signal.h"
#include "cli/wal_follower.h"

namespace pagestore {
namespace {

constexpr Duration kBusyPollDuration = 2ms;

class WalFollowCommand : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", database_name_, "The database");
    add_database_id_option(arguments, database_id_);
    arguments.add_required_option("--source", "CONNINFO", source_.conninfo,
                                  "The libpq connection string of a PostgreSQL server");
    arguments.add_option("--slot", "SLOT", slot_name_,
                         "The replication slot, created if missing (default: pagestore_NAME)");
    arguments.add_flag("--no-slot", uses_no_slot_,
                       "Use no slot; the server may then remove WAL that has not been appended");
    arguments.add_option("--startup-timeout", "SECONDS", startup_timeout_seconds_,
                         "Fail unless streaming starts within this time");
  }

  Status check_usage(const GlobalOptions& options) override {
    if (slot_name_ && uses_no_slot_) {
      return make_error(ErrorCode::kInvalidArgument, "--slot and --no-slot exclude each other");
    }
    if (slot_name_ && !wal_source::is_valid_slot_name(*slot_name_)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--slot '{}' is not 1 to 63 lower-case letters, digits and underscores",
                        *slot_name_);
    }
    return ClientCommand::check_usage(options);
  }

 protected:
  Task<Status> run_with_client(ClientContext& context) override {
    if (!uses_no_slot_) {
      source_.slot_name = slot_name_.value_or(wal_source::make_slot_name(database_name_));
    }
    SystemRuntime& runtime = context.system_runtime;
    runtime.set_busy_poll_duration(kBusyPollDuration);
    install_stop_handlers();
    install_reload_handler();  // There is nothing to reload.
    ProgressReporter reporter("Following", ProgressReporter::Unit::kBytes);
    WalFollower follower(
        runtime, context.client, database_name_, DatabaseId{database_id_.value_or(0)},
        /*refuses_branch=*/!database_id_, source_, [&](const WalFollower::Progress& progress) {
          if (progress.appended_bytes != 0) reporter.add_completed(progress.appended_bytes);
        });
    const Status status = co_await follower.follow_source(startup_timeout_seconds_ * 1s);
    // The slot can be that of the database whose name the branch has taken.
    if (status || status.error().code != ErrorCode::kConflict)
      log_retained_slot(database_name_, source_);
    CO_RETURN_IF_ERROR(status);
    const Lsn end_lsn = follower.get_acknowledged_lsn();
    context.options.print_result({{"end_lsn", to_string(end_lsn)}},
                                 fmt::format("Stopped; acknowledged up to {}", end_lsn));
    co_return {};
  }

 private:
  std::string database_name_;
  std::optional<uint64_t> database_id_;
  wal_source::WalReceiver::Options source_;
  std::optional<std::string> slot_name_;
  bool uses_no_slot_ = false;
  uint32_t startup_timeout_seconds_ = 30;
};

const CommandRegistration<WalFollowCommand> kRegistration(
    "wal follow", "Append the WAL of a live PostgreSQL server until SIGTERM or SIGINT");

}  // namespace
}  // namespace pagestore
