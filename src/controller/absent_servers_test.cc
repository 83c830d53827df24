#include "controller/testing/cluster_fixture.h"

namespace pagestore {
namespace {

class AbsentServerTest : public ClusterFixture {
 protected:
  AbsentServerTest() { options_.log = LogOptions{.max_archive_delay = 30s}; }

  [[nodiscard]] bool has_record() { return read_database().id != DatabaseId::kNone; }

  size_t count_database_objects() {
    return std::ranges::count_if(simulator_.get_object_store_state().objects,
                                 [](auto& entry) { return entry.first.starts_with("databases/"); });
  }

  // The server still reaches the object store.
  void isolate_server(const std::string& node_name) {
    simulator_.get_network().partition(node_name, kMetadataStoreHost);
    for (const auto& [name, server] : servers_) {
      if (name != node_name) simulator_.get_network().partition(node_name, name);
    }
  }
};

TEST_F(AbsentServerTest, UploadOfAnIsolatedLogServerDoesNotSurviveTheDeletion) {
  start_cluster();
  create_database(1);
  simulator_.run_for(1s);
  isolate_server("l3");
  EXPECT_SUCCESS(call_controller(DeleteDatabaseRequest{get_database_id()}));
  wait_until([&] { return count_database_objects() == 0; });
  wait_until([&] { return count_database_objects() > 0; });
  simulator_.get_network().heal();
  wait_until([&] { return !has_record(); });
  EXPECT_EQ(count_database_objects(), 0);
}

TEST_F(AbsentServerTest, ShardServerKeepsNoRecord) {
  start_cluster();
  create_database(1);
  kill_node(list_replica_names(1).front());
  EXPECT_SUCCESS(call_controller(DeleteDatabaseRequest{get_database_id()}));
  wait_until([&] { return !has_record(); });
}

TEST_F(AbsentServerTest, ServerThatIsMarkedLostKeepsNoRecord) {
  start_cluster(4);
  create_database(1);
  kill_node("l4");
  EXPECT_SUCCESS(call_controller(DeleteDatabaseRequest{get_database_id()}));
  simulator_.run_for(20s);
  EXPECT_TRUE(has_record());
  EXPECT_SUCCESS(call_controller(ChangeServerRequest{"l4", ServerAction::kMarkLost}));
  wait_until([&] { return !has_record(); });
}

TEST_F(AbsentServerTest, ServerThatFailedBeforeTheCreationKeepsNoRecord) {
  start_cluster(4);
  kill_node("l4");
  simulator_.run_for(5s);
  create_database(1);
  EXPECT_SUCCESS(call_controller(DeleteDatabaseRequest{get_database_id()}));
  wait_until([&] { return !has_record(); });
}

}  // namespace
}  // namespace pagestore
