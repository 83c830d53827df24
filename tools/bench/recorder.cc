#include "tools/bench/recorder.h"

#include <cmath>

namespace pagestore::bench {
namespace {

constexpr Duration kSplitWindowAfterCutover = 2s;
constexpr Duration kFixedSplitWindow = 10s;
constexpr Duration kEventWindow = 5s;
// Keeps the reads that are in flight at the end from lowering the achieved rate.
constexpr Duration kCompletionGracePeriod = 50ms;

}  // namespace

Statistics make_empty_statistics(const Workload& workload) {
  Statistics statistics;
  statistics.reads_by_class.resize(kReadClassNames.size());
  statistics.traffic_by_group.resize(workload.groups.size());
  statistics.traffic_by_second.resize(static_cast<size_t>(std::ceil(workload.duration_seconds)));
  statistics.events.resize(workload.timeline.size());
  return statistics;
}

Recorder::Recorder(const Workload& workload, const DatabaseSpec& database,
                   const MeasurementWindow& window, const SharedState& shared_state,
                   Statistics& statistics)
    : workload_(workload),
      database_(database),
      window_(window),
      shared_state_(shared_state),
      statistics_(statistics) {
  for (size_t index = 0; index < workload.timeline.size(); ++index) {
    const TimelineEvent& event = workload.timeline[index];
    if (event.action == Action::kSplit && event.database_name == database.name) {
      split_event_indexes_.push_back(index);
    }
  }
}

const ShardMap& Recorder::update_logical_map(const ShardMap& partition_map) {
  if (logical_map_.version != partition_map.version) logical_map_ = partition_map.get_logical_map();
  return logical_map_;
}

void Recorder::record_read(ReadClass read_class, RequestTimes times, size_t page_count,
                           const PageKey& key, Lsn lsn, const ShardMap& partition_map) {
  const ShardMap& map = update_logical_map(partition_map);
  record_stall(times, &EventStatistics::max_read_us, &EventStatistics::reads_after_event);
  const bool is_late =
      workload_.read_timeout_seconds &&
      times.completed - times.scheduled > to_duration(*workload_.read_timeout_seconds);
  if (page_count > 0 && !is_late && window_.contains(times.completed)) {
    ++get_second(times.completed).answered_read_count;
  }
  if (!window_.contains(times.scheduled)) return;
  const uint64_t latency_us = times.get_latency_us();
  statistics_.reads_by_class[static_cast<size_t>(read_class)].add_value(latency_us);
  record_latency(&TrafficStatistics::reads, times);
  if (read_class == ReadClass::kFsmPage) record_latency(&TrafficStatistics::fsm_reads, times);
  if (page_count == 0) record_latency(&TrafficStatistics::failed_reads, times);
  if (page_count > 0 && times.completed < window_.end_time + kCompletionGracePeriod) {
    ++statistics_.timely_read_count;
    if (!key.is_size_key()) statistics_.page_count += page_count;
  }
  if (read_class == ReadClass::kJustAcknowledged) {
    for (const size_t index : split_event_indexes_) record_split_read(index, times, key, map);
  }
  if (!database_.has_shard_figures || read_class == ReadClass::kScan) return;
  // Indexed by ID, because the map loses retired shards.
  while (shards_.size() + 1 < static_cast<size_t>(map.get_next_shard_id())) {
    shards_.push_back({static_cast<ShardId>(shards_.size() + 1)});
  }
  if (const ShardInfo* owner = map.find_owner(key, lsn)) {
    shards_[static_cast<size_t>(owner->id) - 1].reads.add_value(latency_us);
  }
}

void Recorder::record_commit(RequestTimes times, size_t byte_count, size_t record_count,
                             const ShardMap& partition_map) {
  const ShardMap& map = update_logical_map(partition_map);
  record_stall(times, &EventStatistics::max_commit_us, &EventStatistics::commits_after_event);
  TrafficStatistics& group = statistics_.traffic_by_group[database_.group_index];
  record_latency(&TrafficStatistics::commits, times);
  if (window_.contains(times.completed)) {
    for (TrafficStatistics* traffic : {&group, &get_second(times.completed)}) {
      traffic->log_bytes += byte_count;
      traffic->record_count += record_count;
      ++traffic->append_count;
    }
  }
  for (const size_t index : split_event_indexes_) {
    const ShardInfo* shard = map.find_shard(workload_.timeline[index].shard_id);
    std::optional<uint64_t>& cutover_time_us = statistics_.events[index].cutover_time_us;
    if (!cutover_time_us && shard != nullptr && shard->state == ShardState::kSealed) {
      cutover_time_us = to_microseconds(times.completed - window_.start_time);
    }
  }
}

void Recorder::record_first_read(RequestTimes times) {
  record_latency(&TrafficStatistics::appends_to_reads, times);
}

void Recorder::record_refusals(TimePoint time, uint64_t refusal_count) {
  statistics_.refusal_count += refusal_count;
  if (window_.contains(time)) get_second(time).refusal_count += refusal_count;
}

void Recorder::record_latency(Histogram TrafficStatistics::* histogram, RequestTimes times) {
  if (!window_.contains(times.scheduled)) return;
  (statistics_.traffic_by_group[database_.group_index].*histogram)
      .add_value(times.get_latency_us());
  (get_second(times.scheduled).*histogram).add_value(times.get_latency_us());
}

TrafficStatistics& Recorder::get_second(TimePoint time) {
  return statistics_.traffic_by_second[(time - window_.start_time) / 1s];
}

void Recorder::record_stall(RequestTimes times, uint64_t EventStatistics::* max_latency_us,
                            Histogram EventStatistics::* histogram) {
  const std::vector<TimelineEvent>& timeline = workload_.timeline;
  TimePoint end_time = TimePoint::max();
  for (size_t index = timeline.size(); index-- > 0;) {
    const TimePoint start_time = window_.get_time_at(timeline[index].at_seconds);
    const bool is_in_window = times.scheduled < start_time + kEventWindow;
    if (times.scheduled >= end_time && !is_in_window) break;
    if (times.completed >= start_time) {
      EventStatistics& event = statistics_.events[index];
      if (is_in_window) (event.*histogram).add_value(times.get_latency_us());
      if (times.scheduled < end_time) {
        event.*max_latency_us = std::max(event.*max_latency_us, times.get_latency_us());
      }
    }
    // Simultaneous events share one interval.
    if (index > 0 && timeline[index - 1].at_seconds < timeline[index].at_seconds) {
      end_time = start_time;
    }
  }
}

void Recorder::record_split_read(size_t event_index, RequestTimes times, const PageKey& key,
                                 const ShardMap& map) {
  const TimelineEvent& event = workload_.timeline[event_index];
  const ShardInfo* shard = map.find_shard(event.shard_id);
  if (shard == nullptr || !shard->range.contains(compute_stripe_hash(key, map.stripe_size_pages))) {
    return;
  }
  EventStatistics& statistics = statistics_.events[event_index];
  if (times.scheduled < window_.get_time_at(event.at_seconds)) {
    statistics.reads_before_split.add_value(times.get_latency_us());
    return;
  }
  if (times.scheduled < window_.get_time_at(event.at_seconds) + kFixedSplitWindow) {
    statistics.reads_in_fixed_window.add_value(times.get_latency_us());
  }
  // Without writes, the cutover is known only from the end of the split.
  TimePoint cutover_time = times.scheduled;
  if (statistics.cutover_time_us) {
    cutover_time = window_.start_time + std::chrono::microseconds(*statistics.cutover_time_us);
  } else if (const int64_t finish_time = shared_state_.event_finish_times[event_index]) {
    cutover_time = TimePoint(Duration(finish_time));
  }
  if (times.scheduled <= cutover_time + kSplitWindowAfterCutover) {
    statistics.reads_during_split.add_value(times.get_latency_us());
  }
}

}  // namespace pagestore::bench
