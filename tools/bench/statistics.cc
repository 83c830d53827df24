#include "tools/bench/statistics.h"

#include <algorithm>

namespace pagestore::bench {
namespace {

void add_event(EventStatistics& total, const EventStatistics& other) {
  total.reads_after_event.add_histogram(other.reads_after_event);
  total.commits_after_event.add_histogram(other.commits_after_event);
  total.max_read_us = std::max(total.max_read_us, other.max_read_us);
  total.max_commit_us = std::max(total.max_commit_us, other.max_commit_us);
  total.reads_before_split.add_histogram(other.reads_before_split);
  total.reads_during_split.add_histogram(other.reads_during_split);
  total.reads_in_fixed_window.add_histogram(other.reads_in_fixed_window);
  if (other.cutover_time_us) total.cutover_time_us = other.cutover_time_us;
}

template <typename T, typename Function>
void add_elements(std::vector<T>& totals, const std::vector<T>& others, Function add_element) {
  totals.resize(std::max(totals.size(), others.size()));
  for (size_t index = 0; index < others.size(); ++index) {
    std::invoke(add_element, totals[index], others[index]);
  }
}

}  // namespace

void add_traffic(TrafficStatistics& total, const TrafficStatistics& other) {
  total.reads.add_histogram(other.reads);
  total.commits.add_histogram(other.commits);
  total.appends_to_reads.add_histogram(other.appends_to_reads);
  total.failed_reads.add_histogram(other.failed_reads);
  total.fsm_reads.add_histogram(other.fsm_reads);
  total.answered_read_count += other.answered_read_count;
  total.refusal_count += other.refusal_count;
  total.log_bytes += other.log_bytes;
  total.record_count += other.record_count;
  total.append_count += other.append_count;
  total.max_ingest_lag_us = std::max(total.max_ingest_lag_us, other.max_ingest_lag_us);
}

void Statistics::add_statistics(const Statistics& other) {
  add_elements(reads_by_class, other.reads_by_class, &Histogram::add_histogram);
  add_elements(traffic_by_group, other.traffic_by_group, add_traffic);
  add_elements(traffic_by_second, other.traffic_by_second, add_traffic);
  add_elements(events, other.events, add_event);
  databases.insert(databases.end(), other.databases.begin(), other.databases.end());
  ingest_lag.add_histogram(other.ingest_lag);
  send_delay.add_histogram(other.send_delay);
  timely_read_count += other.timely_read_count;
  page_count += other.page_count;
  refusal_count += other.refusal_count;
  late_append_count += other.late_append_count;
  failed_writer_count += other.failed_writer_count;
  for (const std::string& message : other.error_messages) add_error_message(message);
}

void Statistics::add_error_message(std::string message) {
  constexpr size_t kMaxMessages = 5;
  if (error_messages.size() < kMaxMessages) error_messages.push_back(std::move(message));
}

}  // namespace pagestore::bench
