#include "object_store/request_pacer.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

// 32 callers and a server with a token bucket of a tenth of a second.
class RequestPacerTest : public testing::Test {
 protected:
  RequestPacerTest() {
    for (int index = 0; index < 32; ++index) callers.spawn(send_requests());
  }

  Task<> send_requests() {
    while (co_await pacer.wait_for_slot(kNoDeadline)) {
      const TimePoint now = runtime.get_time();
      const std::chrono::duration<double> elapsed = now - std::exchange(refill_time, now);
      token_count = std::min(server_rate / 10, token_count + elapsed.count() * server_rate);
      const bool is_accepted = token_count >= 1 && runtime.get_random() % 100 >= refused_percent;
      if (is_accepted) --token_count;
      co_await sleep_for(runtime, 20ms);
      ++(is_accepted ? accepted_count : refused_count);
      is_accepted ? pacer.record_success() : pacer.record_throttling(now);
    }
  }

  void run_phase(double rate, Duration duration) {
    server_rate = rate;
    accepted_count = refused_count = 0;
    simulator.run_for(duration);
  }

  Simulator simulator;
  Runtime& runtime = simulator.add_node("client").get_runtime();
  RequestPacer pacer{runtime};
  double server_rate = 1e6;
  uint64_t refused_percent = 0;  // At any rate.
  double token_count = 1e5;
  TimePoint refill_time = runtime.get_time();
  int accepted_count = 0;
  int refused_count = 0;
  TaskGroup callers;
};

TEST_F(RequestPacerTest, RateFollowsTheLimitOfTheServer) {
  run_phase(1e6, 1s);
  EXPECT_GT(accepted_count, 1500);
  run_phase(100, 2s);
  run_phase(100, 60s);
  EXPECT_GT(accepted_count, 0.8 * 100 * 60);
  EXPECT_LT(refused_count, accepted_count / 50);
  run_phase(1e6, 30s);
  run_phase(1e6, 1s);
  EXPECT_GT(accepted_count, 1500);
}

TEST_F(RequestPacerTest, RefusalsAtAnyRateSetNoLimit) {
  for (const uint64_t percent : {10, 1, 3, 20}) {
    refused_percent = percent;
    run_phase(1e6, 30s);
    EXPECT_GT(accepted_count, 1000 * 30) << "percent=" << percent;
    refused_percent = 0;
    run_phase(1e6, 6s);
  }
}

TEST_F(RequestPacerTest, RateFollowsALimitAfterRefusalsAtAnyRate) {
  refused_percent = 10;
  run_phase(1e6, 10s);
  refused_percent = 0;
  for (const double rate : {400, 100, 30}) {
    run_phase(rate, 5s);
    run_phase(rate, 60s);
    EXPECT_GT(accepted_count, 0.75 * rate * 60) << "rate=" << rate;
    EXPECT_LT(refused_count, accepted_count / 10) << "rate=" << rate;
  }
}

// Sets burst_duration to that of 50 requests that start idle_duration after the last refusal.
Task<> send_burst(Runtime& runtime, int refusal_count, Duration idle_duration,
                  Duration& burst_duration) {
  RequestPacer pacer(runtime);
  for (int index = 0; index < refusal_count; ++index) {
    EXPECT_TRUE(co_await pacer.wait_for_slot(kNoDeadline));
    const TimePoint send_time = runtime.get_time();
    co_await sleep_for(runtime, 20ms);
    pacer.record_throttling(send_time);
    co_await sleep_for(runtime, 20ms);
  }
  co_await sleep_for(runtime, idle_duration);
  const TimePoint start_time = runtime.get_time();
  for (int index = 0; index < 50; ++index) EXPECT_TRUE(co_await pacer.wait_for_slot(kNoDeadline));
  burst_duration = runtime.get_time() - start_time;
}

Duration measure_burst_duration(int refusal_count, Duration idle_duration) {
  Simulator simulator;
  Runtime& runtime = simulator.add_node("client").get_runtime();
  Duration burst_duration = -1s;
  TaskGroup callers;
  callers.spawn(send_burst(runtime, refusal_count, idle_duration, burst_duration));
  simulator.run_for(60s);
  return burst_duration;
}

TEST(IdleRequestPacerTest, IsolatedRefusalSetsNoLimit) {
  EXPECT_EQ(measure_burst_duration(/*refusal_count=*/1, 1ms), 0s);
}

TEST(IdleRequestPacerTest, LimitExpiresWithoutRequests) {
  EXPECT_GT(measure_burst_duration(/*refusal_count=*/3, 1ms), 4s);
  EXPECT_EQ(measure_burst_duration(/*refusal_count=*/3, 5s), 0s);
}

}  // namespace
}  // namespace pagestore
