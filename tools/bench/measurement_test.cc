#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tools/bench/answer_checker.h"
#include "tools/bench/append_pipeline.h"
#include "tools/bench/arrival_schedule.h"
#include "tools/bench/recorder.h"
#include "tools/generator/compute.h"

namespace pagestore::bench {
namespace {

TEST(HistogramTest, QuantilesOfMergedHistogramsAreNeverLowAndWithinTwoPercent) {
  std::array<Histogram, 2> halves;
  for (uint64_t value = 1; value <= 1'000'000; ++value) halves[value % 2].add_value(value);
  halves[0].add_histogram(halves[1]);
  for (const double fraction : {0.0001, 0.001, 0.5, 0.99, 0.999}) {
    EXPECT_GE(halves[0].get_quantile(fraction), fraction * 1e6);
    EXPECT_LE(halves[0].get_quantile(fraction), fraction * 1e6 * 1.016);
  }
  EXPECT_EQ(halves[0].get_quantile(1), 1'000'000);
}

TEST(ArrivalScheduleTest, EachSecondHasTheRateAndGapsAreExponential) {
  ArrivalSchedule schedule({{{0, 5000}}}, -0.5, 2, generator::Random(1, 0));
  std::map<double, int> counts_by_second;
  int long_gap_count = 0;
  double previous_time = -0.5;
  while (const auto time = schedule.take_next_time()) {
    ASSERT_GE(*time, previous_time);
    ++counts_by_second[std::floor(*time)];
    long_gap_count += *time - std::exchange(previous_time, *time) > 2.0 / 5000;
  }
  EXPECT_NEAR(counts_by_second[-1], 2500, 150);
  EXPECT_EQ(counts_by_second[0], 5000);
  EXPECT_EQ(counts_by_second[1], 5000);
  EXPECT_NEAR(long_gap_count, 12'500 * std::exp(-2), 150);
}

TEST(ArrivalScheduleTest, EachSecondFollowsTheRateCurve) {
  ArrivalSchedule schedule({{{1, 10}, {1, 500}, {2, 500}, {4, 100}}}, 0, 5,
                           generator::Random(1, 0));
  std::vector<int> counts_by_second(5);
  while (const auto time = schedule.take_next_time()) ++counts_by_second[std::floor(*time)];
  EXPECT_THAT(counts_by_second, testing::ElementsAre(10, 500, 400, 200, 100));
}

TEST(AnswerCheckerTest, CountsAFlippedBitAStalePageAndAWrongSize) {
  generator::Compute compute({});
  while (!compute.is_preloaded()) (void)compute.generate_append(kMiB);
  const PageKey stale_key{compute.list_forks().front().relation, Fork::kMain, 0};
  const Page stale_page = compute.get_page(stale_key);
  const generator::Append append =
      compute.generate_append(kMiB, {.scan_count = 1, .pages_per_scan = 1000});
  const generator::Probe probe = append.probes.scans.at(0).at(0);
  Page page = compute.get_page(probe.key);
  const generator::Probe size_probe{make_size_key(probe.key.get_fork_id()), 0};

  LiveCounters counters;
  AnswerChecker checker(counters);
  const auto count_wrong_reads = [&](const generator::Probe& read, decltype(Answer::value) value) {
    checker.submit_answer({"a", append.end_lsn, read, std::move(value)});
    checker.check_queued_answers();
    return counters.wrong_reads.load();
  };
  EXPECT_EQ(count_wrong_reads(probe, Buffer::copy_from(page)), 0);
  EXPECT_EQ(count_wrong_reads(size_probe, ForkSize{true, 0}), 0);
  page.back() ^= 1;
  EXPECT_EQ(count_wrong_reads(probe, Buffer::copy_from(page)), 1);
  EXPECT_EQ(count_wrong_reads(probe, Buffer::copy_from(stale_page)), 2);
  EXPECT_EQ(count_wrong_reads(probe, Buffer()), 3);
  EXPECT_EQ(count_wrong_reads(size_probe, ForkSize{true, 1}), 4);
  EXPECT_EQ(count_wrong_reads(size_probe, ForkSize{false, 0}), 5);
  EXPECT_EQ(counters.checked_reads, 7);
  EXPECT_THAT(checker.get_messages().at(0), testing::HasSubstr(to_string(probe.key)));
}

uint32_t compute_pipeline_crc(const Workload& workload, size_t thread_count) {
  const DatabaseSpec database = list_databases(workload).at(0);
  AppendPipeline pipeline(workload, database);
  std::vector<BackgroundJob> jobs;
  pipeline.add_jobs(jobs);
  pipeline.start_jobs();
  const BackgroundPool pool(std::move(jobs), thread_count, 100us);
  uint32_t crc = 0;
  for (uint64_t tick_count = 0; tick_count <= pipeline.get_last_tick();) {
    if (const std::optional<PlannedAppend> planned = pipeline.take_append()) {
      crc = compute_crc32c(planned->append.chunk.bytes, crc);
      tick_count += planned->is_preload ? 0 : 1;
    }
  }
  return crc;
}

TEST(AppendPipelineTest, LogDoesNotDependOnTheThreadCount) {
  const char* text =
      "duration_seconds = 1\n[[databases]]\nname = 'a'\nsize_mib = 5\nthreads = 3\n"
      "log_mb_per_s = 2\nreads.just_acknowledged = 1000";
  Workload workload = parse_workload(text, "w").value();
  const uint32_t crc = compute_pipeline_crc(workload, 1);
  EXPECT_EQ(compute_pipeline_crc(workload, 4), crc);
  ++workload.seed;
  EXPECT_NE(compute_pipeline_crc(workload, 4), crc);
}

class RecorderTest : public testing::Test {
 protected:
  [[nodiscard]] RequestTimes make_times(double scheduled_seconds, Duration latency) const {
    const TimePoint time = window.get_time_at(scheduled_seconds);
    return {time, time + latency};
  }
  void record_read(double scheduled_seconds, Duration latency, ShardId shard_id = ShardId{1}) {
    PageKey key;
    while (!map.find_shard(shard_id)->range.contains(compute_stripe_hash(key, 1))) ++key.block;
    recorder.record_read(ReadClass::kJustAcknowledged, make_times(scheduled_seconds, latency), 1,
                         key, Lsn{1}, map);
  }

  const Workload workload =
      parse_workload(
          "[[databases]]\nname = 'a'\n[[timeline]]\nat_seconds = 10\naction = 'split'\n"
          "[[timeline]]\nat_seconds = 20\naction = 'kill'\nrole = 'etcd'",
          "w")
          .value();
  const DatabaseSpec database = list_databases(workload).at(0);
  const MeasurementWindow window{TimePoint(100s), TimePoint(130s)};
  const SharedState shared_state{};
  Statistics statistics = make_empty_statistics(workload);
  Recorder recorder{workload, database, window, shared_state, statistics};
  ShardMap map = make_initial_map(2, 1).value();
};

TEST_F(RecorderTest, SplitWindowEndsTwoSecondsAfterTheCutover) {
  record_read(-1, 9ms);
  record_read(9.9, 8ms);
  record_read(10.1, 1ms);
  record_read(10.1, 7ms, ShardId{2});
  map.shards[0].state = ShardState::kSealed;
  ++map.version;
  recorder.record_commit(make_times(14, 0ms), 100, 1, map);
  record_read(15.9, 2ms);
  record_read(16.1, 6ms);
  EXPECT_EQ(statistics.events[0].reads_before_split.count, 1);
  EXPECT_EQ(statistics.events[0].reads_during_split.count, 2);
  EXPECT_EQ(statistics.events[0].reads_during_split.max_value, 2000);
  EXPECT_EQ(statistics.traffic_by_group[0].reads.count, 5);
  EXPECT_EQ(recorder.get_shards().at(1).reads.max_value, 7000);
}

TEST_F(RecorderTest, FixedSplitWindowDoesNotDependOnTheCutover) {
  map.shards[0].state = ShardState::kSealed;
  ++map.version;
  recorder.record_commit(make_times(10.1, 0ms), 100, 1, map);
  for (const double seconds : {9.9, 10.1, 19.9, 20.1}) record_read(seconds, 1ms);
  EXPECT_EQ(statistics.events[0].reads_during_split.count, 1);
  EXPECT_EQ(statistics.events[0].reads_in_fixed_window.count, 2);
}

TEST_F(RecorderTest, GoodputCountsOnlyAnswersInTheSecondOfTheirArrival) {
  record_read(-0.5, 2s);
  recorder.record_read(ReadClass::kSize, make_times(1.1, 5ms), /*page_count=*/0, {}, Lsn{1}, map);
  EXPECT_EQ(statistics.traffic_by_second[0].answered_read_count, 0);
  EXPECT_EQ(statistics.traffic_by_second[1].answered_read_count, 1);
  EXPECT_EQ(statistics.traffic_by_second[1].failed_reads.max_value, 5000);
}

TEST_F(RecorderTest, StallBelongsToEachEventDuringWhichTheRequestWasOutstanding) {
  record_read(1, 5s);
  record_read(19.5, 1s);
  record_read(21, 2s);
  EXPECT_EQ(statistics.events[0].max_read_us, 1'000'000);
  EXPECT_EQ(statistics.events[1].max_read_us, 2'000'000);
}

}  // namespace
}  // namespace pagestore::bench
