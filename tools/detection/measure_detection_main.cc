// measure_detection: runs a DetectionMeter on stock WAL or on generator traffic. See README.md.
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "postgres/base_backup.h"
#include "tools/detection/detection_meter.h"
#include "tools/generator/compute.h"
#include "wal_source/segment_reader.h"

namespace pagestore::detection {
namespace {

constexpr int kUsageErrorStatus = 2;

struct Arguments {
  std::string base_backup_directory;
  std::string wal_directory;
  uint32_t generated_mib = 0;
  uint32_t plant_interval = 7;
  bool has_compute = false;
};

Status add_stock_wal(const Arguments& arguments, DetectionMeter& meter) {
  ASSIGN_OR_RETURN(auto backup, postgres::BaseBackupReader::open(arguments.base_backup_directory));
  while (true) {
    ASSIGN_OR_RETURN(const auto run, backup.read_run(1));
    if (!run) break;
    RETURN_IF_ERROR(meter.import_page(run->first_key, run->pages, backup.get_cursor().end_lsn));
  }
  ASSIGN_OR_RETURN(auto reader, wal_source::SegmentReader::open(arguments.wal_directory,
                                                                backup.get_cursor(), {}));
  while (true) {
    ASSIGN_OR_RETURN(const auto chunk, reader.read_chunk());
    if (!chunk) return {};
    RETURN_IF_ERROR(meter.add_chunk(chunk->start_cursor, {.bytes = chunk->bytes}));
  }
}

Status add_generated_wal(const Arguments& arguments, DetectionMeter& meter) {
  generator::Compute compute({.page_count = 2000, .mix = generator::kTpcbMix});
  for (uint32_t index = 0; index < arguments.generated_mib; ++index) {
    const postgres::WalCursor cursor = compute.get_cursor();
    RETURN_IF_ERROR(meter.add_chunk(cursor, compute.generate_nonempty_append(kMiB).chunk));
  }
  return {};
}

nlohmann::json describe_report(DetectionReport report) {
  nlohmann::json json{{"piece_count", report.piece_count}, {"false_alarms", report.false_alarms}};
  for (const auto& [name, counts] : report.defects) {
    json["defects"][name] = {{"planted_count", counts.planted_count},
                             {"detected_count", counts.detected_count},
                             {"pending_count", counts.pending_count},
                             {"counts_by_source", counts.counts_by_source}};
  }
  for (auto& [name, durations_ns] : report.durations_ns) {
    std::ranges::sort(durations_ns);
    json["checks"][name] = {{"count", durations_ns.size()},
                            {"median_ns", durations_ns[durations_ns.size() / 2]}};
  }
  return json;
}

}  // namespace
}  // namespace pagestore::detection

int main(int argc, char** argv) {
  using namespace pagestore::detection;
  Arguments arguments;
  CLI::App app("Plants replay bugs, and prints as JSON which evidence detects them.");
  auto* const source = app.add_option_group("source")->require_option(1);
  auto* const backup = source->add_option("--base-backup", arguments.base_backup_directory,
                                          "Plain-format pg_basebackup");
  source->add_option("--generate-mib", arguments.generated_mib, "Generator traffic with digests");
  backup->needs(app.add_option("--wal-directory", arguments.wal_directory, "WAL segment files"));
  app.add_option("--plant-interval", arguments.plant_interval, "Pieces for each planted bug")
      ->check(CLI::PositiveNumber);
  app.add_flag("--compute", arguments.has_compute, "Also compare the pages of each checkpoint");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageErrorStatus;
  }
  DetectionMeter meter(arguments.plant_interval, arguments.has_compute);
  const pagestore::Status status =
      *backup ? add_stock_wal(arguments, meter) : add_generated_wal(arguments, meter);
  if (!status) {
    fmt::print(stderr, "measure_detection: {}\n", status.error());
    return 1;
  }
  fmt::print("{}\n", describe_report(meter.finish()).dump(2));
  return 0;
}
