// The order and the amount of the controller's repairs in a fleet of mocks, most of whose databases
// are idle. The active databases are the newest, idle ones do background work, healthy servers
// pause briefly, and etcd is slow. See journal/repair-order.md.
#include <ranges>

#include "base/metrics.h"
#include "controller/catalog_writer.h"
#include "controller/testing/fleet_fixture.h"

namespace pagestore {
namespace {

class FleetFailoverTest : public FleetFixture {
 protected:
  static constexpr int kLogServerCount = 30;
  static constexpr int kShardServerCount = 51;

  struct Outcome {
    Duration leader_duration{};  // Until every active database has its new leader.
    Duration duration{};         // Until every active database also has its new shards.
    size_t unrepaired_count = 0;
    uint64_t transaction_count = 0;
    size_t idle_repair_count = 0;
    size_t max_update_count = 0;  // The requests with routes that one server has received.
  };

  void start_load(uint64_t database_count, uint64_t active_count, Duration etcd_latency) {
    start_fleet(kLogServerCount, kShardServerCount);
    idle_count_ = database_count - active_count;
    routes_.resize(database_count + 1);
    for (MockServer& mock : mocks_) {
      mock.on_route = std::bind_front(&FleetFailoverTest::record_route, this, std::ref(mock));
      mock.list_logs = [this, &mock] { return list_logs(mock.get_node().get_name()); };
      mock.list_shards = [this, &mock] { return list_shards(mock.get_node().get_name()); };
    }
    create_databases(static_cast<int>(database_count));
    simulator_.get_metadata_store_state().faults = {.min_latency = etcd_latency,
                                                    .max_latency = etcd_latency};
    has_load_ = true;
    simulator_.run_for(10s);
  }

  // A server is suspected after 300 ms.
  Task<> pause_healthy_servers() {
    Runtime& runtime = node_.get_runtime();
    while (has_pauses_) {
      SimulatedNode& node =
          std::next(mocks_.begin(), static_cast<int>(runtime.get_random() % mocks_.size()))
              ->get_node();
      if (is_lost(node.get_name())) continue;
      node.pause();
      co_await sleep_for(runtime, 500ms);
      node.resume();
      co_await sleep_for(runtime, 200ms);
    }
  }

  void pause_zone() {
    for (int index = 0; MockServer & mock : mocks_) {
      if (index++ % kZoneCount == 0) pause_server(mock);
    }
  }
  void pause_server(MockServer& mock) {
    lost_names_.insert(mock.get_node().get_name());
    mock.get_node().pause();
  }
  void resume_servers() {
    for (MockServer& mock : mocks_) {
      if (lost_names_.erase(mock.get_node().get_name()) != 0) mock.get_node().resume();
    }
  }

  static uint64_t count_transactions() {
    return static_cast<uint64_t>(get_counter("controller_transactions_total", "").Value());
  }
  // Returns the highest count of any server since the last call.
  size_t take_max_update_count() {
    size_t count = 0;
    for (MockServer& mock : mocks_) count = std::max(count, std::exchange(mock.update_count, 0));
    return count;
  }

  // Returns true if the route's leader and all its primaries have received it.
  [[nodiscard]] bool is_delivered(const DatabaseRoute& route) const {
    const auto has_route = [&](const std::string& name) {
      return std::next(mocks_.begin(), std::stoi(name.substr(1)))->has_route(route);
    };
    return has_route(route.log.leader_name) &&
           std::ranges::all_of(route.shards, [&](const ShardPlacement& shard) {
             return has_route(shard.replicas.front().node_name);
           });
  }
  [[nodiscard]] size_t count_undelivered(uint64_t first_id) const {
    return std::ranges::count_if(std::span(routes_).subspan(first_id),
                                 [&](const DatabaseRoute& route) { return !is_delivered(route); });
  }

