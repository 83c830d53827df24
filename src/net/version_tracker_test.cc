#include "net/version_tracker.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

TEST(VersionTrackerTest, OnlyNodesStateTheActiveVersion) {
  VersionTracker tracker;
  EXPECT_EQ(tracker.make_frame(1, kCurrentVersion, {}).active_version, 0);
  tracker.set_node();
  EXPECT_EQ(tracker.make_frame(1, kCurrentVersion, {}).active_version, kCurrentVersion);
}

TEST(VersionTrackerTest, VersionsThatTheProgramLacksAreNotAdopted) {
  for (const bool is_node : {false, true}) {
    VersionTracker tracker;
    if (is_node) tracker.set_node();
    for (const uint32_t version : {0U, kFirstRollingVersion - 1, kCurrentVersion + 1, 0xFFFFU}) {
      tracker.adopt_stated_version(version);
      EXPECT_EQ(tracker.get_request_version(), kCurrentVersion);
    }
  }
}

TEST(VersionTrackerTest, OnlyTheRefusalOfALaterRequestIsTransient) {
  EXPECT_TRUE(check_request_version(kCurrentVersion));
  EXPECT_TRUE(check_request_version(kCurrentVersion - 1));
  EXPECT_TRUE(is_transient(check_request_version(kCurrentVersion + 1).error().code));
  EXPECT_EQ(check_request_version(kCurrentVersion - 2).error().code, ErrorCode::kUnsupportedFormat);
}

}  // namespace
}  // namespace pagestore
