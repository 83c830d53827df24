// An import whose database does not start in time leaves no database.
#include <gtest/gtest.h>

#include "client/client.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

class FailedImportTest : public SmallClusterFixture {
 protected:
  FailedImportTest() { start_cluster(); }
};

TEST_F(FailedImportTest, CreationInOutageOfObjectStoreFreesItsName) {
  ASSERT_TRUE(simulator.run_task(client->create_database({.name = "existing", .shard_count = 1})));
  simulator.get_object_store_state().faults.is_unavailable = true;
  EXPECT_FALSE(
      simulator.run_task(client->create_database_for_import({.name = "new", .shard_count = 1})));
  EXPECT_FALSE(simulator.run_task(
      client->create_database_for_import({.name = "existing", .shard_count = 1})));
  simulator.get_object_store_state().faults.is_unavailable = false;
  EXPECT_TRUE(simulator.run_task(client->open_database("existing")));
  EXPECT_TRUE(
      simulator.run_task(client->create_database_for_import({.name = "new", .shard_count = 1})));
}

}  // namespace
}  // namespace pagestore::simulation
