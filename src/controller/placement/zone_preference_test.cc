#include "controller/testing/load_fixture.h"
#include "protocol/zone_messages.h"

namespace pagestore {
namespace {

// Each simulated server is in a zone that has its name.
class ZonePreferenceTest : public LoadFixture {
 protected:
  ~ZonePreferenceTest() override { close_database(); }

  void close_database() {
    readers_.cancel_all();
    tasks_.cancel_all();
    writer_.reset();
    database_.reset();
  }

  void reopen_in_zone(std::string zone) {
    close_database();
    zone_client_.emplace(
        node_.get_runtime(), *endpoint_,
        ClientOptions{.seed_addresses = {"c1:1", "c2:1"}, .zone = std::move(zone)});
    database_ = simulator_.run_task(zone_client_->open_database(kName)).value();
    writer_ = simulator_.run_task(database_->open_writer()).value();
  }

  void append_for(Duration duration) {
    for (const TimePoint end_time = simulator_.get_time() + duration;
         simulator_.get_time() < end_time; simulator_.run_for(500ms)) {
      append_log();
    }
  }

  std::string find_follower_name() {
    const std::vector<std::string> names = list_member_names();
    return names[names.front() == read_database().log.leader_name ? 1 : 0];
  }

  std::optional<Client> zone_client_;
};

TEST_F(ZonePreferenceTest, LeaderMovesOnceToTheZoneOfItsWriterAndReturnsAfterAFailure) {
  start_cluster();
  create_database(1);
  const std::string zone = find_follower_name();
  const uint64_t first_epoch = read_database().log.epoch;
  reopen_in_zone(zone);
  append_for(20s);
  EXPECT_EQ(read_database().log.leader_name, zone);
  append_for(3min);
  EXPECT_EQ(read_database().log.epoch, first_epoch + 1);

  kill_node(zone);
  append_for(20s);
  EXPECT_EQ(read_database().log.epoch, first_epoch + 2);
  get_server(zone).start();
  append_for(20s);
  EXPECT_EQ(read_database().log.leader_name, zone);
  EXPECT_EQ(read_database().log.epoch, first_epoch + 3);
  verify_pages();
}

TEST_F(ZonePreferenceTest, ZoneReachesTheControllerAfterAnOutage) {
  start_cluster();
  create_database(1);
  reopen_in_zone("first");
  simulator_.run_for(1s);
  EXPECT_EQ(*read_database().log.writer_zone, "first");
  reopen_in_zone("second");
  for (const char* name : {"c1", "c2"}) kill_node(name);
  append_for(1min);
  get_server("c1").start();
  wait_until([&] { return *read_database().log.writer_zone == "second"; });
}

TEST_F(ZonePreferenceTest, ZoneWithoutAMemberChangesNoLeaderAndInvalidZoneIsRefused) {
  start_cluster();
  create_database(1);
  const uint64_t first_epoch = read_database().log.epoch;
  reopen_in_zone("elsewhere");
  append_for(30s);
  EXPECT_EQ(read_database().log.epoch, first_epoch);
  EXPECT_EQ(get_error_code(call_controller(SetWriterZoneRequest{get_database_id(), "a/b"})),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(*read_database().log.writer_zone, "elsewhere");
}

TEST_F(ZonePreferenceTest, ReadsPreferTheReplicaInTheZoneOfTheClient) {
  options_.controller.warm_replica_reads_per_second = 100;
  options_.controller.worker_reads_per_second = ControllerOptions().worker_reads_per_second;
  start_cluster();
  create_database(1);
  const std::vector<PageKey> keys = list_keys(1, 400);
  constexpr double kLoad = 400.0 / kWorkerReadsPerSecond;
  start_reads(keys, kLoad);
  run_until([&] { return list_replica_names(1).size() == 2; });
  const std::vector<WorkerId> replicas = read_database().shards.front().replicas;
  const auto measure_secondary_share = [&](const std::string& zone) {
    reopen_in_zone(zone);
    start_reads(keys, kLoad);
    run_for(3s);
    auto loads = measure_worker_loads();
    return loads[replicas[1]] / (loads[replicas[0]] + loads[replicas[1]]);
  };
  EXPECT_LT(measure_secondary_share(replicas[0].node_name), 0.05);
  EXPECT_LT(measure_secondary_share("elsewhere"), 0.05);
  EXPECT_NEAR(measure_secondary_share(replicas[1].node_name), 15.0 / 16, 0.05);
  kill_node(replicas[1].node_name);
  run_for(3s);
  verify_pages();
}

}  // namespace
}  // namespace pagestore
