// The controller alone with many databases. The workers are mocks that only record their routes.
#include <ctime>

#include "base/metrics.h"
#include "controller/testing/fleet_fixture.h"

namespace pagestore {
namespace {

class FleetTest : public FleetFixture {
 protected:
  // Prints the cost of phase and returns its number of etcd transactions.
  uint64_t measure_phase(const char* name, absl::FunctionRef<void()> phase) {
    const MetadataStoreState& etcd = simulator_.get_metadata_store_state();
    const std::tuple start(simulator_.get_time(), std::clock(), etcd.revision, etcd.call_count);
    phase();
    const uint64_t transaction_count = etcd.revision - std::get<2>(start);
    fmt::print("{}: virtual_ms={} cpu_ms={} etcd_transactions={} etcd_calls={}\n", name,
               (simulator_.get_time() - std::get<0>(start)) / 1ms,
               (std::clock() - std::get<1>(start)) * 1000 / CLOCKS_PER_SEC, transaction_count,
               etcd.call_count - std::get<3>(start));
    return transaction_count;
  }

  void run_fleet(int database_count, int log_server_count, int shard_server_count) {
    start_fleet(log_server_count, shard_server_count, {.max_prompt_repair_count = SIZE_MAX});
    EXPECT_LT(measure_phase("create", [&] { create_databases(database_count); }),
              database_count / 10);
    EXPECT_LT(same_zone_count_, database_count / 100);
    size_t etcd_bytes = 0;
    for (const auto& [key, entry] : simulator_.get_metadata_store_state().entries) {
      etcd_bytes += key.size() + entry.value.size();
    }
    fmt::print("etcd_bytes={}\n", etcd_bytes);
    const uint64_t mean_count = 8 * database_count / shard_server_count;
    const std::vector<ServerSummary> servers = *call_controller(ListServersRequest{});
    for (const ServerSummary& server : servers) {
      if (server.name.starts_with('s')) EXPECT_LT(server.replica_count, mean_count * 11 / 10);
    }
    // Eight renewals of the term, and two store markers with their claims for the last creations.
    // An advance of the marker takes 500 ms, and the next one follows after up to 500 ms.
    EXPECT_LE(measure_phase("markers", [&] { simulator_.run_for(2s); }), 8 + 2 * 2);
    // Only the renewals of the term remain, each with the cluster's time.
    const MetadataStoreState& etcd = simulator_.get_metadata_store_state();
    const uint64_t idle_start_revision = etcd.revision;
    EXPECT_LE(measure_phase("idle", [&] { simulator_.run_for(10s); }), 40);
    for (const auto& [key, entry] : etcd.entries) {
      if (key == kTermKey || key == "pagestore/cluster-time") continue;
      EXPECT_LE(entry.revision, idle_start_revision) << key;
    }
    for (MockServer* victim : {&mocks_.front(), &mocks_.back()}) {
      victim->get_node().pause();
      const std::string& name = victim->get_node().get_name();
      measure_phase(name.starts_with('l') ? "log failover" : "shard failover", [&] {
        EXPECT_LT(wait_until([&] { return read_summary(name).leader_count == 0; }), 3s);
      });
    }
    kill_node("c1");
    measure_phase("takeover", [&] {
      EXPECT_LT(wait_until([&] { return is_controller_active("c2"); }), 2s);
      simulator_.run_for(1s);
    });
    EXPECT_GE(
        std::next(mocks_.rbegin())->get_route_count(),
        read_summary(std::next(mocks_.rbegin())->get_node().get_name()).replica_count * 9 / 10);
  }
};

TEST_F(FleetTest, WorkIsBatchedAndBalancedAndIdleDatabasesCauseNone) { run_fleet(2000, 9, 50); }

// Takes too long for each run of the tests. See journal/earlier-figures.md.
TEST_F(FleetTest, DISABLED_ShardsOfLostZoneArePlacedAtFullScale) {
  start_fleet(9, 99, {.max_prompt_repair_count = SIZE_MAX});
  create_databases(30'000);
  simulator_.get_metadata_store_state().faults = {.min_latency = 20ms, .max_latency = 20ms};
  for (int index = 0; MockServer & mock : mocks_) {
    if (index++ % kZoneCount == 0) mock.get_node().pause();
  }
  const auto count_unplaced = [&] {
    uint64_t count = 0;
    for (const auto servers = call_controller(ListServersRequest{});
         const ServerSummary& server : *servers) {
      if (server.zone == "zone0") count += server.leader_count;
    }
    return count;
  };
  fmt::print("primary_and_leader_count={}\n", count_unplaced());
  measure_phase("zone loss",
                [&] { EXPECT_LT(wait_until([&] { return count_unplaced() == 0; }), 15s); });
}

TEST_F(FleetTest, BusyServerIsNotSuspectedAndRegainsTheShortTimeout) {
  start_fleet(3, 3);
  const Counter& suspicions =
      get_counter("controller_health_changes_total", "", {{"health", "suspected"}});
  const double first_count = suspicions.Value();
  const auto stall_server = [&](Duration duration) {
    mocks_.front().get_node().pause();
    simulator_.run_for(duration);
    mocks_.front().get_node().resume();
    simulator_.run_for(3s);
  };
  for (const int duration_ms : {190, 190, 320, 250, 500, 400, 900, 1200, 300, 700}) {
    stall_server(duration_ms * 1ms);
  }
  EXPECT_EQ(suspicions.Value(), first_count);
  stall_server(2s);
  EXPECT_EQ(suspicions.Value(), first_count + 1);
  simulator_.run_for(20s);
  stall_server(500ms);
  EXPECT_EQ(suspicions.Value(), first_count + 2);
}

TEST_F(FleetTest, AwaitedRouteIsAnsweredAtItsChange) {
  start_fleet(3, 3);
  create_databases(1);
  const DatabaseRoute route = *call_controller(GetRouteRequest{"d0"});
  const GetRouteRequest request{.name = "d0", .known_revision = route.revision};
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(call_controller(request).value().revision, route.revision);
  EXPECT_GE(simulator_.get_time(), start_time + GetRouteRequest::kMaxWait);
  for (MockServer& mock : mocks_) {
    if (mock.get_node().get_name() == route.log.leader_name) mock.get_node().pause();
  }
  EXPECT_GT(call_controller(request).value().log.epoch, route.log.epoch);
  EXPECT_LT(simulator_.get_time(), start_time + GetRouteRequest::kMaxWait + 500ms);
}

TEST_F(FleetTest, LeaderThatRecoversWhileItsRepairIsQueuedIsNotReplaced) {
  constexpr uint64_t kDatabaseCount = 1500;
  start_fleet(3, 3);
  create_databases(kDatabaseCount);
  const auto load_log = [&](DatabaseId id) {
    return read_record<DatabaseRecord>(make_database_key(id)).record.log;
  };
  std::vector<LogActivity> logs;
  for (uint64_t number = 1; number <= kDatabaseCount; ++number) {
    const LogRecord log = load_log(DatabaseId{number});
    if (log.leader_name == "l0") logs.push_back({DatabaseId{number}, log.epoch, {}, true});
  }
  simulator_.get_metadata_store_state().faults = {.min_latency = 200ms, .max_latency = 200ms};
  mocks_.front().list_logs = [&] { return logs; };
  simulator_.run_for(150ms);
  for (LogActivity& log : logs) log.needs_new_leader = false;
  simulator_.run_for(10s);
  const size_t replaced_count = std::ranges::count_if(
      logs, [&](const LogActivity& log) { return load_log(log.database_id).epoch != log.epoch; });
  EXPECT_GT(replaced_count, 0);
  EXPECT_LT(replaced_count, logs.size() / 2);
}

TEST_F(FleetTest, LeaderIsReplacedOnlyIfItsJournalAloneLags) {
  start_fleet(3, 1);
  create_databases(1);
  const auto load_log = [&] {
    return read_record<DatabaseRecord>(make_database_key(DatabaseId{1})).record.log;
  };
  ASSERT_EQ(load_log().leader_name, "l0");
  uint64_t commit_lsn = 0;
  mocks_.front().list_logs = [&] {
    return std::vector<LogActivity>{{DatabaseId{1}, 1, Lsn{++commit_lsn}}};
  };
  simulator_.run_for(15s);
  // Common stalls, each of which starts earlier and ends later at the leader.
  for (int count = 0; count < 10; ++count) {
    for (const uint64_t lag_ms : {0, 2000, 0}) {
      for (MockServer& mock : mocks_) mock.journal_lag_ms = lag_ms;
      mocks_.front().journal_lag_ms = 2000;
      simulator_.run_for(lag_ms == 0 ? 400ms : 5s);
    }
    mocks_.front().journal_lag_ms = 0;
    simulator_.run_for(3s);
  }
  EXPECT_EQ(load_log().epoch, 1);
  mocks_.front().journal_lag_ms = 2000;
  simulator_.run_for(1s);
  EXPECT_EQ(load_log().epoch, 2);
  simulator_.run_for(5min);
  EXPECT_EQ(load_log().epoch, 2);
}

TEST_F(FleetTest, BusyLogsOfOneLeaderAreSpreadAndThenStay) {
  start_fleet(3, 3);
  create_databases(9);
  const auto load_log = [&](DatabaseId id) {
    return read_record<DatabaseRecord>(make_database_key(id)).record.log;
  };
  std::vector<DatabaseId> busy_ids;
  for (uint64_t number = 1; number <= 9; ++number) {
    if (load_log(DatabaseId{number}).leader_name == "l0") busy_ids.push_back(DatabaseId{number});
  }
  ASSERT_EQ(busy_ids.size(), 3);
  mocks_.front().list_logs = [&, start_time = simulator_.get_time()] {
    const Lsn lsn{static_cast<uint64_t>(1 + 50 * ((simulator_.get_time() - start_time) / 1us))};
    std::vector<LogActivity> logs;
    logs.reserve(busy_ids.size());
    for (const DatabaseId id : busy_ids) logs.push_back({id, load_log(id).epoch, lsn});
    return logs;
  };
  simulator_.run_for(5min);
  std::set<std::string> leader_names;
  uint64_t election_count = 0;
  for (const DatabaseId id : busy_ids) {
    leader_names.insert(load_log(id).leader_name);
    election_count += load_log(id).epoch - 1;
  }
  EXPECT_EQ(leader_names.size(), 3);
  EXPECT_EQ(election_count, 2);
}

TEST_F(FleetTest, WarmReplicaIsAddedOnlyWhileItsSourceAndTheOtherServersAreNotBusy) {
  start_fleet(3, 6);
  create_databases(1);
  const auto load_shard = [&] {
    return read_record<DatabaseRecord>(make_database_key(DatabaseId{1})).record.shards.front();
  };
  const ShardRecord shard = load_shard();
  const auto run_with_utilization = [&](uint32_t source_percent, uint32_t other_percent) {
    for (MockServer& mock : mocks_) {
      const bool is_source = mock.get_node().get_name() == shard.replicas.front().node_name;
      mock.loop_utilization_percent = is_source ? source_percent : other_percent;
      if (!is_source) continue;
      mock.list_shards = [&] {
        return std::vector<ShardActivity>{{DatabaseId{1}, shard.shard_id, 1000}};
      };
    }
    simulator_.run_for(10s);
    return load_shard().replicas.size();
  };
  EXPECT_EQ(run_with_utilization(80, 10), 1);
  EXPECT_EQ(run_with_utilization(60, 80), 1);
  EXPECT_EQ(run_with_utilization(60, 60), 2);
  const MetricLabels labels{{"role", "shard-server"}};
  EXPECT_NEAR(get_gauge("controller_loop_utilization", "", labels).Value(), 0.6, 1e-6);
  EXPECT_NEAR(get_gauge("controller_loop_utilization_after_zone_loss", "", labels).Value(), 0.9,
              1e-6);
}

TEST_F(FleetTest, FullLinkAdmitsOnlyTheWarmReplicaThatRelievesIt) {
  start_fleet(3, 3);
  create_databases(2);
  const std::string source_name = "s3";
  const auto load_shard = [&](uint64_t id) {
    const auto database = read_record<DatabaseRecord>(make_database_key(DatabaseId{id})).record;
    return *std::ranges::find(database.shards, source_name, [](const ShardRecord& shard) {
      return shard.replicas.front().node_name;
    });
  };
  NetworkFabric& network = simulator_.get_network();
  network.get_faults().host_bytes_per_second = 100e6;
  const auto run_with_full_link = [&](Duration duration) {
    for (const TimePoint end_time = simulator_.get_time() + duration;
         simulator_.get_time() < end_time;) {
      simulator_.run_for(network.reserve_bandwidth(source_name, 1'000'000) - 8ms);
    }
  };
  run_with_full_link(2s);
  for (MockServer& mock : mocks_) {
    if (mock.get_node().get_name() != source_name) continue;
    mock.list_shards = [&] {
      return std::vector<ShardActivity>{{DatabaseId{1}, load_shard(1).shard_id, 9000},
                                        {DatabaseId{2}, load_shard(2).shard_id, 1000}};
    };
  }
  run_with_full_link(10s);
  EXPECT_EQ(load_shard(1).replicas.size(), 2);
  EXPECT_EQ(load_shard(2).replicas.size(), 1);
  simulator_.run_for(3s);
  EXPECT_EQ(load_shard(2).replicas.size(), 2);
}

TEST_F(FleetTest, RebalancingWaitsForABusyTargetButRelievesBusySources) {
  start_fleet(3, 3);
  create_databases(30);
  for (MockServer& mock : mocks_) mock.loop_utilization_percent = 95;
  mocks_.front().get_node().pause();
  simulator_.run_for(1s);
  mocks_.front().get_node().resume();
  simulator_.run_for(3min);
  EXPECT_EQ(read_summary("l0").leader_count, 0);
  mocks_.front().loop_utilization_percent = 60;
  simulator_.run_for(5s);
  EXPECT_EQ(read_summary("l0").leader_count, 10);
}

}  // namespace
}  // namespace pagestore
