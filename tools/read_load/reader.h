#pragma once

#include "tools/bench/histogram.h"
#include "tools/read_load/dataset.h"

namespace pagestore::read_load {

// The load of one thread, which has its own connections.
struct ReaderOptions {
  std::string database_name;
  // If positive, reads are sent on a Poisson schedule, and timed from their scheduled time.
  double reads_per_second = 0;
  // Otherwise this many reads are kept in flight.
  size_t depth = 1;
  // Above 1, the load is a parallel scan: each of the depth readers reads on from its own block.
  size_t pages_per_read = 1;
  uint64_t seed = 0;
  // Divides the pages between the threads that scan one relation or follow one IngestPlan.
  size_t thread_index = 0;
  size_t thread_count = 1;

  // Either pages from which single reads are drawn uniformly, or the appends that reads follow.
  Lsn lsn;
  std::span<const generator::Probe> probes;
  const IngestPlan* ingest_plan = nullptr;

  // Reads start at start_time. Those that are sent before measurement_time are not timed.
  TimePoint start_time;
  TimePoint measurement_time;
  TimePoint end_time;
};

struct ReaderStatistics {
  uint64_t page_count = 0;  // Of the timed reads.
  bench::Histogram latency_us;
  // These include the warm-up.
  uint64_t wrong_page_count = 0;
  uint64_t failed_read_count = 0;
  std::string first_error;

  void add_statistics(const ReaderStatistics& other);
};

// Reads until options.end_time, and compares every page with its expected digest.
Task<Result<ReaderStatistics>> run_reader(Runtime& runtime, Client& client, ReaderOptions options);

}  // namespace pagestore::read_load
