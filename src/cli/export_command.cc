#include <nlohmann/json.hpp>

#include "cli/snapshot_reader.h"
#include "postgres/data_directory.h"

namespace pagestore {
namespace {

using postgres::DataDirectoryWriter;

Status check_backup_covers(const postgres::WalCursor& cursor, Lsn lsn, size_t fork_count) {
  if (lsn >= cursor.consistent_lsn) return {};
  if (fork_count == 0) {
    return make_error(ErrorCode::kLsnTooOld, "lsn={} precedes the start of the base backup", lsn);
  }
  if (cursor.consistent_lsn != kMaxLsn) {
    fmt::print(stderr, "Warning: pages can be newer than {}, because the base backup ends at {}\n",
               lsn, cursor.consistent_lsn);
  }
  return {};
}

Status create_forks(const DataDirectoryWriter& writer, std::span<const ForkListing> forks) {
  ProgressReporter progress("Creating forks", ProgressReporter::Unit::kItems, forks.size());
  for (const ForkListing& fork : forks) {
    RETURN_IF_ERROR(writer.create_fork(fork.fork_id, fork.block_count));
    progress.add_completed(1);
  }
  return {};
}

// Writes each run of consecutive pages with one call. Absent pages stay holes.
Status write_batch(const DataDirectoryWriter& writer, std::span<const PageKey> keys,
                   std::span<const PageData> pages) {
  Bytes run;
  run.reserve(keys.size() * kPageSize);
  for (size_t first = 0, end = 0; first < keys.size(); first = std::max(end, first + 1)) {
    run.clear();
    for (end = first; end < keys.size() && pages[end].is_present &&
                      keys[end].get_fork_id() == keys[first].get_fork_id();
         ++end) {
      run.append(pages[end].bytes);
    }
    RETURN_IF_ERROR(writer.write_pages(keys[first], run));
  }
  return {};
}

Status finish_directory(const DataDirectoryWriter& writer, std::span<const ForkListing> forks) {
  for (const auto& [fork_id, block_count] : forks) {
    if (fork_id.fork != Fork::kInit) continue;
    RETURN_IF_ERROR(writer.copy_init_fork(fork_id.relation, block_count));
  }
  return writer.sync();
}

class ExportCommand : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", name_, "The database");
    arguments.add_required_option("--lsn", "LSN", lsn_,
                                  "Include the records that end at or below LSN");
    arguments.add_required_option("--output-directory", "DIR", output_directory_,
                                  "A new or empty directory");
  }

 protected:
  Task<Status> run_with_client(ClientContext& context) override {
    CO_ASSIGN_OR_RETURN(const auto database, co_await context.client.open_database(name_));
    CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database->get_log_status());
    CO_ASSIGN_OR_RETURN(const Lsn read_lsn, resolve_read_lsn(status, lsn_));
    SnapshotReader reader(context, *database, read_lsn);
    CO_ASSIGN_OR_RETURN(const std::vector<ForkListing> forks, co_await reader.list_forks());
    CO_RETURN_IF_ERROR(check_backup_covers(status.cursor, read_lsn, forks.size()));

    CO_ASSIGN_OR_RETURN(const auto writer, DataDirectoryWriter::create(output_directory_));
    if (const Status result = co_await write_forks(reader, writer, forks); !result) {
      co_return make_error(result.error().code, "{}; the files in {} are incomplete",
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
  static Task<Status> write_forks(SnapshotReader& reader, const DataDirectoryWriter& writer,
                                  std::span<const ForkListing> forks) {
    CO_RETURN_IF_ERROR(create_forks(writer, forks));
    ProgressReporter progress("Exporting", ProgressReporter::Unit::kPages, count_pages(forks));
    CO_RETURN_IF_ERROR(
        co_await reader.read_pages(forks, std::bind_front(write_batch, writer), progress));
    co_return finish_directory(writer, forks);
  }

  std::string name_;
  Lsn lsn_;
  std::string output_directory_;
};

const CommandRegistration<ExportCommand> kRegistration(
    "export", "Write every relation fork at an LSN, laid out as in a data directory");

}  // namespace
}  // namespace pagestore
