#include "client/follower_mark.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

TEST(FollowerMarkTest, EndsWithTheAppendOfALaterWriter) {
  const ComputeFiles files{.files = {{std::string(kFollowerMarkPath), "5"}}};
  EXPECT_TRUE(has_follower_mark(files, 5));
  EXPECT_TRUE(has_follower_mark(files, 0));  // The last writer has not appended.
  EXPECT_FALSE(has_follower_mark(files, 6));
  EXPECT_FALSE(has_follower_mark({}, 5));
}

}  // namespace
}  // namespace pagestore
