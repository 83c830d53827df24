#include "mount/local_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

#include "mount/overlay_file.h"

namespace pagestore::mount {
namespace {

class SharedDescriptorTest : public testing::Test {
 protected:
  // As after a failed writeback, only this call of sync_file fails: an eventfd cannot be synced.
  void fail_one_sync(std::error_code (SystemFile::*sync_file)()) const {
    const int descriptor = file_.local_file->get_descriptor();
    const SystemFile original_file(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
    const SystemFile failing_file(::eventfd(0, EFD_CLOEXEC));
    ASSERT_EQ(::dup3(failing_file.get_descriptor(), descriptor, O_CLOEXEC), descriptor);
    EXPECT_TRUE((*file_.local_file.*sync_file)());
    ASSERT_EQ(::dup3(original_file.get_descriptor(), descriptor, O_CLOEXEC), descriptor);
  }

  const OverlayFile file_{std::make_shared<SystemFile>(::memfd_create("file", MFD_CLOEXEC))};
};

TEST_F(SharedDescriptorTest, WriteFailsIfAnotherWriterReceivesItsError) {
  const uint64_t failed_sync_count = file_.local_file->get_failed_sync_count();
  ASSERT_FALSE(file_.local_file->write_at(0, to_bytes("first")));
  fail_one_sync(&SystemFile::sync_data);
  EXPECT_EQ(file_.sync_change(failed_sync_count), std::errc::io_error);
  EXPECT_FALSE(file_.write_at(0, to_bytes("second")));
}

TEST_F(SharedDescriptorTest, DataSyncReportsErrorOfAttributeSync) {
  ASSERT_FALSE(file_.local_file->fill_hole(0, to_bytes("fetched")));
  fail_one_sync(&SystemFile::sync_all);
  EXPECT_TRUE(file_.sync_data());
  EXPECT_FALSE(file_.sync_data());
}

}  // namespace
}  // namespace pagestore::mount
