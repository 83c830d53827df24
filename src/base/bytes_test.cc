#include "base/bytes.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

TEST(BytesTest, GrowthOfLargeArrayKeepsContent) {
  Bytes bytes(17 * kMiB + 5);
  for (size_t index = 0; index < bytes.size(); ++index) bytes[index] = index % 251 + 1;
  const uint32_t expected_crc = compute_crc32c(bytes);
  bytes.reserve(bytes.size() + 1);
  EXPECT_EQ(compute_crc32c(bytes), expected_crc);
}

}  // namespace
}  // namespace pagestore
