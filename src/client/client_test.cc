// The client against scripted servers in the simulator: deadlines, failover, probes and the budget.
#include "client/client.h"

#include <gmock/gmock.h>

#include "client/insert_lsn_reader.h"
#include "protocol/route_copy_messages.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

using testing::HasSubstr;

constexpr Lsn kReplayedLsn{1000};
constexpr Lsn kFutureLsn{2000};

// Answers as a controller, a log leader and a shard replica.
class ScriptedServer {
 public:
  ScriptedServer(Simulator& simulator, const std::string& name, const DatabaseRoute& route)
      : node(simulator.add_node(name)), address(name + ":1"), route_(route) {
    start();
  }

  void start() {
    endpoint_ = RpcEndpoint::create(node.get_runtime());
    CHECK(endpoint_->listen(address));
    endpoint_->handle_request<GetSizesRequest>(
        tasks_, [this](const auto& request, const auto&) { return read_sizes(request.target); });
    endpoint_->handle_request<GetRouteRequest>(tasks_, [this](const auto& request, const auto&) {
      return await_route(request.known_revision);
    });
    endpoint_->handle_request<GetRouteCopyRequest>(
        tasks_, [this](auto, const auto&) { return reply_with<DatabaseRoute>(route_); });
    endpoint_->handle_request<GetLogStatusRequest>(
        tasks_, [](auto, const auto&) { return reply_with<LogStatus>(LogStatus{}); });
    endpoint_->handle_request<OpenWriterRequest>(tasks_, [](auto, const auto&) {
      return reply_with<OpenWriterRequest::Response>(
          OpenWriterRequest::Response{.is_opened = true});
    });
    endpoint_->handle_request<CompressibleAppendRequest>(tasks_, [](const auto&, const auto&) {
      return reply_with<CompressibleAppendRequest::Response>({});
    });
  }

  void kill() {
    node.crash(CrashKind::kProcessKill, [this] {
      tasks_.cancel_all();
      endpoint_.reset();
    });
  }

  void refuse_leases(const Error& error) {
    endpoint_->handle_request<OrderedRequest<LeaseLsnRequest>>(
        tasks_, [error](auto, const auto&) { return reply_with<EmptyResponse>(Failure(error)); });
  }

  SimulatedNode& node;
  const Address address;
  Lsn replayed_lsn = kReplayedLsn;
  Duration read_duration{};
  bool is_cold = false;
  std::optional<ErrorCode> refusal_code;
  std::optional<Duration> refusal_delay;
  size_t max_running_count = SIZE_MAX;  // Further reads are refused with kOverloaded.
  size_t request_count = 0;
  size_t executed_count = 0;
  size_t route_request_count = 0;

 private:
  template <typename T>
  static Task<Result<T>> reply_with(Result<T> result) {
    co_return result;
  }

  Task<Result<DatabaseRoute>> await_route(uint64_t known_revision) {
    ++route_request_count;
    Runtime& runtime = node.get_runtime();
    const TimePoint deadline = runtime.get_time() + GetRouteRequest::kMaxWait;
    while (route_.revision == known_revision && runtime.get_time() < deadline) {
      co_await sleep_for(runtime, 20ms);
    }
    co_return route_;
  }

  Task<Result<GetSizesRequest::Response>> read_sizes(ReadTarget target) {
    ++request_count;
    if (refusal_delay) co_await sleep_for(node.get_runtime(), *refusal_delay);
    if (refusal_code) co_return make_error(*refusal_code, "scripted refusal");
    if (target.is_hedge && is_cold) co_return make_error(ErrorCode::kUnavailable, "cold");
    if (target.lsn > replayed_lsn) {
      co_await sleep_for(node.get_runtime(), target.max_replay_wait_ms * 1ms);
      co_return make_error(ErrorCode::kTimeout, "did not reach lsn={}", target.lsn);
    }
    if (running_count_ >= max_running_count) co_return make_error(ErrorCode::kOverloaded, "full");
    ++executed_count;
    ++running_count_;
    co_await sleep_for(node.get_runtime(), read_duration);
    --running_count_;
    co_return GetSizesRequest::Response{std::vector<KeyResult<ForkSize>>{ForkSize{true, 1}},
                                        route_.log.epoch, route_.revision};
  }

