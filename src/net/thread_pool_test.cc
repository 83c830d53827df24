#include "net/thread_pool.h"

#include <gtest/gtest.h>

#include <cstdio>
#include <thread>

namespace pagestore {
namespace {

[[noreturn]] void exit_during_job(ThreadPool& pool) {
  pool.submit([] {
    std::this_thread::sleep_for(100ms);
    std::fputs("the job has finished", stderr);
  });
  std::exit(0);
}

TEST(ThreadPoolDeathTest, ExitWaitsForJobsThatUseOpenSsl) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_during_job(ThreadPool::get_handshake_pool()), testing::ExitedWithCode(0),
              "the job has finished");
  EXPECT_EXIT(exit_during_job(ThreadPool::get_foreground_pool()), testing::ExitedWithCode(0),
              "the job has finished");
}

}  // namespace
}  // namespace pagestore
