// Tests of IoScheduler and IoWindow on a modelled resource, in virtual time.
#include "runtime/io_scheduler.h"

#include <gtest/gtest.h>

#include "runtime/synchronization.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

constexpr IoWindowOptions kStoreOptions{16 * kMiB, 512 * kMiB, 256 * kKiB, 50ms};

// Transfers the bytes of one operation after another. Their further latencies overlap.
struct Resource {
  double bytes_per_second = 1e9;
  Duration latency = 100us;
  Duration max_jitter{};
  TimePoint idle_time{};
};

struct Totals {
  size_t byte_count = 0;
  std::vector<Duration> latencies;  // Including the wait for the permit.

  [[nodiscard]] Duration get_p99() {
    std::ranges::sort(latencies);
    return latencies.at(latencies.size() * 99 / 100);
  }
};

class IoSchedulerTest : public testing::Test {
 protected:
  IoScheduler& add_scheduler(const IoWindowOptions& options = {}) {
    return schedulers_.emplace_back(scheduler_, options);
  }

  Totals& start_load(IoScheduler& io, IoClass io_class, size_t byte_count, size_t task_count) {
    Totals& totals = totals_.emplace_back();
    for (size_t index = 0; index < task_count; ++index) {
      tasks_.spawn(repeat_operation(io, io_class, byte_count, totals));
    }
    return totals;
  }

  Task<> repeat_operation(IoScheduler& io, IoClass io_class, size_t byte_count, Totals& totals) {
    while (true) {
      const TimePoint request_time = scheduler_.get_time();
      IoScheduler::Permit permit = co_await io.acquire_bytes(io_class, byte_count);
      const TimePoint now = scheduler_.get_time();
      const std::chrono::duration<double> transfer_duration(static_cast<double>(byte_count) /
                                                            resource_.bytes_per_second);
      resource_.idle_time = std::max(resource_.idle_time, now) +
                            std::chrono::duration_cast<Duration>(transfer_duration);
      const Duration jitter(scheduler_.get_random() % (resource_.max_jitter.count() + 1));
      co_await sleep_for(scheduler_, resource_.idle_time - now + resource_.latency + jitter);
      permit.record_completion();
      totals.byte_count += byte_count;
      totals.latencies.push_back(scheduler_.get_time() - request_time);
    }
  }

  // Discards the totals of one duration, and keeps those of a second one.
  void measure_for(Duration duration) {
    simulator_.run_for(duration);
    for (Totals& totals : totals_) totals = {};
    simulator_.run_for(duration);
    measured_seconds_ = std::chrono::duration<double>(duration).count();
    for (Totals& totals : totals_) {
      fmt::print("utilization={:.3f} p99_us={}\n", get_utilization(totals), totals.get_p99() / 1us);
    }
  }

  [[nodiscard]] double get_utilization(const Totals& totals) const {
    return static_cast<double>(totals.byte_count) / measured_seconds_ / resource_.bytes_per_second;
  }

  Simulator simulator_;
  Scheduler& scheduler_ = simulator_.add_node("node").get_runtime();
  Resource resource_;
  double measured_seconds_ = 0;
  std::list<IoScheduler> schedulers_;
  std::list<Totals> totals_;
  TaskGroup tasks_;
};

TEST_F(IoSchedulerTest, HigherClassDoesNotWaitForALowerOne) {
  IoScheduler& io = add_scheduler();
  auto large = std::optional(io.acquire_bytes(IoClass::kBackground, 64 * kMiB));
  EXPECT_TRUE(large->is_ready());
  std::ignore = io.acquire_bytes(IoClass::kBackground, kMiB);  // Cancelled.
  const auto background = io.acquire_bytes(IoClass::kBackground, 1);
  EXPECT_FALSE(background.is_ready());
  EXPECT_TRUE(io.acquire_bytes(IoClass::kRecovery, kMiB).is_ready());
  large.reset();
  EXPECT_TRUE(background.is_ready());
  EXPECT_EQ(io.get_active_bytes(IoClass::kBackground), IoWindowOptions().min_operation_bytes);
  EXPECT_EQ(io.get_waiting_bytes(IoClass::kBackground), 0);
}

TEST_F(IoSchedulerTest, BackgroundUsesTheDeviceWithoutALongQueue) {
  IoScheduler& io = add_scheduler();
  const Totals& background = start_load(io, IoClass::kBackground, 128 * kKiB, 512);
  Totals& reads = start_load(io, IoClass::kRead, 8 * kKiB, 1);
  measure_for(1s);
  EXPECT_GT(get_utilization(background), 0.9);
  EXPECT_LT(reads.get_p99(), 2500us);
}

TEST_F(IoSchedulerTest, WithoutTheWindowReadsWaitForAllBackgroundBytes) {
  IoScheduler& io = add_scheduler({kGiB, kGiB});
  start_load(io, IoClass::kBackground, 128 * kKiB, 512);
  Totals& reads = start_load(io, IoClass::kRead, 8 * kKiB, 1);
  measure_for(1s);
  EXPECT_GT(reads.get_p99(), 60ms);
}

TEST_F(IoSchedulerTest, OverloadOfReadsLeavesEachLowerClassItsShare) {
  IoScheduler& io = add_scheduler();
  const Totals& reads = start_load(io, IoClass::kRead, 32 * kKiB, 512);
  const Totals& flush = start_load(io, IoClass::kFlush, 32 * kKiB, 512);
  const Totals& recovery = start_load(io, IoClass::kRecovery, 32 * kKiB, 512);
  const Totals& background = start_load(io, IoClass::kBackground, 32 * kKiB, 512);
  measure_for(500ms);
  EXPECT_GT(get_utilization(reads), 0.6);
  EXPECT_GT(get_utilization(flush), 0.15);
  EXPECT_GT(get_utilization(recovery), 0.07);
  EXPECT_GT(get_utilization(background), 0.03);
}

TEST_F(IoSchedulerTest, LoopsThatStartOneAfterAnotherShareADevice) {
  Totals& reads = start_load(add_scheduler(), IoClass::kRead, 8 * kKiB, 1);
  std::vector<const Totals*> loads;
  for (int index = 0; index < 4; ++index) {
    loads.push_back(&start_load(add_scheduler(), IoClass::kBackground, 128 * kKiB, 128));
    simulator_.run_for(200ms);
  }
  measure_for(2s);
  for (const Totals* load : loads) EXPECT_GT(get_utilization(*load), 0.2);
  EXPECT_LT(reads.get_p99(), 5ms);
}

TEST_F(IoSchedulerTest, StoreKeepsItsThroughputWhenItsLatencyRises) {
  resource_ = {.latency = 20ms, .max_jitter = 30ms};
  const Totals& uploads = start_load(add_scheduler(kStoreOptions), IoClass::kFlush, kMiB, 1024);
  measure_for(5s);
  EXPECT_GT(get_utilization(uploads), 0.9);
  resource_.latency = 200ms;
  measure_for(15s);
  EXPECT_GT(get_utilization(uploads), 0.9);
}

}  // namespace
}  // namespace pagestore