  const DatabaseRoute& route_;
  size_t running_count_ = 0;
  std::unique_ptr<RpcEndpoint> endpoint_;
  TaskGroup tasks_;
};

class ClientTest : public testing::Test {
 protected:
  ClientTest() {
    const WorkerLocation first{"primary", 0, primary_.address};
    const WorkerLocation second{"secondary", 0, secondary_.address};
    route_ = {.database_id = DatabaseId{1},
              .revision = 1,
              .name = "db",
              .map = make_initial_map(1, 8).value(),
              .log = {.epoch = 1, .leader_name = "primary", .members = {{first}, {second}}},
              .shards = {{ShardId{1}, {first, second}}}};
    open_database(30s);
  }

  void open_database(Duration timeout) {
    database_.reset();
    client_.emplace(runtime_, *endpoint_,
                    ClientOptions{{controller_.address, secondary_.address}, timeout});
    database_ = simulator_.run_task(client_->open_database("db")).value();
  }

  Task<> read_size(Lsn lsn, TimePoint deadline = kNoDeadline) {
    const TimePoint start_time = simulator_.get_time();
    const Result<ForkSize> size = co_await database_->get_size({}, lsn, {}, deadline);
    durations_.push_back(simulator_.get_time() - start_time);
    if (!size) errors_.push_back(size.error());
  }

  static Task<Result<Lsn>> await_append(Future<Result<Lsn>> append) { co_return co_await append; }

  void start_reads(size_t read_count, Duration interval, Lsn lsn = kReplayedLsn) {
    for (size_t index = 0; index < read_count; ++index) {
      tasks_.spawn(read_size(lsn));
      simulator_.run_for(interval);
    }
  }

  void finish_reads() {
    ASSERT_TRUE(simulator_.run_until([&] { return tasks_.get_task_count() == 0; }));
  }

  void run_reads(size_t read_count, Duration interval, Lsn lsn = kReplayedLsn) {
    start_reads(read_count, interval, lsn);
    finish_reads();
  }

  [[nodiscard]] double get_max_duration_ms() const { return std::ranges::max(durations_) / 1.0ms; }
  [[nodiscard]] size_t count_reads_above(Duration duration) const {
    return std::ranges::count_if(durations_, [&](Duration value) { return value > duration; });
  }
  [[nodiscard]] size_t count_requests() const {
    return primary_.request_count + secondary_.request_count;
  }
  // The most retries and hedges that the budget allows.
  [[nodiscard]] size_t get_token_count() const {
    return RetryBudget::kMaxTokenCount + durations_.size() / RetryBudget::kRequestsPerToken +
           (simulator_.get_time() - start_time_) / RetryBudget::kRefillInterval;
  }

  Simulator simulator_;
  const TimePoint start_time_ = simulator_.get_time();
  DatabaseRoute route_;
  ScriptedServer controller_{simulator_, "controller", route_};
  ScriptedServer primary_{simulator_, "primary", route_};
  ScriptedServer secondary_{simulator_, "secondary", route_};
  Runtime& runtime_ = simulator_.add_node("client").get_runtime();
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(runtime_);
  std::optional<Client> client_;
  std::unique_ptr<Database> database_;
  std::vector<Duration> durations_;
  std::vector<Error> errors_;
  TaskGroup tasks_;
};

