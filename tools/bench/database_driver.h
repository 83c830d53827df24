#pragma once

#include <deque>

#include "tools/bench/append_pipeline.h"
#include "tools/bench/read_driver.h"

namespace pagestore::bench {

// Stands in for the compute of one database: creates it, appends its log on schedule, and reads.
class DatabaseDriver {
 public:
  // The arguments must outlive the driver.
  DatabaseDriver(DriverContext& context, const DatabaseSpec& spec, AppendPipeline& pipeline);

  // Creates the database spec.name + name_suffix, and returns when its preload can be read.
  Task<Status> preload_database(std::string name_suffix);
  // Runs the warm-up and the measurement, and returns when no request is outstanding.
  Task<Status> run_load();

 private:
  struct PendingAppend {
    std::optional<Future<Result<Lsn>>> acknowledgement;  // Empty if the chunk is.
    TimePoint scheduled_time;
    size_t byte_count = 0;
    generator::Append append;  // Without its chunk.
  };

  Task<PlannedAppend> wait_for_append(bool counts_lateness);
  Task<Status> append_preload();
  Task<> send_appends();
  Task<> receive_acknowledgements();

  DriverContext& context_;
  const DatabaseSpec& spec_;
  AppendPipeline& pipeline_;
  Recorder recorder_;
  std::unique_ptr<Database> database_;
  std::unique_ptr<Database> read_database_;  // Of DriverContext::read_client.
  std::unique_ptr<Writer> writer_;
  std::optional<ReadDriver> reads_;
  std::deque<PendingAppend> pending_appends_;
  Status writer_status_;
  Lsn acknowledged_lsn_;
  uint64_t unacknowledged_bytes_ = 0;
  TaskGroup receiver_task_;
};

}  // namespace pagestore::bench
