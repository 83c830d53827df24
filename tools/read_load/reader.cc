#include "tools/read_load/reader.h"

#include <algorithm>

#include "postgres/page_mask.h"
#include "tools/bench/arrival_schedule.h"
#include "tools/bench/clock.h"

namespace pagestore::read_load {
namespace {

using generator::Probe;

// Above this, reads are sent late. Their latency still counts from the scheduled time.
constexpr size_t kMaxOutstandingReadCount = 1024;

class Reader {
 public:
  Reader(Runtime& runtime, Database& database, const ReaderOptions& options)
      : runtime_(runtime),
        database_(database),
        options_(options),
        random_(options.seed, options.thread_index) {}

  Task<ReaderStatistics> run() {
    co_await sleep_for(runtime_, options_.start_time - runtime_.get_time());
    if (options_.reads_per_second > 0) {
      co_await send_on_schedule();
    } else {
      for (size_t index = 0; index < options_.depth; ++index) tasks_.spawn(read_repeatedly(index));
    }
    co_await sleep_for(runtime_, options_.end_time - runtime_.get_time());
    while (tasks_.get_task_count() > 0) co_await sleep_for(runtime_, 1ms);
    co_return statistics_;
  }

 private:
  Task<> send_on_schedule() {
    bench::ArrivalSchedule schedule({{{0, options_.reads_per_second}}}, 0,
                                    bench::to_seconds(options_.end_time - options_.start_time),
                                    generator::Random(random_.draw_bits(), 0));
    while (const std::optional<double> seconds = schedule.take_next_time()) {
      const TimePoint scheduled_time = options_.start_time + bench::to_duration(*seconds);
      const Duration delay = scheduled_time - runtime_.get_time();
      if (delay > 0s) co_await sleep_for(runtime_, delay);
      while (tasks_.get_task_count() >= kMaxOutstandingReadCount) {
        co_await sleep_for(runtime_, 50us);
      }
      // The reads that are still unsent are later than those that have been timed.
      if (runtime_.get_time() > options_.end_time + 1s) break;
      tasks_.spawn(read_page(scheduled_time));
    }
  }

  Task<> read_repeatedly(size_t task_index) {
    size_t scan_index = options_.probes.size() *
                        (options_.thread_index * options_.depth + task_index) /
                        (options_.thread_count * options_.depth);
    for (TimePoint now = runtime_.get_time(); now < options_.end_time; now = runtime_.get_time()) {
      co_await (options_.pages_per_read == 1 ? read_page(now) : read_next_pages(now, scan_index));
      if (statistics_.failed_read_count > 0) break;
    }
  }

  // Uses each probe of a plan once while there are any, because a repetition would hit the cache.
  std::pair<Lsn, Probe> choose_probe() {
    if (options_.ingest_plan == nullptr) {
      return {options_.lsn, options_.probes[random_.draw_below(options_.probes.size())]};
    }
    const std::vector<Snapshot>& snapshots = options_.ingest_plan->snapshots;
    for (const size_t count = options_.ingest_plan->acknowledged_count;
         used_probe_counts_.size() <= count;) {
      unused_snapshot_indexes_.push_back(used_probe_counts_.size());
      used_probe_counts_.push_back(0);
    }
    while (true) {
      const size_t snapshot_index = unused_snapshot_indexes_.back();
      const Snapshot& snapshot = snapshots[snapshot_index];
      const size_t index =
          used_probe_counts_[snapshot_index]++ * options_.thread_count + options_.thread_index;
      if (index < snapshot.probes.size() || snapshot_index == 0) {
        return {snapshot.lsn, snapshot.probes[index % snapshot.probes.size()]};
      }
      unused_snapshot_indexes_.pop_back();
    }
  }

  Task<> read_page(TimePoint send_time) {
    const auto [lsn, probe] = choose_probe();
    const Result<PageData> page = co_await database_.get_page(probe.key, lsn);
    if (!page) co_return record_failure(page.error());
    record_read(send_time, 1);
    check_page(probe, lsn, *page);
  }

  Task<> read_next_pages(TimePoint send_time, size_t& scan_index) {
    const std::span<const Probe> probes = options_.probes.subspan(
        scan_index, std::min(options_.pages_per_read, options_.probes.size() - scan_index));
    scan_index = (scan_index + probes.size()) % options_.probes.size();
    std::vector<PageKey> keys(probes.size());
    std::ranges::transform(probes, keys.begin(), &Probe::key);
    const auto pages = co_await database_.get_pages(std::move(keys), options_.lsn);
    if (!pages) co_return record_failure(pages.error());
    record_read(send_time, probes.size());
    for (size_t index = 0; index < probes.size(); ++index) {
      check_page(probes[index], options_.lsn, pages->at(index));
    }
  }

  void record_read(TimePoint send_time, size_t page_count) {
    if (send_time < options_.measurement_time) return;
    const TimePoint now = runtime_.get_time();
    statistics_.latency_us.add_value(bench::to_microseconds(now - send_time));
    if (now <= options_.end_time) statistics_.page_count += page_count;
  }

  void record_failure(const Error& error) {
    ++statistics_.failed_read_count;
    if (statistics_.first_error.empty()) statistics_.first_error = to_string(error);
  }

  void check_page(const Probe& probe, Lsn lsn, const PageData& page) {
    const auto& bytes = *reinterpret_cast<const Page*>(page.bytes.data());
    if (postgres::compute_page_digest(probe.key.fork, bytes) == probe.expected_value) return;
    ++statistics_.wrong_page_count;
    if (statistics_.first_error.empty()) {
      statistics_.first_error = fmt::format("wrong page: key={} lsn={}", probe.key, lsn);
    }
  }

  Runtime& runtime_;
  Database& database_;
  const ReaderOptions& options_;
  generator::Random random_;
  std::vector<size_t> used_probe_counts_;  // For each acknowledged snapshot of the plan.
  std::vector<size_t> unused_snapshot_indexes_;
  ReaderStatistics statistics_;
  TaskGroup tasks_;
};

}  // namespace

void ReaderStatistics::add_statistics(const ReaderStatistics& other) {
  page_count += other.page_count;
  latency_us.add_histogram(other.latency_us);
  wrong_page_count += other.wrong_page_count;
  failed_read_count += other.failed_read_count;
  if (first_error.empty()) first_error = other.first_error;
}

Task<Result<ReaderStatistics>> run_reader(Runtime& runtime, Client& client, ReaderOptions options) {
  CO_ASSIGN_OR_RETURN(const auto database, co_await client.open_database(options.database_name));
  Reader reader(runtime, *database, options);
  co_return co_await reader.run();
}

}  // namespace pagestore::read_load
