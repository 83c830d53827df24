// What a generator measures. Histograms hold microseconds, and cover the requests that were
// scheduled during the measurement.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sharding/shard_map.h"
#include "tools/bench/histogram.h"

namespace pagestore::bench {

struct TrafficStatistics {
  Histogram reads;
  Histogram commits;
  Histogram appends_to_reads;  // From an append's scheduled time to the answer of its first read.
  Histogram failed_reads;      // A subset of reads.
  Histogram fsm_reads;         // Those of the class fsm_page.
  uint64_t answered_read_count = 0;  // Only by second, by the time of the answer.
  uint64_t refusal_count = 0;        // Likewise.
  uint64_t log_bytes = 0;            // By the time of the acknowledgement, like the next two.
  uint64_t record_count = 0;
  uint64_t append_count = 0;
  uint64_t max_ingest_lag_us = 0;  // Only by second.
};

struct ShardStatistics {
  ShardId shard_id = ShardId::kNone;
  Histogram reads;
};

struct DatabaseStatistics {
  std::string name;
  Lsn end_lsn;
  std::vector<ShardStatistics> shards;  // shards[i].shard_id is i + 1.
};

struct EventStatistics {
  // Of the requests that were outstanding between this event and the next.
  uint64_t max_read_us = 0;
  uint64_t max_commit_us = 0;
  // Of the requests that were outstanding in the five seconds from this event.
  Histogram reads_after_event;
  Histogram commits_after_event;
  // Just-acknowledged reads of a splitting shard's keys, before the split, from its start to two
  // seconds after its cutover, and from its start for ten seconds.
  Histogram reads_before_split;
  Histogram reads_during_split;
  Histogram reads_in_fixed_window;
  std::optional<uint64_t> cutover_time_us;  // When the writer first saw the cutover.
};

struct Statistics {
  std::vector<Histogram> reads_by_class;
  std::vector<TrafficStatistics> traffic_by_group;
  std::vector<TrafficStatistics> traffic_by_second;
  std::vector<EventStatistics> events;
  std::vector<DatabaseStatistics> databases;  // Those with DatabaseSpec::has_shard_figures.
  Histogram ingest_lag;
  Histogram send_delay;            // From the scheduled to the actual send time of a read.
  uint64_t timely_read_count = 0;  // Answered by the end of the measurement.
  uint64_t page_count = 0;         // Of those reads.
  uint64_t refusal_count = 0;
  uint64_t late_append_count = 0;  // Not generated yet when due.
  uint64_t failed_writer_count = 0;
  std::vector<std::string> error_messages;  // The first few.

  void add_statistics(const Statistics& other);
  void add_error_message(std::string message);
};

void add_traffic(TrafficStatistics& total, const TrafficStatistics& other);

}  // namespace pagestore::bench
