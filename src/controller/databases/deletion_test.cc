// The deletion of an idle database, while a writer arrives.
#include <gtest/gtest-spi.h>

#include "controller/testing/cluster_fixture.h"
#include "protocol/deletion_messages.h"
#include "protocol/writer_messages.h"
#include "tests/hooks/hooks.h"

namespace pagestore {
namespace {

constexpr const char* kClosedLogHook = "hold.deletion.log_closed";

class DeletionTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster();
    auto database = simulator_.run_task(client_.create_database({0, kName, 1, kStripeSizePages}));
    ASSERT_TRUE(database) << to_string(database.error());
    database_ = std::move(*database);
  }

  Future<Result<EmptyResponse>> start_deletion() {
    auto deletion = endpoint_->call("c1:1", DeleteIdleDatabaseRequest{get_database_id()}, 30s);
    simulator_.run_for(100ms);
    return deletion;
  }

  Future<Result<std::unique_ptr<Writer>>> start_writer() {
    return start_task(node_.get_runtime(), tasks_, database_->open_writer());
  }

  void expect_working_writer(Future<Result<std::unique_ptr<Writer>>> opening) {
    auto writer = simulator_.run_task(std::move(opening));
    ASSERT_TRUE(writer) << to_string(writer.error());
    writer_ = std::move(*writer);
    while (!compute_.is_preloaded()) append_log();
  }

  void expect_live_database() {
    simulator_.run_for(10s);
    ASSERT_FALSE(read_database().is_deleted);
    ASSERT_EQ(read_database().id, get_database_id());
    verify_pages();
  }

  void set_etcd_available(bool is_available) {
    simulator_.get_metadata_store_state().faults.is_unavailable = !is_available;
  }
};

TEST_F(DeletionTest, WriterThatArrivesDuringOutageOfEtcdPreventsDeletion) {
  set_etcd_available(false);
  const auto deletion = start_deletion();
  simulator_.run_for(40s);
  expect_working_writer(start_writer());
  set_etcd_available(true);
  expect_live_database();
}

TEST_F(DeletionTest, NoWriterOpensBetweenCheckAndTransaction) {
  std::optional<ScopedTestHook> hook(kClosedLogHook);
  const auto deletion = start_deletion();
  set_etcd_available(false);
  hook.reset();
  auto opening = start_writer();
  simulator_.run_for(10s);
  EXPECT_FALSE(opening.is_ready());
  set_etcd_available(true);
  EXPECT_EQ(get_error_code(simulator_.run_task(std::move(opening))), ErrorCode::kNotFound);
}

TEST_F(DeletionTest, LogAcceptsWritersAfterControllerDiesBeforeTransaction) {
  const ScopedTestHook hook(kClosedLogHook);
  const auto deletion = start_deletion();
  kill_node("c1");
  const TimePoint start_time = simulator_.get_time();
  expect_working_writer(start_writer());
  EXPECT_LT(simulator_.get_time() - start_time, 5s);
  expect_live_database();
}

TEST_F(DeletionTest, RestartOfClosedLeaderCancelsDeletion) {
  std::optional<ScopedTestHook> hook(kClosedLogHook);
  auto deletion = start_deletion();
  const std::string leader_name = read_database().log.leader_name;
  kill_node(leader_name);
  get_server(leader_name).start();
  expect_working_writer(start_writer());
  hook.reset();
  EXPECT_FALSE(simulator_.run_task(std::move(deletion)));
  expect_live_database();
}

TEST_F(DeletionTest, ForcedDeletionNeedsNoLog) {
  for (const char* name : {"l1", "l2", "l3"}) kill_node(name);
  EXPECT_FALSE(simulator_.run_task(start_deletion()));
  EXPECT_SUCCESS(call_controller(DeleteDatabaseRequest{get_database_id()}));
}

}  // namespace
}  // namespace pagestore
