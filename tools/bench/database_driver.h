#pragma once

#include "tools/bench/read_driver.h"

namespace pagestore::bench {

// Stands in for the compute of one database. It reads and records on the generator's first event
// loop, and controls an AppendDriver on the second.
class DatabaseDriver {
 public:
  // The arguments must outlive the driver.
  DatabaseDriver(DriverContext& context, const DatabaseSpec& spec, AppendPipeline& pipeline);

  // Creates the database spec.name + name_suffix, and returns when its preload can be read.
  Task<Status> preload_database(std::string name_suffix);
  // Runs the warm-up and the measurement, and returns when no request is outstanding.
  Task<Status> run_load();

 private:
  AppendDriver& create_append_driver(WriterLoop::State& state);
  void record_acknowledgement(AcknowledgedAppend acknowledged);

  DriverContext& context_;
  const DatabaseSpec& spec_;
  AppendPipeline& pipeline_;
  Recorder recorder_;
  AppendDriver* appends_ = nullptr;  // Used on the writers' loop only.
  std::unique_ptr<Database> database_;
  std::optional<ReadDriver> reads_;
  Lsn acknowledged_lsn_;
};

}  // namespace pagestore::bench
