#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/database_command.h"
#include "cli/page_repairs.h"
#include "cli/partial_tablespaces.h"
#include "cli/restore_content.h"
#include "cli/restore_target.h"

namespace pagestore {
namespace {

using postgres::DataDirectoryWriter;

class RestoreCommand : public DatabaseCommand {
 public:
  void declare_options(ArgumentList& arguments) override {
    target_.declare_options(arguments);
    arguments.add_required_option("--output-directory", "DIR", output_directory_,
                                  "A new or empty directory");
  }

  Status check_usage(const GlobalOptions& options) override {
    RETURN_IF_ERROR(target_.parse_options());
    return ClientCommand::check_usage(options);
  }

 protected:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    CO_ASSIGN_OR_RETURN(const auto point, co_await target_.resolve_point(context, database));
    SnapshotReader reader(context, database, point.lsn);
    CO_ASSIGN_OR_RETURN(const RestoreContent content, co_await read_restore_content(reader));
    CO_RETURN_IF_ERROR(co_await check_no_partial_tablespace(reader, content));
    CO_ASSIGN_OR_RETURN(const auto writer, co_await reader.run_blocking_work([&] {
      return DataDirectoryWriter::create_private(output_directory_, content.major_version);
    }));
    const Result<uint64_t> page_count = co_await write_directory(reader, writer, content, point);
    if (!page_count) {
      co_return wrap_error(page_count.error(), "{}; {} is incomplete and can be deleted",
                           page_count.error().message, output_directory_);
    }
    context.options.print_result(
        {{"lsn", to_string(point.lsn)},
         {"timeline", point.new_timeline},
         {"page_count", *page_count}},
        fmt::format("Restored {} pages at {} to {}, on timeline {}", *page_count, point.lsn,
                    output_directory_, point.new_timeline));
    co_return {};
  }

 private:
  // Returns the number of relation pages.
  static Task<Result<uint64_t>> write_directory(SnapshotReader& reader,
                                                const DataDirectoryWriter& writer,
                                                RestoreContent content,
                                                const postgres::RestorePoint& point) {
    ClassCatalogs catalogs;
    CO_ASSIGN_OR_RETURN(const auto repairs,
                        co_await read_page_repairs(reader, content, RepairScope::kDataDirectory,
                                                   /*unchecked_keys=*/nullptr, catalogs));
    CO_RETURN_IF_ERROR(co_await add_missing_init_forks(reader, catalogs, content));
    CO_ASSIGN_OR_RETURN(const Bytes control_file, co_await write_restore_content(
                                                      reader, writer, content, point, ::geteuid()));
    CO_RETURN_IF_ERROR(write_page_repairs(writer, repairs, content));
    CO_RETURN_IF_ERROR(publish_control_file(writer, control_file));
    co_return count_pages(content.relation_forks);
  }

  RestoreTarget target_;
  std::string output_directory_;
};

const CommandRegistration<RestoreCommand> kRegistration(
    "restore", "Write a data directory that PostgreSQL starts, as of an LSN or a commit time");

}  // namespace
}  // namespace pagestore
