#pragma once

#include <deque>

#include "tools/bench/driver_context.h"
#include "tools/generator/model/random.h"

namespace pagestore::bench {

// Sends one database's reads on their schedule, whether or not earlier ones have been answered.
class ReadDriver {
 public:
  ReadDriver(DriverContext& context, const DatabaseSpec& spec, Database& database,
             Recorder& recorder);

  // Makes lsn the newest acknowledged LSN. probes hold at lsn.
  void publish_acknowledgement(Lsn lsn, generator::ProbeSet probes);
  // Measures the time from scheduled_time to the answer of the next read of an appended page.
  void add_unread_append(TimePoint scheduled_time);
  // Starts the schedules, after the first acknowledgement.
  void start_reads();
  [[nodiscard]] bool is_finished() const { return tasks_.get_task_count() == 0; }

  // Returns when every shard that owns lsn has answered a size read at lsn.
  Task<Status> wait_for_all_shards(Lsn lsn);

 private:
  struct Acknowledgement {
    TimePoint time;
    Lsn lsn;
    generator::ProbeSet probes;
    std::array<uint32_t, generator::kProbeKindCount> used_probe_counts{};
    uint32_t used_scan_count = 0;
  };

  Task<> run_schedule(ReadClass read_class);
  void send_read(ReadClass read_class, TimePoint scheduled_time);
  Acknowledgement& choose_acknowledgement(ReadClass read_class, TimePoint now);
  generator::ProbeKind choose_probe_kind(ReadClass read_class);
  Task<> read_key(ReadClass read_class, TimePoint scheduled_time, generator::Probe probe, Lsn lsn,
                  std::vector<TimePoint> append_times);
  Task<> read_scan(TimePoint scheduled_time, std::vector<generator::Probe> probes, Lsn lsn);
  Task<> sample_ingest_lag(TimePoint acknowledgement_time, Lsn lsn);
  void finish_read(ReadClass read_class, TimePoint scheduled_time, size_t page_count,
                   const PageKey& key, Lsn lsn);
  void report_failure(const PageKey& key, Lsn lsn, const Error& error);

  DriverContext& context_;
  const DatabaseSpec& spec_;
  Database& database_;
  Recorder& recorder_;
  generator::Random random_;
  Duration kept_history_;
  std::deque<Acknowledgement> acknowledgements_;  // Oldest first.
  std::vector<TimePoint> unread_append_times_;
  uint64_t recorded_refusal_count_ = 0;
  uint64_t just_acknowledged_count_ = 0;
  TimePoint next_lag_sample_time_ = TimePoint::max();
  size_t outstanding_read_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace pagestore::bench
