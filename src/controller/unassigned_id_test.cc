#include "base/error_reason.h"
#include "controller/testing/cluster_fixture.h"

namespace pagestore {
namespace {

using UnassignedIdTest = ClusterFixture;

// A rolled-back etcd can lack the skipped ID, and only the backup shows that.
TEST_F(UnassignedIdTest, SkippedIdIsNotReportedAsDeletedBeforeTheBackupIsCompared) {
  start_cluster();
  simulator_.get_object_store_state().faults.is_unavailable = true;
  kill_node("c1");
  kill_node("c2");
  get_server("c1").start();
  wait_until([&] { return is_controller_active("c1"); });
  const CreateDatabaseRequest creation{1, "other", 1};
  EXPECT_FALSE(simulator_.run_task(endpoint_->call("c1:1", creation, 1s)));
  ASSERT_GT(read_record<TermRecord>(kTermKey).record.last_database_id, 1);

  const auto route = call_controller(GetRouteRequest{kName, DatabaseId{1}});
  ASSERT_EQ(get_error_code(route), ErrorCode::kNotFound);
  EXPECT_EQ(route.error().reason, ErrorReason::kUnassignedId);
}

TEST_F(UnassignedIdTest, SuccessorOfAnUnconfirmedTermReportsOnlyRealDeletions) {
  start_cluster();
  create_database(1);
  EXPECT_SUCCESS(call_controller(DeleteDatabaseRequest{get_database_id()}));
  wait_until([&] { return read_database().id == DatabaseId::kNone; });
  simulator_.get_object_store_state().faults.is_unavailable = true;
  kill_node("c1");
  kill_node("c2");
  get_server("c1").start();
  wait_until([&] { return is_controller_active("c1"); });
  EXPECT_FALSE(simulator_.run_task(endpoint_->call("c1:1", CreateDatabaseRequest{1, "a", 1}, 1s)));
  ASSERT_GT(read_record<TermRecord>(kTermKey).record.last_database_id, 2);
  kill_node("c1");
  get_server("c2").start();

  const auto get_reason = [&](uint64_t number) {
    const auto route = call_controller(GetRouteRequest{kName, DatabaseId{number}});
    EXPECT_EQ(get_error_code(route), ErrorCode::kNotFound);
    return route ? ErrorReason::kNone : route.error().reason;
  };
  EXPECT_EQ(get_reason(1), ErrorReason::kNone);
  EXPECT_EQ(get_reason(2), ErrorReason::kUnassignedId);
}

}  // namespace
}  // namespace pagestore
