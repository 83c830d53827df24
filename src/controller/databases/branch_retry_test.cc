// The repeated attempts to create a branch whose request has no LSN. Times are virtual.
#include "controller/testing/cluster_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore {
namespace {

class BranchRetryTest : public ClusterFixture {
 protected:
  Future<Result<std::unique_ptr<Database>>> start_branch(const char* name) {
    return start_task(node_.get_runtime(), tasks_,
                      client_.create_branch({.name = name, .parent_id = get_database_id()}));
  }

  Lsn wait_for_branch_lsn(Future<Result<std::unique_ptr<Database>>> pending_branch) {
    const auto branch = simulator_.run_task(std::move(pending_branch));
    EXPECT_SUCCESS(branch);
    if (!branch) return {};
    const std::string key = make_database_key((*branch)->get_route().database_id);
    return (*read_record<DatabaseRecord>(key).record.branch)->ancestors.back().lsn;
  }

  // Returns a branch whose first attempt has timed out, and whose client cannot repeat it yet.
  Future<Result<std::unique_ptr<Database>>> start_branch_of_lagging_parent() {
    flush_hold_.emplace("hold.storage.flush");
    append_log();
    auto branch = start_branch("branch");
    simulator_.run_for(19s);
    simulator_.get_network().partition("client", "c1");
    simulator_.run_for(4s);
    flush_hold_.reset();
    return branch;
  }

  std::optional<ScopedTestHook> flush_hold_;
};

TEST_F(BranchRetryTest, BranchSucceedsWhileShardNeverReachesNewestLsn) {
  start_cluster();
  create_database(1);
  auto branch = start_branch_of_lagging_parent();
  const Lsn request_lsn = get_end_lsn();
  simulator_.run_for(1s);
  flush_hold_.emplace("hold.storage.flush");
  append_log();
  simulator_.get_network().heal();
  EXPECT_EQ(wait_for_branch_lsn(std::move(branch)), request_lsn);

  flush_hold_.reset();
  EXPECT_EQ(wait_for_branch_lsn(start_branch("later")), get_end_lsn());
}

TEST_F(BranchRetryTest, BranchUsesNewestLsnIfRetentionHasPassedThatOfEarlierAttempt) {
  start_cluster();
  create_database(1, /*retention_seconds=*/0);
  auto branch = start_branch_of_lagging_parent();
  const Lsn request_lsn = get_end_lsn();
  append_log();
  wait_until([&] { return read_database().retention.lsn > request_lsn; }, 20s);
  simulator_.get_network().heal();
  EXPECT_EQ(wait_for_branch_lsn(std::move(branch)), get_end_lsn());
}

}  // namespace
}  // namespace pagestore
