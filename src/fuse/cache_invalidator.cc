#include "fuse/cache_invalidator.h"

#include <fcntl.h>
#include <unistd.h>

#include "fuse/mount_point.h"

namespace pagestore::fuse {

CacheInvalidator::CacheInvalidator(SystemRuntime& runtime, std::filesystem::path mount_point,
                                   std::optional<dev_t> device_id, std::atomic<pid_t>& thread_id)
    : runtime_(runtime),
      mount_point_(std::move(mount_point)),
      device_id_(device_id),
      thread_id_(thread_id) {}

Future<std::vector<bool>> CacheInvalidator::invalidate_ranges(std::vector<FileRange> ranges) {
  CHECK(promise_ == nullptr || promise_->has_value());
  promise_ = std::make_shared<ResultPromise>(runtime_);
  // Waking the event loop needs its descriptors, so a second thread makes the system calls.
  thread_ = std::jthread([this, ranges = std::move(ranges), reference = std::weak_ptr(promise_)] {
    std::vector<bool> results;
    std::jthread([&] { results = punch_holes(ranges); }).join();
    runtime_.post_from_any_thread([reference, results] {
      if (const auto promise = reference.lock()) promise->set_value(results);
    });
  });
  return promise_->get_future();
}

std::vector<bool> CacheInvalidator::punch_holes(const std::vector<FileRange>& ranges) const {
  CHECK(::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0, "errno={}", errno);
  thread_id_ = ::gettid();
  std::vector<bool> results;
  for (auto range = ranges.begin(); range != ranges.end();) {
    const std::string& path = range->path;
    const int descriptor = ::open((mount_point_ / path).c_str(), O_WRONLY | O_NOFOLLOW);
    // After a lazy unmount, path can be a file whose holes would be real.
    const bool is_in_mount = device_id_ && find_device_id(descriptor, "") == device_id_;
    for (; range != ranges.end() && range->path == path; ++range) {
      results.push_back(is_in_mount &&
                        ::fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                    range->offset, range->byte_count) == 0);
    }
    ::close(descriptor);
  }
  return results;
}

}  // namespace pagestore::fuse
