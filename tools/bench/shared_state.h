// Memory that the coordinating process shares with the generator processes.
#pragma once

#include <array>
#include <atomic>

#include "tools/bench/workload.h"

namespace pagestore::bench {

// Totals since the start of one generator, including the warm-up.
struct alignas(64) LiveCounters {
  std::atomic<uint64_t> preloaded_bytes;
  std::atomic<uint64_t> preloaded_databases;
  std::atomic<uint64_t> acknowledged_bytes;
  std::atomic<uint64_t> failed_reads;
  std::atomic<uint64_t> checked_reads;
  std::atomic<uint64_t> wrong_reads;
};

struct SharedState {
  std::array<LiveCounters, kMaxGeneratorCount> counters;
  // For each event of the timeline, the clock's count when it finished; 0 before.
  std::array<std::atomic<int64_t>, kMaxTimelineEvents> event_finish_times;

  [[nodiscard]] uint64_t sum_counter(std::atomic<uint64_t> LiveCounters::* member) const {
    uint64_t sum = 0;
    for (const LiveCounters& generator_counters : counters) sum += generator_counters.*member;
    return sum;
  }
};

}  // namespace pagestore::bench