  // Runs until no active database has a route with a lost leader or primary, for at most 55 s.
  Outcome measure_failover() {
    const uint64_t first_transaction_count = count_transactions();
    const size_t affected_idle_count = count_affected(1, idle_count_);
    const size_t affected_active_count = count_affected(idle_count_ + 1, routes_.size() - 1);
    take_max_update_count();
    has_pauses_ = true;
    tasks_.spawn(pause_healthy_servers());
    Outcome outcome{.unrepaired_count = affected_active_count};
    while (outcome.unrepaired_count > 0 && outcome.duration < 55s) {
      const bool has_lost_leader =
          std::ranges::any_of(std::span(routes_).subspan(idle_count_ + 1),
                              [&](const auto& route) { return is_lost(route.log.leader_name); });
      simulator_.run_for(50ms);
      outcome.duration += 50ms;
      if (has_lost_leader) outcome.leader_duration = outcome.duration;
      outcome.unrepaired_count = count_affected(idle_count_ + 1, routes_.size() - 1);
    }
    outcome.transaction_count = count_transactions() - first_transaction_count;
    outcome.idle_repair_count = affected_idle_count - count_affected(1, idle_count_);
    outcome.max_update_count = take_max_update_count();
    has_pauses_ = false;
    simulator_.run_for(1s);  // A paused server receives its routes when it resumes.
    EXPECT_EQ(count_undelivered(idle_count_ + 1), 0);
    fmt::print(
        "affected={} unrepaired={} leader_ms={} all_ms={} transactions={} idle_repairs={} "
        "updates={}\n",
        affected_active_count, outcome.unrepaired_count, outcome.leader_duration / 1ms,
        outcome.duration / 1ms, outcome.transaction_count, outcome.idle_repair_count,
        outcome.max_update_count);
    return outcome;
  }

  // Counts the databases with a lost leader or primary. Both IDs are inclusive.
  [[nodiscard]] size_t count_affected(uint64_t first_id, uint64_t last_id) const {
    return std::ranges::count_if(std::span(routes_).subspan(first_id, last_id + 1 - first_id),
                                 std::bind_front(&FleetFailoverTest::is_affected, this));
  }
  [[nodiscard]] size_t find_affected_id() const {
    return std::ranges::find_if(routes_, std::bind_front(&FleetFailoverTest::is_affected, this)) -
           routes_.begin();
  }
  [[nodiscard]] bool is_affected(const DatabaseRoute& route) const {
    return is_lost(route.log.leader_name) ||
           std::ranges::any_of(route.shards, [&](const ShardPlacement& shard) {
             return is_lost(shard.replicas.front().node_name);
           });
  }
  [[nodiscard]] bool is_lost(const std::string& name) const { return lost_names_.contains(name); }

  uint64_t idle_count_ = 0;            // The databases up to this ID are idle.
  std::vector<DatabaseRoute> routes_;  // By ID, the newest that any server has received.

 private:
  void record_route(MockServer& mock, const DatabaseRoute& route) {
    const std::string& name = mock.get_node().get_name();
    const auto id = static_cast<uint64_t>(route.database_id);
    if (id > idle_count_) active_ids_by_server_[name].insert(id);
    if (id <= idle_count_ && route.log.leader_name == name && has_load_) {
      appointment_times_[name].try_emplace(id, simulator_.get_time());
    }
    if (route.revision > routes_.at(id).revision) routes_[id] = route;
  }

  std::vector<LogActivity> list_logs(const std::string& name) {
    std::vector<LogActivity> logs;
    if (!has_load_) return logs;
    const auto add_log = [&](uint64_t id, Lsn commit_lsn) {
      if (routes_[id].log.leader_name != name) return;
      logs.push_back({DatabaseId{id}, routes_[id].log.epoch, commit_lsn});
    };
    const TimePoint now = simulator_.get_time();
    const Lsn lsn{static_cast<uint64_t>(now.time_since_epoch() / 1ms)};
    for (const uint64_t id : active_ids_by_server_[name]) add_log(id, lsn);
    // A leader reports an idle log for a few seconds after its appointment.
    std::erase_if(appointment_times_[name],
                  [&](const auto& entry) { return now > entry.second + 3s; });
    for (const auto& [id, time] : appointment_times_[name]) add_log(id, Lsn{1});
    return logs;
  }

