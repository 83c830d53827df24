#pragma once

#include "tools/bench/clock.h"
#include "tools/bench/shared_state.h"
#include "tools/bench/statistics.h"

namespace pagestore::bench {

// The measured interval of a run. The warm-up precedes it.
struct MeasurementWindow {
  TimePoint start_time;
  TimePoint end_time;

  [[nodiscard]] bool contains(TimePoint time) const {
    return time >= start_time && time < end_time;
  }
  [[nodiscard]] TimePoint get_time_at(double seconds) const {
    return start_time + to_duration(seconds);
  }
};

struct RequestTimes {
  TimePoint scheduled;
  TimePoint completed;

  [[nodiscard]] uint64_t get_latency_us() const { return to_microseconds(completed - scheduled); }
};

// Returns statistics whose vectors have the lengths that workload needs.
[[nodiscard]] Statistics make_empty_statistics(const Workload& workload);

// Adds the requests of one database to a generator's Statistics.
class Recorder {
 public:
  // All arguments must outlive the recorder. window is set before the first request.
  Recorder(const Workload& workload, const DatabaseSpec& database, const MeasurementWindow& window,
           const SharedState& shared_state, Statistics& statistics);

  // A failed read has page_count 0. map is the client's newest.
  void record_read(ReadClass read_class, RequestTimes times, size_t page_count, const PageKey& key,
                   Lsn lsn, const ShardMap& partition_map);
  void record_commit(RequestTimes times, size_t byte_count, size_t record_count,
                     const ShardMap& partition_map);
  // times.scheduled is that of the append.
  void record_first_read(RequestTimes times);
  void record_refusals(TimePoint time, uint64_t refusal_count);

  [[nodiscard]] const std::vector<ShardStatistics>& get_shards() const { return shards_; }

 private:
  TrafficStatistics& get_second(TimePoint time);
  // Adds the latency to the database's group and to the second of times.scheduled.
  void record_latency(Histogram TrafficStatistics::* histogram, RequestTimes times);
  void record_stall(RequestTimes times, uint64_t EventStatistics::* max_latency_us,
                    Histogram EventStatistics::* histogram);
  const ShardMap& update_logical_map(const ShardMap& partition_map);
  void record_split_read(size_t event_index, RequestTimes times, const PageKey& key,
                         const ShardMap& map);

  const Workload& workload_;
  const DatabaseSpec& database_;
  const MeasurementWindow& window_;
  const SharedState& shared_state_;
  Statistics& statistics_;
  ShardMap logical_map_;
  std::vector<size_t> split_event_indexes_;  // Of this database.
  std::vector<ShardStatistics> shards_;
};

}  // namespace pagestore::bench
