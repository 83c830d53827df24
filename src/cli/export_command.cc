#include <nlohmann/json.hpp>

#include "admin/snapshot/log_end.h"
#include "cli/database_command.h"
#include "cli/fork_export.h"
#include "cli/restore_state.h"
#include "postgres/state/restored_directory.h"

namespace pagestore {
namespace {

using postgres::DataDirectoryWriter;

// Returns the major version for the paths of forks. An export must work without a log leader, so
// the log is asked only if a path needs the version and no base backup has stored it.
Task<Result<uint16_t>> read_path_version(SnapshotReader& reader, Database& database,
                                         std::span<const ForkListing> forks) {
  const auto has_versioned_path = [](const ForkListing& fork) {
    return postgres::has_versioned_path(fork.fork_id.relation.directory);
  };
  if (std::ranges::none_of(forks, has_versioned_path)) co_return postgres::kOldestMajorVersion;
  if (const auto state = co_await read_control_state(reader)) {
    CO_ASSIGN_OR_RETURN(const auto backup, parse_backup_control_file(*state));
    co_return backup.major_version;
  }
  CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database.get_wal_position());
  co_return position.cursor.major_version;
}

class ExportCommand : public DatabaseCommand {
 public:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_required_option("--lsn", "LSN", lsn_,
                                  "Include the records that end at or below LSN");
    arguments.add_required_option("--output-directory", "DIR", output_directory_,
                                  "A new or empty directory");
  }

 protected:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    CO_ASSIGN_OR_RETURN(const LogEnd end, co_await find_log_end(context, database, lsn_));
    CO_ASSIGN_OR_RETURN(const Lsn read_lsn, end.resolve_read_lsn(lsn_));
    SnapshotReader reader(context, database, read_lsn);
    Status validation_status;
    // The source may be gone, so the stored files are written before the failure.
    const auto defer_refusal = [&] {
      const DatabaseRoute& route = database.get_route();
      if (route.validation.state != ValidationState::kRefused) return false;
      validation_status = check_readable(route.validation, route.name);
      database.skip_range_check();
      return true;
    };
    const bool is_pending = database.get_route().validation.state == ValidationState::kPending;
    defer_refusal();
    Result<std::vector<ForkListing>> listing = co_await reader.list_forks();
    if (!listing && is_pending) {
      co_await database.get_route_cache().confirm_route(kNoDeadline);
      if (defer_refusal()) listing = co_await reader.list_forks();
    }
    CO_ASSIGN_OR_RETURN(const std::vector<ForkListing> forks, std::move(listing));
    CO_ASSIGN_OR_RETURN(const uint16_t major_version,
                        co_await read_path_version(reader, database, forks));

    CO_ASSIGN_OR_RETURN(const auto writer, co_await reader.run_blocking_work([&] {
      return DataDirectoryWriter::create(output_directory_, major_version);
    }));
    const std::set<RelationId> saved_relations;  // Recovery empties every unlogged relation.
    Status result = co_await export_forks(reader, writer, forks, std::nullopt, saved_relations);
    if (result) result = writer.sync();
    if (result) result = validation_status;
    if (!result) {
      co_return wrap_error(result.error(), "{}; the files in {} are incomplete",
                           result.error().message, output_directory_);
    }
    const uint64_t page_count = count_pages(forks);
    context.options.print_result(
        {{"lsn", to_string(lsn_)}, {"fork_count", forks.size()}, {"page_count", page_count}},
        fmt::format("Exported {} pages of {} forks at {} to {}", page_count, forks.size(), lsn_,
                    output_directory_));
    co_return {};
  }

 private:
  Lsn lsn_;
  std::string output_directory_;
};

const CommandRegistration<ExportCommand> kRegistration(
    "export", "Write every relation fork at an LSN, laid out as in a data directory");

}  // namespace
}  // namespace pagestore
