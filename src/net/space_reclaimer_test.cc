#include "net/space_reclaimer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "net/file_handle.h"
#include "net/temporary_directory.h"

namespace pagestore {
namespace {

constexpr size_t kFileBytes = 4 * kMiB;

struct stat get_attributes(int descriptor) {
  struct stat attributes{};
  CHECK(::fstat(descriptor, &attributes) == 0);
  return attributes;
}

class SpaceReclaimerTest : public testing::Test {
 protected:
  std::string create_file(const std::string& name) {
    std::string path = directory_.get_path() + "/" + name;
    std::ofstream(path) << std::string(kFileBytes, 'x');
    return path;
  }

  // Files are reclaimed in order, so all earlier ones are finished afterwards.
  void remove_and_wait_until_empty(const std::string& path) {
    const int observer = ::open(path.c_str(), O_PATH);  // Does not conflict with a lease.
    ASSERT_TRUE(remove_blocking(path));
    EXPECT_FALSE(std::filesystem::exists(path));
    wait_until_empty(observer);
  }

  static void wait_until_empty(int observer) {
    const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
    while (get_attributes(observer).st_size > 0 && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(5ms);
    }
    EXPECT_EQ(get_attributes(observer).st_size, 0);
    ::close(observer);
  }

  void SetUp() override {
    DeviceBudget& budget = FileHandle::open(create_file("journal"), {}).value()->get_budget();
    budget.record_journal_write(std::chrono::steady_clock::now());
    journal_thread_ = std::jthread([&budget](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); std::this_thread::sleep_for(5ms)) {
        budget.record_journal_write(std::chrono::steady_clock::now());
      }
    });
  }

 private:
  TemporaryDirectory directory_;
  std::jthread journal_thread_;
};

TEST_F(SpaceReclaimerTest, RemovedFileIsTruncatedOnlyAfterItsLastReaderCloses) {
  const std::string path = create_file("open");
  const int reader = ::open(path.c_str(), O_RDWR);
  const int observer = ::open(path.c_str(), O_PATH);
  ASSERT_TRUE(remove_blocking(path));
  remove_and_wait_until_empty(create_file("unused"));
  EXPECT_EQ(get_attributes(reader).st_size, kFileBytes);
  close_and_reclaim(reader);
  wait_until_empty(observer);
}

TEST_F(SpaceReclaimerTest, FileWithAnotherHardLinkKeepsItsContent) {
  const std::string path = create_file("linked");
  std::filesystem::create_hard_link(path, path + "-link");
  ASSERT_TRUE(remove_blocking(path));
  remove_and_wait_until_empty(create_file("unused"));
  EXPECT_EQ(std::filesystem::file_size(path + "-link"), kFileBytes);
}

}  // namespace
}  // namespace pagestore
