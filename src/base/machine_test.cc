#include "base/machine.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/bytes.h"

namespace pagestore {
namespace {

namespace fs = std::filesystem;

class MachineTest : public testing::Test {
 protected:
  ~MachineTest() override { fs::remove_all(root_directory); }

  void write_file(const fs::path& path, const std::string& content) const {
    fs::create_directories((root_directory / path).parent_path());
    std::ofstream(root_directory / path) << content << '\n';
  }

  const fs::path root_directory =
      fs::temp_directory_path() / fmt::format("pagestore-machine-{}", ::getpid());
};

TEST_F(MachineTest, MemoryIsLowestLimitOfVersion2CgroupAndAncestors) {
  write_file("proc/self/cgroup", "0::/system.slice/a:b.service");
  write_file("sys/fs/cgroup/system.slice/a:b.service/memory.max", "max");
  EXPECT_EQ(get_memory_bytes(root_directory), get_memory_bytes(root_directory / "missing"));
  write_file("sys/fs/cgroup/system.slice/memory.max", "3145728");
  EXPECT_EQ(get_memory_bytes(root_directory), 3 * kMiB);
  write_file("sys/fs/cgroup/system.slice/a:b.service/memory.high", "2097152");
  EXPECT_EQ(get_memory_bytes(root_directory), 2 * kMiB);
}

TEST_F(MachineTest, MemoryFollowsVersion1CgroupInContainerAndOnHost) {
  write_file("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/docker/1\n0::/");
  write_file("sys/fs/cgroup/memory/other/memory.limit_in_bytes", "1048576");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "3145728");
  EXPECT_EQ(get_memory_bytes(root_directory), 3 * kMiB);
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  write_file("sys/fs/cgroup/memory/docker/1/memory.limit_in_bytes", "2097152");
  EXPECT_EQ(get_memory_bytes(root_directory), 2 * kMiB);
}

TEST_F(MachineTest, DiskMeasurementNamesMissingDirectory) {
  EXPECT_NE(measure_usable_disk_bytes(root_directory).error().message.find(root_directory),
            std::string::npos);
  write_file("worker/file", std::string(kMiB, 'x'));
  EXPECT_GE(measure_usable_disk_bytes(root_directory).value(), kMiB);
}

}  // namespace
}  // namespace pagestore
