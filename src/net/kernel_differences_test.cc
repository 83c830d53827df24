// Files on kernels and file systems that lack a feature.
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "net/file_handle.h"
#include "net/system_runtime.h"
#include "net/temporary_directory.h"

namespace {
thread_local bool emulates_linux_5_10 = false;
}

// Replaces libc's function in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" ssize_t preadv2(int descriptor, const iovec* segments, int count, off_t offset,
                           int flags) {
  if (emulates_linux_5_10 && (flags & RWF_NOWAIT) != 0) return 0;
  return ::syscall(SYS_preadv2, descriptor, segments, count, offset, 0, flags);
}

namespace pagestore {
namespace {

Task<Result<Buffer>> write_and_read(Disk& disk, std::string path, Buffer content) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await disk.open(path, {.creates_file = true}));
  CO_RETURN_IF_ERROR(co_await file->write(0, {content}));
  co_return co_await file->read(0, content.size() + 1);
}

TEST(KernelDifferencesTest, EmptyNonblockingReadIsNotTakenForTheEndOfTheFile) {
  const TemporaryDirectory directory;
  const auto runtime = SystemRuntime::create().value();
  const Buffer content = Buffer::copy_from(to_bytes("content"));
  emulates_linux_5_10 = true;
  const Result<Buffer> bytes = runtime->run_task(
      write_and_read(runtime->get_disk(), directory.get_path() + "/file", content));
  emulates_linux_5_10 = false;
  EXPECT_TRUE(bytes.value() == content);
}

TEST(KernelDifferencesTest, FileWithoutDirectIoIsOpenedBuffered) {
  const auto file = FileHandle::open("/dev/null", {.is_direct = true});
  ASSERT_TRUE(file) << to_string(file.error());
  EXPECT_FALSE((*file)->is_direct());
}

}  // namespace
}  // namespace pagestore