TEST_F(ClientTest, ReadEndsAtTimeoutWhenReplicasBecomeUnreachableInTurn) {
  primary_.read_duration = secondary_.read_duration = 1h;
  simulator_.get_network().isolate("primary");
  start_reads(1, 4s);
  simulator_.get_network().isolate("secondary");
  finish_reads();
  EXPECT_EQ(errors_.size(), 1);
  EXPECT_NEAR(get_max_duration_ms(), 30'000, 1);
}

TEST_F(ClientTest, ShortTimeoutBoundsEveryKindOfCall) {
  open_database(200ms);
  run_reads(1, 0s, kFutureLsn);
  EXPECT_THAT(errors_.at(0).message, HasSubstr("did not reach"));
  for (ScriptedServer* server : {&controller_, &primary_, &secondary_}) server->node.pause();
  run_reads(1, 0s);
  EXPECT_LE(get_max_duration_ms(), 201);
  const TimePoint start_time = simulator_.get_time();
  EXPECT_FALSE(simulator_.run_task(database_->get_log_status()));
  EXPECT_FALSE(simulator_.run_task(database_->list_forks(kReplayedLsn)));
  EXPECT_FALSE(simulator_.run_task(client_->open_database("db")));
  EXPECT_LE(simulator_.get_time() - start_time, 601ms);
}

TEST_F(ClientTest, EarlierDeadlineOfCallerReplacesTimeout) {
  primary_.read_duration = secondary_.read_duration = 1h;
  simulator_.run_task(read_size(kReplayedLsn, simulator_.get_time() + 70ms));
  EXPECT_EQ(errors_.at(0).code, ErrorCode::kTimeout);
  EXPECT_NEAR(get_max_duration_ms(), 70, 1);
}

TEST_F(ClientTest, FutureLsnIsRefusedWithinReplayWaitAcrossFailover) {
  run_reads(1, 0s, kFutureLsn);
  start_reads(1, 3s, kFutureLsn);
  primary_.kill();
  finish_reads();
  ASSERT_EQ(errors_.size(), 2);
  for (const Error& error : errors_) EXPECT_THAT(error.message, HasSubstr("did not reach"));
  EXPECT_EQ(count_reads_above(4500ms), 2);
  EXPECT_EQ(count_reads_above(kMaxReplayWait), 0);
}

class FailoverTest : public ClientTest, public testing::WithParamInterface<std::string> {
 protected:
  void fail_primary() {
    if (GetParam() == "Kill") primary_.kill();
    if (GetParam() == "Pause") primary_.node.pause();
    if (GetParam() == "Isolate") simulator_.get_network().isolate("primary");
  }
};

// The reads of the first 10 ms alone exceed the budget.
TEST_P(FailoverTest, ReadsMoveToWarmReplicaAndThenGoStraightToIt) {
  start_reads(1000, 50us);
  fail_primary();
  run_reads(60'000, 50us);
  EXPECT_EQ(errors_.size(), 0);
  EXPECT_LE(get_max_duration_ms(), 35);
  EXPECT_LE(count_reads_above(1ms), 35ms / 50us);
}

TEST_P(FailoverTest, ReadsMoveToColdReplica) {
  secondary_.is_cold = true;
  start_reads(10, 1ms);
  fail_primary();
  run_reads(1000, 1ms);
  EXPECT_EQ(errors_.size(), 0);
  EXPECT_LE(get_max_duration_ms(), 320);
}

TEST_P(FailoverTest, LeaderCallFollowsNewAppointment) {
  ASSERT_TRUE(simulator_.run_task(database_->get_log_status()));
  fail_primary();
  auto status = start_task(runtime_, tasks_, database_->get_log_status());
  simulator_.run_for(300ms);
  route_.log.leader_name = "secondary";
  ++route_.log.epoch;
  ++route_.revision;
  EXPECT_TRUE(simulator_.run_task(std::move(status), 50ms));
}

INSTANTIATE_TEST_SUITE_P(Faults, FailoverTest, testing::Values("Kill", "Pause", "Isolate"),
                         [](const auto& info) { return info.param; });

TEST_F(ClientTest, OutageCausesFewRouteRequestsAndPausedControllerIsBypassed) {
  route_.shards.front().replicas.pop_back();
  open_database(30s);
  primary_.kill();
  start_reads(1, 500ms);
  EXPECT_LE(controller_.route_request_count, 6);
  EXPECT_LE(secondary_.route_request_count, 3);
  controller_.node.pause();
  route_.shards.front().replicas = {{"secondary", 0, secondary_.address}};
  ++route_.revision;
  finish_reads();
  EXPECT_TRUE(errors_.empty());
  EXPECT_LT(get_max_duration_ms(), 850);
}

TEST_F(ClientTest, ReadsReturnToPrimaryAfterPause) {
  primary_.node.pause();
  run_reads(500, 1ms);
  primary_.node.resume();
  simulator_.run_for(10ms);
  const size_t secondary_count = secondary_.request_count;
  run_reads(500, 1ms);
  EXPECT_EQ(secondary_.request_count, secondary_count);
}

TEST_F(ClientTest, SilentControllerCostsLittleAndOnlyOnce) {
  controller_.node.pause();
  EXPECT_TRUE(simulator_.run_task(client_->open_database("db"), 150ms));
  EXPECT_TRUE(simulator_.run_task(client_->open_database("db"), 1ms));
}

TEST_F(ClientTest, TimedOutReadDelaysNoLaterCallWhileAllSeedsAreSilent) {
  route_.shards.front().replicas.pop_back();
  open_database(10s);
  InsertLsnReader reader(runtime_, *database_, 10s);  // As in the blocking clients.
  const auto writer = simulator_.run_task(database_->open_writer()).value();
  controller_.node.pause();
  secondary_.node.pause();
  EXPECT_EQ(simulator_.run_task(reader.get_sizes({ForkId{}}, kFutureLsn)).error().code,
            ErrorCode::kTimeout);
  for (int iteration = 0; iteration < 20; ++iteration) {
    auto append = writer->append(WalChunk{Lsn{}, encode(iteration)});
    EXPECT_TRUE(simulator_.run_task(await_append(std::move(append)), 1ms));
    EXPECT_TRUE(simulator_.run_task(database_->get_log_status(), 1ms));
    EXPECT_TRUE(simulator_.run_task(reader.get_sizes({ForkId{}}, kReplayedLsn), 1ms));
    simulator_.run_for(700ms);
  }
}

TEST_F(ClientTest, ErrorOfControllerIsNotReplacedByThatOfAnotherSeed) {
  controller_.refuse_leases({ErrorCode::kUnavailable, "the database has lease_count=256"});
  const auto response = simulator_.run_task(client_->call_controller(LeaseLsnRequest{}), 30'001ms);
  EXPECT_THAT(response.error().message, HasSubstr("lease_count=256"));
}

TEST_F(ClientTest, ReadsWaitOnOneProbeDuringOutageAndThenSucceed) {
  primary_.kill();
  secondary_.kill();
  start_reads(10'000, 100us);
  const uint64_t event_count = simulator_.get_event_count();
  simulator_.run_for(10s);
  EXPECT_LT(simulator_.get_event_count() - event_count, 20'000) << "no read polls by itself";

  // A server that has started does not serve the shard at once.
  primary_.refusal_code = ErrorCode::kUnavailable;
  primary_.start();
  simulator_.run_for(5s);
  EXPECT_LT(primary_.request_count, 300);
  primary_.refusal_code.reset();
  simulator_.run_for(200ms);
  EXPECT_EQ(durations_.size(), 10'000);
  EXPECT_EQ(errors_.size(), 0);
}

TEST_F(ClientTest, ReadOfRetiredShardEndsWhenRouteShowsThatItsLsnHasExpired) {
  primary_.refusal_code = secondary_.refusal_code = ErrorCode::kUnavailable;
  route_.shards.clear();
  route_.retention_lsn = kReplayedLsn + 1;
  ++route_.revision;
  run_reads(3, 0s);
  ASSERT_EQ(errors_.size(), 3);
  EXPECT_THAT(errors_, testing::Each(testing::Field(&Error::code, ErrorCode::kLsnTooOld)));
  EXPECT_LT(get_max_duration_ms(), 200);
}

TEST_F(ClientTest, ReadsSucceedOnceARecoveryHasLoweredTheRetentionLsn) {
  route_.retention_lsn = kReplayedLsn + 1;
  open_database(30s);
  route_.retention_lsn = {};
  ++route_.log.epoch;
  run_reads(10, 0s);
  EXPECT_TRUE(errors_.empty());
}

TEST_F(ClientTest, OutageUntilDeadlineReturnsItsCause) {
  primary_.refusal_code = secondary_.refusal_code = ErrorCode::kUnavailable;
  run_reads(3, 1ms);
  ASSERT_EQ(errors_.size(), 3);
  for (const Error& error : errors_) EXPECT_THAT(error.message, HasSubstr("scripted refusal"));
}

TEST_F(ClientTest, RefusalsOfOverloadedServersDoNotMultiplyRequests) {
  primary_.refusal_code = secondary_.refusal_code = ErrorCode::kOverloaded;
  run_reads(20'000, 100us);
  ASSERT_EQ(errors_.size(), 20'000);
  EXPECT_EQ(errors_.back().code, ErrorCode::kOverloaded);
  EXPECT_LE(count_requests(), 20'000 + get_token_count());
}

TEST_F(ClientTest, MostReadsOfAnOverloadedShardAreRefusedInTheClient) {
  primary_.refusal_code = secondary_.refusal_code = ErrorCode::kOverloaded;
  run_reads(20'000, 100us);
  EXPECT_LT(count_requests(), 4000);
  primary_.refusal_code = secondary_.refusal_code = std::nullopt;
  errors_.clear();
  run_reads(20'000, 100us);
  EXPECT_EQ(errors_.size(), 0);
}

TEST_F(ClientTest, BriefOverloadFailsNoRead) {
  primary_.refusal_code = secondary_.refusal_code = ErrorCode::kOverloaded;
  start_reads(1000, 100us);
  primary_.refusal_code = secondary_.refusal_code = std::nullopt;
  finish_reads();
  EXPECT_EQ(errors_.size(), 0);
}

TEST_F(ClientTest, BacklogOfAnOutageIsDrainedWithoutFailure) {
  primary_.read_duration = 10ms;
  primary_.max_running_count = 20;  // 2,000 reads/s, so the backlog takes 12 s.
  primary_.kill();
  secondary_.kill();
  start_reads(12'000, 1ms);
  primary_.start();
  run_reads(15'000, 1ms);
  EXPECT_EQ(errors_.size(), 0);
  EXPECT_LT(durations_.back(), 20ms);
}

TEST_F(ClientTest, SustainedOverloadKeepsGoodputAndLeavesShortBacklog) {
  primary_.read_duration = 100ms;
  primary_.max_running_count = 50;
  secondary_.kill();
  start_reads(50'000, 400us);  // 20 s at five times the capacity of 500 reads/s.
  EXPECT_GT(primary_.executed_count, 9000);
  simulator_.run_for(5s);
  EXPECT_EQ(durations_.size(), 50'000);
  EXPECT_THAT(errors_, testing::Each(testing::Field(&Error::code, ErrorCode::kOverloaded)));
}

TEST_F(ClientTest, OverloadBelowTwiceTheCapacityFailsNoRead) {
  primary_.read_duration = 100ms;
  primary_.max_running_count = 50;
  secondary_.kill();
  start_reads(20'000, 1250us);  // 25 s at 1.6 times the capacity of 500 reads/s.
  EXPECT_GT(primary_.executed_count, 11'250);
  finish_reads();
  EXPECT_EQ(errors_.size(), 0);
}

TEST_F(ClientTest, ReplicaWithLowCapacityAfterFailoverFailsNoRead) {
  start_reads(8000, 1ms);
  primary_.kill();
  secondary_.read_duration = 10ms;
  secondary_.max_running_count = 5;  // 500 of the 1,000 reads/s.
  start_reads(14'000, 1ms);
  secondary_.max_running_count = 30;
  run_reads(8000, 1ms);
  EXPECT_EQ(errors_.size(), 0);
  EXPECT_LT(durations_.back(), 20ms);
}

TEST_F(ClientTest, PermanentLossOfCapacityLeavesShortBacklog) {
  start_reads(4000, 2ms);
  primary_.kill();
  secondary_.read_duration = 100ms;
  secondary_.max_running_count = 20;  // 200 of the 500 reads/s.
  start_reads(16'000, 2ms);
  simulator_.run_for(5s);
  EXPECT_EQ(durations_.size(), 20'000);
}

TEST_F(ClientTest, OutageAfterARefusalIsNoSustainedOverload) {
  primary_.refusal_code = secondary_.refusal_code = ErrorCode::kOverloaded;
  start_reads(10, 1ms);
  primary_.kill();
  secondary_.kill();
  start_reads(3000, 5ms);
  primary_.refusal_code.reset();
  primary_.start();
  finish_reads();
  EXPECT_EQ(errors_.size(), 0);
}

TEST_F(ClientTest, ExpiredDeadlineOfOneReadDelaysNoOtherRead) {
  simulator_.run_task(read_size(kReplayedLsn, simulator_.get_time() + 1us));
  ASSERT_EQ(errors_.size(), 1);
  run_reads(100, 100us);
  EXPECT_EQ(count_reads_above(2ms), 0);
}

TEST_F(ClientTest, HedgesOfSlowReadsStayWithinBudget) {
  primary_.read_duration = secondary_.read_duration = 300ms;
  run_reads(10'000, 200us);
  EXPECT_EQ(primary_.request_count, 10'000);
  EXPECT_GT(secondary_.request_count, 0);
  EXPECT_LE(secondary_.request_count, get_token_count());
}

TEST_F(ClientTest, ColdOrLaggingReplicaGetsNoHedgedWork) {
  primary_.read_duration = 100ms;
  secondary_.is_cold = true;
  run_reads(1000, 1ms);
  secondary_.is_cold = false;
  secondary_.replayed_lsn = {};
  run_reads(1000, 1ms);
  EXPECT_EQ(secondary_.executed_count, 0);
  EXPECT_LE(secondary_.request_count, 12);
  EXPECT_EQ(errors_.size(), 0);
}

TEST_F(ClientTest, NestedReadIsNotHedgedButFailsOver) {
  database_ = std::make_unique<Database>(
      runtime_, *endpoint_, route_,
      [&](DatabaseRoute::Version) -> Task<Result<DatabaseRoute>> {
        return client_->call_controller(GetRouteRequest{"db"});
      },
      kMaxReplayWait);
  primary_.read_duration = 2s;
  run_reads(10, 1ms);
  EXPECT_EQ(secondary_.request_count, 0);
  primary_.node.pause();
  durations_.clear();
  run_reads(1, 0s);
  EXPECT_EQ(errors_.size(), 0);
  EXPECT_LT(get_max_duration_ms(), 500);
}

TEST_F(ClientTest, ReadsLeavePrimaryThatIsBehind) {
  primary_.replayed_lsn = {};
  run_reads(25'000, 200us);
  EXPECT_EQ(errors_.size(), 0);
  EXPECT_LE(primary_.request_count, 25'000 / 10);
  EXPECT_LT(get_max_duration_ms(), 700);
}

TEST_F(ClientTest, ColdReplicaAnswersWhenPrimaryNeverReachesLsn) {
  primary_.replayed_lsn = {};
  secondary_.is_cold = true;
  run_reads(6000, 1ms);
  EXPECT_EQ(errors_.size(), 0);
  EXPECT_LT(primary_.request_count, 5000);
}

TEST_F(ClientTest, BlockedReadsCanBeDestroyedAfterTheirDatabase) {
  primary_.refusal_code = secondary_.refusal_code = ErrorCode::kOverloaded;
  start_reads(300, 100us);
  primary_.kill();
  secondary_.kill();
  start_reads(10, 1ms);
  EXPECT_GT(tasks_.get_task_count(), 10);
  database_.reset();
  tasks_.cancel_all();
}

TEST_F(ClientTest, CorruptionAtPrimaryIsReportedDespiteSlowRefusalsOfSecondary) {
  primary_.refusal_code = ErrorCode::kCorruption;
  secondary_.refusal_code = ErrorCode::kUnavailable;
  secondary_.refusal_delay = 100ms;
  run_reads(3, 1s);
  EXPECT_EQ(std::ranges::count(errors_, ErrorCode::kCorruption, &Error::code), 3);
  EXPECT_LT(get_max_duration_ms(), 1000);
}

}  // namespace
}  // namespace pagestore