  std::vector<ShardActivity> list_shards(const std::string& name) {
    std::vector<ShardActivity> shards;
    if (!has_load_) return shards;
    const auto add_shards = [&](uint64_t id, uint32_t read_count) {
      for (const ShardPlacement& shard : routes_[id].shards) {
        if (shard.replicas.front().node_name != name) continue;
        shards.push_back({.database_id = DatabaseId{id},
                          .shard_id = shard.shard_id,
                          .reads_per_second = read_count,
                          .ingested_bytes_per_second = 1000,
                          .read_count = read_count});
      }
    };
    for (const uint64_t id : active_ids_by_server_[name]) add_shards(id, 1);
    // In each second, 150 idle databases replay their tails for a flush.
    const auto second = static_cast<uint64_t>(simulator_.get_time().time_since_epoch() / 1s);
    for (uint64_t index = 150 * second; index < 150 * (second + 1); ++index) {
      add_shards(1 + index * 7919 % idle_count_, 0);
    }
    return shards;
  }

  bool has_load_ = false;
  bool has_pauses_ = false;
  std::set<std::string> lost_names_;
  std::map<std::string, std::set<uint64_t>> active_ids_by_server_;
  std::map<std::string, std::map<uint64_t, TimePoint>> appointment_times_;
};

TEST_F(FleetFailoverTest, ActiveDatabasesOfLostZoneAreRepairedFirst) {
  start_load(6000, 600, 240ms);
  pause_zone();
  const Outcome outcome = measure_failover();
  EXPECT_EQ(outcome.unrepaired_count, 0);
  EXPECT_LE(outcome.transaction_count, 16);
  EXPECT_LT(outcome.max_update_count, 16);
  EXPECT_EQ(outcome.idle_repair_count, 0);
}

TEST_F(FleetFailoverTest, ActiveDatabasesOfLostShardServerAreRepairedFirst) {
  start_load(6000, 600, 240ms);
  pause_server(mocks_.back());
  const Outcome outcome = measure_failover();
  EXPECT_EQ(outcome.unrepaired_count, 0);
  EXPECT_LE(outcome.transaction_count, 13);
  EXPECT_LT(outcome.max_update_count, 13);
  EXPECT_EQ(outcome.idle_repair_count, 0);
}

TEST_F(FleetFailoverTest, OutageOf55SecondsMovesNoIdleDatabaseThatNobodyRequests) {
  start_load(2000, 100, 20ms);
  pause_zone();
  const size_t affected_count = count_affected(1, idle_count_);
  simulator_.run_for(30s);
  EXPECT_EQ(count_affected(1, idle_count_), affected_count);
  EXPECT_EQ(get_gauge("controller_deferred_repairs", "").Value(), affected_count);

  // A client's request is answered with the repaired route.
  const DatabaseRoute requested = routes_[find_affected_id()];
  const DatabaseRoute repaired =
      call_controller(GetRouteRequest{requested.name, requested.database_id, requested.revision})
          .value();
  EXPECT_FALSE(is_affected(repaired));
  EXPECT_LT(wait_until([&] { return is_delivered(repaired); }), 50ms);
  simulator_.run_for(25s);
  resume_servers();
  simulator_.run_for(20s);
  pause_zone();
  EXPECT_EQ(count_affected(1, idle_count_), affected_count - 1);
  EXPECT_EQ(get_gauge("controller_deferred_repairs", "").Value(), 0);
}

TEST_F(FleetFailoverTest, OperationOfTheControllerEndsTheDeferralOfItsDatabase) {
  start_load(2000, 100, 20ms);
  pause_zone();
  simulator_.run_for(5s);
  const auto route = std::ranges::find_if(
      routes_, [&](const DatabaseRoute& candidate) { return is_lost(candidate.log.leader_name); });
  EXPECT_SUCCESS(call_controller(GetUsageRequest{route->database_id}));
  EXPECT_FALSE(is_affected(*route));
}

TEST_F(FleetFailoverTest, IdleDatabasesAreRepairedAt200PerSecondAfterAMinute) {
  start_load(2000, 100, 20ms);
  pause_zone();
  const size_t affected_count = count_affected(1, idle_count_);
  simulator_.run_for(55s);
  take_max_update_count();
  simulator_.run_for(10s);
  EXPECT_NEAR(affected_count - count_affected(1, idle_count_), 1000, 100);
  simulator_.run_for(10s);
  EXPECT_EQ(count_affected(1, routes_.size() - 1), 0);
  EXPECT_EQ(count_undelivered(1), 0);
  // Each server gets one request for a full transaction.
  EXPECT_LE(take_max_update_count(), affected_count / CatalogWriter::kBatchWriteCount + 1);

  // A new controller examines every database, and must find nothing to repair.
  const auto count_repairs = [] {
    return get_counter("controller_leader_appointments_total", "").Value() +
           get_counter("controller_primary_changes_total", "").Value();
  };
  const double repair_count = count_repairs();
  kill_node("c1");
  simulator_.run_for(10s);
  ASSERT_TRUE(is_controller_active("c2"));
  EXPECT_EQ(count_repairs(), repair_count);
}

// The zone has lost the primaries of the active databases, and has just become available again.
class ZoneReturnTest : public FleetFailoverTest {
 protected:
  ZoneReturnTest() {
    start_load(2000, 400, 20ms);
    for (MockServer& mock : mocks_)
      mock.shard_status.is_caught_up = mock.shard_status.is_warm = true;
    pause_zone();
    simulator_.run_for(10s);
    resume_servers();
    simulator_.run_for(ControllerOptions().rebalance_delay - 1s);
    EXPECT_EQ(count_zone_primaries(), 0);
  }

