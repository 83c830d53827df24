#include "integrity/scrubber.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

constexpr DatabaseId kDatabaseId{7};
constexpr DatabaseId kUnreadableDatabaseId{9};

class ScrubberTest : public testing::Test {
 protected:
  ScrubberTest() { CHECK(endpoint_->listen("node:1")); }

  // Verifies 8 MiB.
  Task<Status> run_pass(DatabaseId database_id, ScrubPacer& pacer) {
    if (database_id == kUnreadableDatabaseId)
      co_return make_error(ErrorCode::kUnavailable, "planted");
    for (int step = 0; step < 8; ++step) co_await pacer.wait_for_budget(kMiB);
    findings_.report_damage(FindingTarget::kArchive, kDatabaseId, "lasting", "planted");
    findings_.report_damage(FindingTarget::kPage, kDatabaseId, "quarantined", "planted");
    co_return {};
  }
  ScrubReport call(ScrubRequest request) {
    return simulator_.run_task(endpoint_->call("node:1", request, 1s)).value();
  }

  Simulator simulator_;
  Runtime& runtime_ = simulator_.add_node("node").get_runtime();
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(runtime_);
  FindingLog findings_{runtime_};
  Scrubber scrubber_{runtime_,
                     *endpoint_,
                     1,
                     findings_,
                     {.mib_per_second = 1},
                     std::bind_front(&ScrubberTest::run_pass, this)};
};

TEST_F(ScrubberTest, PassKeepsToItsRate) {
  EXPECT_EQ(call({.starts_pass = true}).requested_pass_number, 1);
  simulator_.run_for(6900ms);
  EXPECT_TRUE(call({}).is_running);
  simulator_.run_for(200ms);
  EXPECT_EQ(call({}).finished_pass_count, 1);
  EXPECT_EQ(call({}).verified_bytes, 8 * kMiB);
}

TEST_F(ScrubberTest, PassOfAnotherDatabaseReplacesNoResult) {
  for (const DatabaseId id : {DatabaseId::kNone, kUnreadableDatabaseId}) {
    call({.database_id = id, .starts_pass = true});
  }
  simulator_.run_for(10s);
  EXPECT_EQ(call({}).verified_bytes, 8 * kMiB);
  call({.database_id = kDatabaseId, .starts_pass = true});
  simulator_.run_for(10s);
  EXPECT_NE(call({.database_id = kUnreadableDatabaseId}).error, "");
  EXPECT_EQ(call({.database_id = kDatabaseId}).error, "");
}

TEST_F(ScrubberTest, PeriodicPassesFollowTheInterval) {
  simulator_.run_for(59min);
  EXPECT_EQ(call({}).finished_pass_count, 0);
  simulator_.run_for(23h);
  EXPECT_EQ(call({}).finished_pass_count, 1);
  simulator_.run_for(3h);
  EXPECT_EQ(call({}).finished_pass_count, 2);
}

TEST_F(ScrubberTest, PassClosesOnlyFindingsThatItDoesNotConfirm) {
  findings_.report_damage(FindingTarget::kArchive, kDatabaseId, "lasting", "planted");
  findings_.report_damage(FindingTarget::kManifest, kDatabaseId, "replaced", "planted");
  findings_.report_damage(FindingTarget::kPage, kDatabaseId, "quarantined", "planted");
  findings_.report_damage(FindingTarget::kPage, kDatabaseId, "expired", "planted");
  call({.starts_pass = true});
  simulator_.run_for(10s);
  const std::vector<Finding> findings = call({.database_id = kDatabaseId}).findings;
  ASSERT_EQ(findings.size(), 4);
  EXPECT_EQ(findings[0].repair_source, "");
  EXPECT_EQ(findings[1].repair_source, "superseded");
  EXPECT_EQ(findings[2].repair_source, "");
  EXPECT_EQ(findings[3].repair_source, "superseded");
  EXPECT_TRUE(call({.database_id = DatabaseId{8}}).findings.empty());
}

TEST_F(ScrubberTest, ManyFailedPagesEvictNoOtherUnrepairedFinding) {
  findings_.report_damage(FindingTarget::kArchive, kDatabaseId, "object", "planted");
  for (int block = 0; block < 2000; ++block) {
    findings_.report_damage(FindingTarget::kPage, kDatabaseId, std::to_string(block), "planted");
  }
  EXPECT_EQ(call({}).findings.front().name, "object");
}

}  // namespace
}  // namespace pagestore
