#pragma once

#include "tools/bench/answer_checker.h"
#include "tools/bench/writer_loop.h"

namespace pagestore::bench {

// What all databases of one generator process share. Used on its first event loop.
struct DriverContext {
  const Workload& workload;
  SystemRuntime& runtime;
  Client& read_client;
  WriterLoop& writer_loop;
  AnswerChecker& checker;
  const SharedState& shared_state;
  LiveCounters& counters;
  Statistics statistics;
  MeasurementWindow window;
  size_t outstanding_read_count = 0;
};

}  // namespace pagestore::bench
