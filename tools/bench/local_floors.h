// The floors of a workload on this machine, before its load and beside it.
#pragma once

#include <future>

#include "tools/bench/floor.h"
#include "tools/bench/floor_server.h"
#include "tools/bench/recorder.h"

namespace pagestore::bench {

struct FloorLatencies {
  Histogram reads;
  Histogram cached_reads;  // Only before the load.
  Histogram commits;       // Until two of three writers have synced.
};

class LocalFloors {
 public:
  // Creates an unnamed temporary file in directory.
  static Result<std::unique_ptr<LocalFloors>> start(const std::vector<DatabaseSpec>& databases,
                                                    const std::string& directory, bool busy_polls);
  ~LocalFloors() { stop_source_.request_stop(); }

  // Reads have the rate of all databases, and commits that of the busiest. Each takes seconds.
  Result<FloorLatencies> measure_before_load(double seconds);

  // Measures during window on two threads, at rates that add little to the load.
  void start_beside_load(const MeasurementWindow& window);
  Result<FloorLatencies> wait_for_latencies_beside_load();

 private:
  LocalFloors(const std::vector<DatabaseSpec>& databases, bool busy_polls);

  // These return an empty histogram for the rate 0.
  Result<Histogram> measure_reads(double seconds, double rate, bool is_cached) const;
  Result<Histogram> measure_commits(double seconds, double rate) const;

  bool busy_polls_;
  double reads_per_second_ = 0;
  double commits_per_second_ = 0;
  size_t append_bytes_ = 0;
  std::unique_ptr<FloorServer> disk_server_;
  std::unique_ptr<FloorServer> forwarding_server_;
  std::stop_source stop_source_;
  std::future<Result<Histogram>> concurrent_reads_;
  std::future<Result<Histogram>> concurrent_commits_;
};

}  // namespace pagestore::bench
