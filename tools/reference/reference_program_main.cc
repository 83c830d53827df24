// pagestore_reference: replays a base backup and its WAL in one process. See README.md.
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "postgres/wal_version.h"
#include "tools/reference/reference_files.h"

namespace pagestore::reference {
namespace {

constexpr int kUsageErrorStatus = 2;

struct Arguments {
  std::string base_backup_directory;
  std::string wal_directory;
  std::string lsn;
  std::string output_directory;
};

nlohmann::json make_report(const ReferenceReplayer& replayer, const postgres::WalCursor& cursor) {
  const std::set<std::string> all_types =
      postgres::list_page_changing_types(*postgres::find_wal_version(cursor.major_version));
  const std::map<std::string, uint64_t> record_counts = replayer.get_record_counts();
  std::set<std::string> missing_types = all_types;
  for (const auto& entry : record_counts) missing_types.erase(entry.first);
  return {{"end_lsn", to_string(cursor.end_lsn)},
          {"fork_count", replayer.list_forks().size()},
          {"verified_image_count", replayer.get_verified_image_count()},
          {"record_counts", record_counts},
          {"redo_counts", replayer.get_redo_counts()},
          {"page_changing_record_types", all_types},
          {"missing_record_types", missing_types}};
}

Result<nlohmann::json> run_replay(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const Lsn lsn, arguments.lsn.empty() ? kMaxLsn : parse_lsn(arguments.lsn));
  std::optional<postgres::DataDirectoryWriter> writer;
  if (!arguments.output_directory.empty()) {
    ASSIGN_OR_RETURN(const uint16_t major_version,
                     postgres::read_version_file(arguments.base_backup_directory));
    ASSIGN_OR_RETURN(
        writer, postgres::DataDirectoryWriter::create(arguments.output_directory, major_version));
  }
  ReferenceReplayer replayer;
  ASSIGN_OR_RETURN(postgres::WalCursor cursor,
                   import_base_backup(replayer, arguments.base_backup_directory));
  ASSIGN_OR_RETURN(cursor, replay_wal_directory(replayer, arguments.wal_directory, cursor, lsn));
  if (cursor.consistent_lsn != kMaxLsn && cursor.end_lsn < cursor.consistent_lsn) {
    return make_error(ErrorCode::kInvalidArgument,
                      "replay ends at {}, before the end of the base backup at {}", cursor.end_lsn,
                      cursor.consistent_lsn);
  }
  nlohmann::json report = make_report(replayer, cursor);
  if (writer) {
    ASSIGN_OR_RETURN(report["exported_page_count"], export_forks(replayer, *writer));
  }
  return report;
}

}  // namespace
}  // namespace pagestore::reference

int main(int argc, char** argv) {
  using namespace pagestore::reference;
  Arguments arguments;
  CLI::App app("Replays a base backup and its WAL, and prints a JSON report of the record types.");
  app.add_option("--base-backup", arguments.base_backup_directory, "Plain-format pg_basebackup")
      ->required();
  app.add_option("--wal-directory", arguments.wal_directory, "WAL segment files")->required();
  app.add_option("--lsn", arguments.lsn, "Apply records that end at or below it (default: all)");
  app.add_option("--output-directory", arguments.output_directory,
                 "New directory for the relation files");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageErrorStatus;
  }
  const auto report = run_replay(arguments);
  if (!report) {
    fmt::print(stderr, "pagestore_reference: {}\n", report.error());
    return 1;
  }
  fmt::print("{}\n", report->dump(2));
  return 0;
}
