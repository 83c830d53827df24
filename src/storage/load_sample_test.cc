#include "storage/load_sample.h"

#include <gtest/gtest.h>

namespace pagestore::storage {
namespace {

TEST(LoadSampleTest, MedianDividesLoadMostEvenly) {
  LoadSample sample;
  for (int count = 0; count < 6; ++count) sample.add_hash(300, {});
  EXPECT_EQ(sample.compute_median(), std::nullopt);
  for (const StripeHash hash : {100, 100, 200, 400}) sample.add_hash(hash, {});
  EXPECT_EQ(sample.compute_median(), 250);
}

TEST(LoadSampleTest, DominantHashHasMoreThanTwoThirdsOfLoad) {
  LoadSample sample;
  EXPECT_EQ(sample.find_dominant_hash(), std::nullopt);
  for (const StripeHash hash : {300, 100, 300}) sample.add_hash(hash, {});
  EXPECT_EQ(sample.find_dominant_hash(), std::nullopt);
  sample.add_hash(300, {});
  EXPECT_EQ(sample.find_dominant_hash(), 300);
}

TEST(LoadSampleTest, MedianIgnoresLoadBeforeHotSpot) {
  LoadSample sample;
  for (StripeHash hash = 0; hash < 400; ++hash) sample.add_hash(1000 + hash, TimePoint(1s));
  for (StripeHash hash = 0; hash < 200; ++hash) sample.add_hash(hash, TimePoint(10s));
  EXPECT_EQ(sample.compute_median(), 100);
  EXPECT_EQ(sample.select_range({100, 2000}).compute_median(), 150);
}

}  // namespace
}  // namespace pagestore::storage
