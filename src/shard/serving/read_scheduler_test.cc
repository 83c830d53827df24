#include "shard/serving/read_scheduler.h"

#include <gtest/gtest.h>

#include <map>

namespace pagestore {
namespace {

constexpr ReadScheduler::FlowId kBusyFlow{DatabaseId{1}};
constexpr ReadScheduler::FlowId kOtherFlow{DatabaseId{2}};
constexpr ReadScheduler::Options kOptions;

// An event loop whose clock advances when a callback uses CPU time. A poll runs the timers that
// were due before it, so a timer also stands for the arrival of a request or a device's completion.
class ModelLoop final : public Scheduler {
 public:
  TimePoint get_time() override { return time_; }
  uint64_t get_unix_time_ms() override { return 0; }
  uint64_t get_random() override { return 0; }
  void post(Callback callback) override { posted_callbacks_.push_back(std::move(callback)); }
  TimerId start_timer(Duration delay, Callback callback) override {
    timers_.emplace(std::pair(time_ + delay, ++timer_count_), std::move(callback));
    return TimerId{timer_count_};
  }
  void cancel_timer(TimerId id) override {
    std::erase_if(timers_, [&](const auto& timer) { return TimerId{timer.first.second} == id; });
  }
  void offload(Callback /*work*/, Callback /*completion*/) override { FAIL(); }
  Duration get_backlog_duration() override { return backlog_duration; }

  Duration backlog_duration{};

  void use_cpu(Duration duration) { time_ += duration; }
  void run_for(Duration duration) {
    for (const TimePoint end_time = time_ + duration; time_ < end_time;) {
      for (; !posted_callbacks_.empty(); posted_callbacks_.pop_front()) posted_callbacks_.front()();
      time_ = std::clamp(timers_.empty() ? end_time : timers_.begin()->first.first, time_,
                         std::max(time_, end_time));
      if (!timers_.empty() && timers_.begin()->first.first <= time_) {
        timers_.extract(timers_.begin()).mapped()();
      }
    }
  }

 private:
  TimePoint time_{1h};
  std::deque<Callback> posted_callbacks_;
  std::map<std::pair<TimePoint, uint64_t>, Callback> timers_;
  uint64_t timer_count_ = 0;
};

struct Load {
  ReadScheduler::FlowId flow_id;
  Duration cpu_time = 3us;
  Duration device_time{};
  Duration pause{};           // Between a reply and the next request.
  Duration transport_time{};  // If not 0, each read is a request that takes this long to arrive.

  size_t read_count = 0;
  Duration max_wait{};
  size_t pending_count = 0;
  size_t max_pending_count = 0;
};

class ReadSchedulerTest : public testing::Test {
 protected:
  void start_load(Load& load, size_t depth) {
    for (size_t index = 0; index < depth; ++index) tasks.spawn(read_repeatedly(load));
  }

  Task<> read_repeatedly(Load& load) {
    while (true) {
      const TimePoint arrival_time = loop.get_time() + load.pause;
      co_await sleep_for(loop, load.pause);
      if (load.transport_time > 0s) {
        loop.use_cpu(load.transport_time);
        EXPECT_TRUE(scheduler.admit_request(load.flow_id, loop.get_time() + 1min));
      }
      const ReadScheduler::Slot slot = co_await scheduler.wait_for_turn(load.flow_id);
      load.max_wait = std::max(load.max_wait, loop.get_time() - arrival_time);
      loop.use_cpu(load.cpu_time);
      load.max_pending_count = std::max(load.max_pending_count, ++load.pending_count);
      if (load.device_time > 0s) co_await sleep_for(loop, load.device_time);
      --load.pending_count;
      ++load.read_count;
    }
  }

