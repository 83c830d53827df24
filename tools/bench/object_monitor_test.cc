#include "tools/bench/object_monitor.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "net/temporary_directory.h"

namespace pagestore::bench {
namespace {

TEST(ObjectMonitorTest, CountsEachNewObjectOnceAndIgnoresUploads) {
  const TemporaryDirectory directory;
  const std::filesystem::path database = directory.get_path() + "/databases/1";
  const auto write_object = [&](const std::string& name, size_t byte_count) {
    std::filesystem::create_directories((database / name).parent_path());
    std::ofstream(database / name) << std::string(byte_count, 'x');
  };
  ObjectMonitor monitor;
  write_object("shards/1.layer", 100);
  monitor.add_sample(directory.get_path());
  write_object("shards/2.layer", 20);
  write_object("shards/.upload-1", 5000);
  write_object("log/0/1-2", 3);
  monitor.add_sample(directory.get_path());
  std::filesystem::remove(database / "shards/1.layer");
  monitor.add_sample(directory.get_path());

  const std::vector<ObjectSample>& samples = monitor.get_samples();
  ASSERT_EQ(samples.size(), 2);
  EXPECT_EQ(samples[0].layers.stored_bytes, 120);
  EXPECT_EQ(samples[0].layers.written_bytes, 20);
  EXPECT_EQ(samples[0].archive.written_bytes, 3);
  EXPECT_EQ(samples[1].layers.stored_bytes, 20);
  EXPECT_EQ(samples[1].layers.written_bytes, 0);
}

}  // namespace
}  // namespace pagestore::bench
