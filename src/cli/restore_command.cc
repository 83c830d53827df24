#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "cli/database_command.h"
#include "cli/fork_export.h"
#include "cli/restore_state.h"
#include "cli/restore_time.h"
#include "postgres/state/restored_directory.h"

namespace pagestore {
namespace {

namespace fs = std::filesystem;
using postgres::ControlState;
using postgres::DataDirectoryWriter;

Result<DataDirectoryWriter> create_private_directory(const fs::path& directory) {
  ::umask(S_IRWXG | S_IRWXO);
  ASSIGN_OR_RETURN(auto writer, DataDirectoryWriter::create(directory));
  std::error_code error;
  fs::permissions(directory, fs::perms::owner_all, error);
  if (!error) return writer;
  return make_error(ErrorCode::kIoError, "cannot set mode 0700 on {}: {}", directory.string(),
                    error.message());
}

class RestoreCommand : public DatabaseCommand {
 public:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_option("--lsn", "LSN", lsn_, "Include the records that end at or below LSN");
    arguments.add_option("--time", "TIMESTAMP", time_text_,
                         "Stop before the first commit after TIMESTAMP, as recovery_target_time "
                         "does; for example '2027-01-06 08:19:24.5+01'");
    arguments.add_required_option("--output-directory", "DIR", output_directory_,
                                  "A new or empty directory");
  }

  Status check_usage(const GlobalOptions& options) override {
    if (lsn_.has_value() == time_text_.has_value()) {
      return make_error(ErrorCode::kInvalidArgument, "give exactly one of --lsn and --time");
    }
    if (time_text_) {
      ASSIGN_OR_RETURN(time_, postgres::parse_timestamp(*time_text_));
    }
    return ClientCommand::check_usage(options);
  }

 protected:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database.get_log_status());
    // The search reads the end of the log, which can be unreadable although the target is not.
    CO_ASSIGN_OR_RETURN(const auto whole_log,
                        co_await context.client.open_database(get_database_name()));
    whole_log->skip_range_check();
    CO_ASSIGN_OR_RETURN(const Lsn lsn, co_await resolve_target(context, *whole_log, status));
    SnapshotReader reader(context, database, lsn);
    CO_ASSIGN_OR_RETURN(const ControlState state, co_await read_control_state(reader));
    CO_ASSIGN_OR_RETURN(const std::vector<ForkListing> forks,
                        co_await reader.list_forks(postgres::ForkScope::kRelationsAndState));

    // The log can have continued on a later timeline than the one at lsn.
    const postgres::RestorePoint point{
        .lsn = lsn, .new_timeline = status.cursor.timeline + 1, .unix_time = std::time(nullptr)};
    CO_ASSIGN_OR_RETURN(const auto writer, create_private_directory(output_directory_));
    const Result<uint64_t> page_count =
        co_await write_directory(reader, writer, state, forks, point);
    if (!page_count) {
      co_return make_error(page_count.error().code, "{}; {} is incomplete and can be deleted",
                           page_count.error().message, output_directory_);
    }
    context.options.print_result(
        {{"lsn", to_string(lsn)}, {"timeline", point.new_timeline}, {"page_count", *page_count}},
        fmt::format("Restored {} pages at {} to {}, on timeline {}", *page_count, lsn,
                    output_directory_, point.new_timeline));
    co_return {};
  }

 private:
  // Returns an LSN at or above the backup's consistent point.
  Task<Result<Lsn>> resolve_target(ClientContext& context, Database& database,
                                   const LogStatus& status) const {
    const Lsn end_lsn = status.cursor.end_lsn;
    if (end_lsn == Lsn{}) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "the database is empty: it was not created from a base backup, or the "
                           "import has not finished");
    }
    SnapshotReader reader(context, database, end_lsn);
    CO_ASSIGN_OR_RETURN(const ControlState state, co_await read_control_state(reader));
    if (end_lsn < state.consistent_lsn) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "the log ends at {}, before the end of the base backup; append its WAL "
                           "with wal append or wal follow",
                           end_lsn);
    }
    if (lsn_) {
      if (*lsn_ >= state.consistent_lsn) co_return resolve_read_lsn(status, *lsn_);
      co_return make_error(ErrorCode::kLsnTooOld,
                           "lsn={} is below the base backup's consistent point, {}", *lsn_,
                           state.consistent_lsn);
    }
    CO_ASSIGN_OR_RETURN(const auto backup, parse_backup_control_file(state));
    if (const auto backup_time = postgres::make_timestamp(backup.checkpoint.unix_time);
        time_ < backup_time) {
      co_return make_error(ErrorCode::kLsnTooOld, "time='{}' precedes the base backup of '{}'",
                           time_, backup_time);
    }
    const Lsn first_lsn = std::max(state.consistent_lsn, database.get_route().retention_lsn);
    co_return co_await find_lsn_of_time(context, database, time_, first_lsn, end_lsn);
  }

  // Returns the number of relation pages.
  static Task<Result<uint64_t>> write_directory(SnapshotReader& reader,
                                                const DataDirectoryWriter& writer,
                                                const ControlState& state,
                                                std::vector<ForkListing> forks,
                                                const postgres::RestorePoint& point) {
    CO_ASSIGN_OR_RETURN(const auto backup, parse_backup_control_file(state));
    CO_RETURN_IF_ERROR(co_await restore_state_files(reader, writer, state, forks));
    std::erase_if(forks, [](const ForkListing& fork) {
      return postgres::is_state_relation(fork.fork_id.relation);
    });
    const auto checksums = backup.has_data_checksums
                               ? std::optional(ChecksumOptions{state.backup_start_lsn})
                               : std::nullopt;
    CO_RETURN_IF_ERROR(co_await export_forks(reader, writer, forks, checksums));
    CO_RETURN_IF_ERROR(complete_restored_directory(writer, state, point));
    co_return count_pages(forks);
  }

  std::optional<Lsn> lsn_;
  std::optional<std::string> time_text_;
  postgres::Timestamp time_;
  std::string output_directory_;
};

const CommandRegistration<RestoreCommand> kRegistration(
    "restore", "Write a data directory that PostgreSQL starts, as of an LSN or a commit time");

}  // namespace
}  // namespace pagestore
