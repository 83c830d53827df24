#include "client/source_record.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

TEST(SourceMarkTest, MarkWithEpochEndsWithTheAppendOfALaterWriter) {
  const ComputeFiles files{.files = {{std::string(kFollowerMarkPath), "5"}}};
  EXPECT_TRUE(has_source_mark(files, 5));
  EXPECT_TRUE(has_source_mark(files, 0));  // The last writer has not appended.
  EXPECT_FALSE(has_source_mark(files, 6));
  EXPECT_FALSE(has_source_mark({}, 5));
}

TEST(SourceMarkTest, EmptyMarkOutlastsLaterWriters) {
  for (const std::string_view path : {kFollowerMarkPath, kSourceMarkPath})
    EXPECT_TRUE(has_source_mark({.files = {{std::string(path)}}}, 6)) << path;
}

}  // namespace
}  // namespace pagestore