  // Counts the primaries of active databases on the servers that were paused.
  [[nodiscard]] size_t count_zone_primaries() const {
    size_t count = 0;
    for (const DatabaseRoute& route : std::span(routes_).subspan(idle_count_ + 1)) {
      count += std::ranges::count_if(route.shards, [&](const ShardPlacement& shard) {
        return std::stoi(shard.replicas.front().node_name.substr(1)) % kZoneCount == 0;
      });
    }
    return count;
  }
};

TEST_F(ZoneReturnTest, PrimariesReturnToAllServersConcurrently) {
  const Duration duration = wait_until([&] { return count_zone_primaries() >= 900; }, 20min);
  fmt::print("duration_s={}\n", duration / 1s);
  EXPECT_LT(duration, 80s);
}

TEST_F(ZoneReturnTest, EachServerHasAtMostFourMovesAndBusyServerHasNone) {
  for (MockServer& mock : mocks_) mock.shard_status = {};  // No move ends.
  std::next(mocks_.begin(), kLogServerCount)->loop_utilization_percent = 80;
  simulator_.run_for(10s);
  std::map<std::string, size_t> move_counts;
  for (const DatabaseRoute& route : routes_) {
    for (const ShardPlacement& shard : route.shards) {
      if (shard.replicas.size() == 1) continue;
      for (const WorkerLocation& replica : shard.replicas) ++move_counts[replica.node_name];
    }
  }
  EXPECT_EQ(move_counts["s30"], 0);
  for (int index = kLogServerCount + 1; index < kLogServerCount + kShardServerCount; ++index) {
    const size_t count = move_counts[fmt::format("s{}", index)];
    EXPECT_TRUE(index % kZoneCount == 0 ? count == 4 : count <= 4) << index << ": " << count;
  }
}

// The repairs of idle databases are deferred for the paused shard servers, and all log servers are
// up.
class DeferredShardTest : public FleetFailoverTest {
 protected:
  DeferredShardTest() {
    start_load(2000, 100, 20ms);
    for (MockServer& mock : mocks_ | std::views::drop(kLogServerCount) | std::views::take(10)) {
      pause_server(mock);
    }
    simulator_.run_for(5s);
    EXPECT_GT(get_gauge("controller_deferred_repairs", "").Value(), 1000);
  }
};

TEST_F(DeferredShardTest, LostLogDiskIsReplaced) {
  const auto count_members = [&](const std::string& disk_uuid) {
    return std::ranges::count_if(routes_, [&](const DatabaseRoute& route) {
      return std::ranges::count(route.log.members, disk_uuid, &LogMember::disk_uuid) != 0;
    });
  };
  const LogMember member = routes_[1].log.members.front();
  EXPECT_GT(count_members(member.disk_uuid), 100);
  std::next(mocks_.begin(), std::stoi(member.location.node_name.substr(1)))->restart("/empty");
  simulator_.run_for(5s);
  EXPECT_EQ(count_members(member.disk_uuid), 0);
}

TEST_F(DeferredShardTest, RestartedLeaderIsReplaced) {
  const auto count_logs = [&, incarnation = read_summary("l0").incarnation] {
    return std::ranges::count_if(routes_, [&](const DatabaseRoute& route) {
      return route.log.leader_name == "l0" && route.log.leader_incarnation == incarnation;
    });
  };
  EXPECT_GT(count_logs(), 30);
  mocks_.front().restart("/data");
  simulator_.run_for(5s);
  EXPECT_EQ(count_logs(), 0);
}

TEST_F(DeferredShardTest, StoppingLogServerHandsOverAllLogs) {
  EXPECT_SUCCESS(call_controller(ChangeServerRequest{"l0", ServerAction::kHandOver}));
  EXPECT_EQ(read_summary("l0").leader_count, 0);
}

TEST_F(DeferredShardTest, DrainReplacesAllMembersOfLogServer) {
  EXPECT_SUCCESS(call_controller(ChangeServerRequest{"l0", ServerAction::kDrain}));
  simulator_.run_for(5s);
  const auto has_member = [](const DatabaseRoute& route) {
    return std::ranges::any_of(route.log.members, [](const LogMember& member) {
      return member.location.node_name == "l0";
    });
  };
  EXPECT_EQ(std::ranges::count_if(routes_, has_member), 0);
}

TEST_F(FleetFailoverTest, LogsOfStoppingServerHaveRunningLeaderDuringOutageOfZone) {
  start_load(2000, 100, 20ms);
  pause_zone();
  simulator_.run_for(5s);
  EXPECT_SUCCESS(call_controller(ChangeServerRequest{"l1", ServerAction::kHandOver}));
  const bool has_leaderless_log = std::ranges::any_of(routes_, [&](const DatabaseRoute& route) {
    return is_lost(route.log.leader_name) &&
           std::ranges::any_of(route.log.members, [](const LogMember& member) {
             return member.location.node_name == "l1";
           });
  });
  EXPECT_FALSE(has_leaderless_log);
  EXPECT_GT(get_gauge("controller_deferred_repairs", "").Value(), 1500) << "of other log servers";
}

TEST_F(FleetFailoverTest, BriefSuspicionOfShardServerCausesNoExamination) {
  start_load(2000, 100, 20ms);
  const Counter& examinations = get_counter("controller_repair_examinations_total", "");
  const Counter& suspicions =
      get_counter("controller_health_changes_total", "", {{"health", "suspected"}});
  const std::pair first_counts(examinations.Value(), suspicions.Value());
  pause_server(mocks_.back());
  simulator_.run_for(1s);
  resume_servers();
  simulator_.run_for(1s);
  EXPECT_EQ(suspicions.Value(), first_counts.second + 1);
  EXPECT_EQ(examinations.Value(), first_counts.first);
}

// These two take too long for each run of the tests.
TEST_F(FleetFailoverTest, DISABLED_ZoneIsLostAtFullScaleWithSlowEtcd) {
  start_load(33'000, 3000, 120ms);
  pause_zone();
  EXPECT_LE(measure_failover().transaction_count, 55);
}

TEST_F(FleetFailoverTest, DISABLED_ZoneIsLostAtFullScaleWithFastEtcd) {
  start_load(33'000, 3000, 20ms);
  pause_zone();
  EXPECT_EQ(measure_failover().unrepaired_count, 0);
}

}  // namespace
}  // namespace pagestore
