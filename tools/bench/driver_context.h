#pragma once

#include "client/client.h"
#include "tools/bench/answer_checker.h"
#include "tools/bench/recorder.h"

namespace pagestore::bench {

// What all databases of one generator process share. Used on its event loop only.
struct DriverContext {
  const Workload& workload;
  Runtime& runtime;
  Client& client;
  Client* read_client;  // Has Workload::read_timeout_seconds. Null without that.
  AnswerChecker& checker;
  const SharedState& shared_state;
  LiveCounters& counters;
  Statistics statistics;
  MeasurementWindow window;
  size_t outstanding_read_count = 0;

  // Returns at once if time has passed.
  Task<> sleep_until(TimePoint time) {
    for (TimePoint now = get_current_time(); now < time; now = get_current_time()) {
      co_await sleep_for(runtime, time - now);
    }
  }
};

}  // namespace pagestore::bench