  ModelLoop loop;
  ReadScheduler scheduler{loop, kOptions};
  Load busy{kBusyFlow};
  Load other{kOtherFlow};
  TaskGroup tasks;
};

TEST_F(ReadSchedulerTest, SparseFlowWaitsForOneQuantumBehindAnyBacklog) {
  other.pause = 197us;
  start_load(other, 1);
  loop.run_for(1ms);
  start_load(busy, 2000);
  loop.run_for(100ms);
  EXPECT_LE(other.max_wait, kOptions.shared_limits.quantum + busy.cpu_time);
  EXPECT_GT(other.read_count, 450);
  EXPECT_GT(busy.read_count * busy.cpu_time, 95ms);
}

TEST_F(ReadSchedulerTest, TransportOfBacklogDoesNotLengthenItsTurns) {
  other.pause = 197us;
  busy.transport_time = 8us;
  start_load(other, 1);
  start_load(busy, 500);
  loop.run_for(50ms);
  other.max_wait = {};
  loop.run_for(100ms);
  EXPECT_LT(other.max_wait, 100us);
  EXPECT_GT(busy.read_count * (busy.cpu_time + busy.transport_time), 130ms);
}

TEST_F(ReadSchedulerTest, FullQueueOfDelayedReadsRefusesNoNewRead) {
  std::vector<AdmissionQueue::Entry> entries;
  while (auto entry = scheduler.admit_request(
             {.database_id = kBusyFlow.database_id, .is_delayed = true}, kNoDeadline)) {
    entries.push_back(std::move(*entry));
  }
  EXPECT_TRUE(scheduler.admit_request(kBusyFlow, kNoDeadline));
}

TEST_F(ReadSchedulerTest, DelayedReadsInProgressAreLimitedOnlyOnSaturatedLoop) {
  busy.flow_id.is_delayed = true;
  busy.device_time = 30ms;
  loop.backlog_duration = 1s;
  start_load(busy, 500);
  loop.run_for(100ms);
  EXPECT_EQ(busy.max_pending_count, 16);
  loop.backlog_duration = 0s;
  loop.run_for(100ms);
  EXPECT_EQ(busy.max_pending_count, 500);
}

TEST_F(ReadSchedulerTest, ScanYieldsToSingleReadsOfItsOwnDatabase) {
  busy.flow_id = {kOtherFlow.database_id, /*is_batch=*/true};
  other.pause = 197us;
  start_load(other, 1);
  loop.run_for(1ms);
  start_load(busy, 100);
  loop.run_for(20ms);
  EXPECT_LE(other.max_wait, kOptions.shared_limits.quantum + busy.cpu_time);
}

TEST_F(ReadSchedulerTest, SingleReadsAreNotLimitedForBatchesOfTheirOwnDatabase) {
  other.flow_id = {kBusyFlow.database_id, /*is_batch=*/true};
  other.pause = 1ms;
  busy.device_time = 500us;
  start_load(other, 1);
  loop.run_for(5ms);
  start_load(busy, 1000);
  loop.run_for(10ms);
  EXPECT_EQ(busy.max_pending_count, kOptions.exclusive_limits.slot_count);
}

TEST_F(ReadSchedulerTest, BackloggedFlowsShareTimeRegardlessOfDepthAndCost) {
  other.cpu_time = 48us;
  start_load(other, 20);
  start_load(busy, 2000);
  loop.run_for(100ms);
  const auto get_charge_ms = [](const Load& load) {
    return 1.0 * load.read_count * (load.cpu_time + kOptions.reply_cost) / 1ms;
  };
  EXPECT_NEAR(get_charge_ms(busy), get_charge_ms(other), 2);
}

TEST_F(ReadSchedulerTest, BacklogKeepsItsShareBesideLongStepsOfOtherWork) {
  Duration step_duration{};
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): outlives its tasks.
  const auto ingest_repeatedly = [&]() -> Task<> {
    for (; true; loop.use_cpu(step_duration)) co_await yield_to_io(loop);
  };
  start_load(other, 1000);
  start_load(busy, 1000);
  loop.run_for(10ms);
  tasks.spawn(ingest_repeatedly());
  for (const Duration duration : {600us, 10000us}) {
    step_duration = duration;
    const size_t initial_read_count = busy.read_count + other.read_count;
    loop.run_for(900ms);
    EXPECT_GT((busy.read_count + other.read_count - initial_read_count) * busy.cpu_time, 250ms);
  }
  tasks.cancel_all();
}

TEST_F(ReadSchedulerTest, DeviceQueueIsShortOnlyWhileAnotherFlowReads) {
  busy.device_time = 500us;
  start_load(busy, 1000);
  loop.run_for(10ms);
  EXPECT_EQ(busy.max_pending_count, kOptions.exclusive_limits.slot_count);
  other.pause = 1ms;
  start_load(other, 1);
  loop.run_for(10ms);
  busy.max_pending_count = 0;
  loop.run_for(10ms);
  EXPECT_EQ(busy.max_pending_count, kOptions.shared_limits.slot_count);
  other.pause = 1h;
  loop.run_for(kOptions.sharing_duration + 10ms);
  EXPECT_EQ(busy.max_pending_count, kOptions.exclusive_limits.slot_count);
}

TEST_F(ReadSchedulerTest, ReadsThatWaitForLongDoNotBlockTheirFlow) {
  busy.device_time = 1h;
  start_load(busy, 1000);
  loop.run_for(100ms);
  EXPECT_EQ(busy.pending_count, 1000);
}

TEST_F(ReadSchedulerTest, CancelledWaitersLeaveNoSlotsOrTurnsBehind) {
  busy.device_time = 500us;
  start_load(busy, 1000);
  loop.run_for(1ms);
  tasks.cancel_all();
  other.flow_id = kBusyFlow;
  other.pause = 100us;
  start_load(other, 1);
  loop.run_for(1ms);
  EXPECT_EQ(other.max_wait, 0us);
  EXPECT_GT(other.read_count, 0);
}

}  // namespace
}  // namespace pagestore
