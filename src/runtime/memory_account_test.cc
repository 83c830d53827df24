#include "runtime/memory_account.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

class MemoryAccountTest : public testing::Test {
 protected:
  Simulator simulator_;
  MemoryAccount account_{simulator_.add_node("node").get_runtime(), 100};
  MemoryAccount::Reservation cache_{account_};
  size_t pinned_bytes_ = 0;
  MemoryAccount::CacheRegistration registration_{
      account_, [this](size_t byte_count) {
        cache_.release_bytes(std::min(byte_count, cache_.get_byte_count() - pinned_bytes_));
      }};
};

TEST_F(MemoryAccountTest, CacheYieldsOnlyTheMissingBytes) {
  ASSERT_TRUE(cache_.try_add_free_bytes(90));
  EXPECT_FALSE(cache_.try_add_free_bytes(11));
  const auto reservation = account_.try_reserve_bytes(30);
  EXPECT_TRUE(reservation);
  EXPECT_EQ(cache_.get_byte_count(), 70);
  EXPECT_EQ(account_.get_reserved_bytes(), 100);
}

TEST_F(MemoryAccountTest, WaitersAreGrantedInOrderAndBeforeCaches) {
  auto holder = account_.try_reserve_bytes(80);
  const auto first = account_.reserve_bytes(50);
  const auto second = account_.reserve_bytes(10);
  EXPECT_FALSE(first.is_ready() || second.is_ready());
  EXPECT_FALSE(cache_.try_add_free_bytes(1));
  holder->release_bytes(30);
  EXPECT_TRUE(first.is_ready());
  EXPECT_FALSE(second.is_ready());
  holder.reset();
  EXPECT_TRUE(second.is_ready());
  EXPECT_EQ(account_.get_reserved_bytes(), 60);
}

TEST_F(MemoryAccountTest, CancelledWaiterBlocksNoLaterCall) {
  const auto holder = account_.try_reserve_bytes(80);
  std::ignore = account_.reserve_bytes(50);
  EXPECT_TRUE(account_.try_reserve_bytes(20));
  EXPECT_EQ(account_.get_reserved_bytes(), 80);
}

TEST_F(MemoryAccountTest, RequestAboveTheLimitWaitsForAnEmptyAccount) {
  ASSERT_TRUE(cache_.try_add_free_bytes(40));
  pinned_bytes_ = 1;
  const auto request = account_.reserve_bytes(500);
  EXPECT_FALSE(request.is_ready());
  pinned_bytes_ = 0;
  account_.grant_waiters();
  EXPECT_TRUE(request.is_ready());
  EXPECT_EQ(account_.get_reserved_bytes(), 500);
}

TEST_F(MemoryAccountTest, HolderExceedsTheLimitWithoutWaiting) {
  ASSERT_TRUE(cache_.try_add_free_bytes(10));
  auto holder = account_.try_reserve_bytes(90);
  holder->add_bytes(30);
  EXPECT_EQ(cache_.get_byte_count(), 0);
  EXPECT_EQ(account_.get_reserved_bytes(), 120);
  EXPECT_FALSE(account_.try_reserve_bytes(1));
}

}  // namespace
}  // namespace pagestore
