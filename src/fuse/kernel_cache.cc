#include "fuse/kernel_cache.h"

#include <fcntl.h>
#include <unistd.h>

#include "fuse/mount_point.h"

namespace pagestore::fuse {

KernelCache::KernelCache(SystemRuntime& runtime, std::filesystem::path mount_point,
                         std::optional<dev_t> device_id, std::atomic<pid_t>& invalidator_id)
    : runtime_(runtime),
      mount_point_(std::move(mount_point)),
      device_id_(device_id),
      invalidator_id_(invalidator_id) {}

template <typename T>
Future<T> KernelCache::run_on_thread(std::function<T()> operation) {
  auto promise = std::make_shared<Promise<T>>(runtime_);
  Future<T> future = promise->get_future();
  const auto job = jobs_->emplace(jobs_->end(), promise);
  // Waking the event loop needs its descriptors, so a second thread makes the system calls.
  job->thread =
      std::jthread([this, job, operation = std::move(operation), weak_jobs = std::weak_ptr(jobs_),
                    weak_promise = std::weak_ptr(promise)] {
        T result{};
        std::jthread([&] {
          CHECK(::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0, "errno={}", errno);
          result = operation();
        }).join();
        runtime_.post_from_any_thread([job, weak_jobs, weak_promise, result] {
          const auto jobs = weak_jobs.lock();
          if (jobs == nullptr) return;
          const auto finished_promise = weak_promise.lock();
          jobs->erase(job);
          finished_promise->set_value(result);
        });
      });
  return future;
}

Future<std::vector<bool>> KernelCache::invalidate_ranges(std::vector<FileRange> ranges) {
  return run_on_thread<std::vector<bool>>(
      std::bind_front(&KernelCache::punch_holes, this, std::move(ranges)));
}

Future<bool> KernelCache::write_back_file(std::string path) {
  return run_on_thread<bool>(std::bind_front(&KernelCache::sync_file, this, std::move(path)));
}

// After a lazy unmount, a path can name a file whose holes would be real.
bool KernelCache::is_in_mount(int descriptor) const {
  return device_id_ && find_device_id(descriptor, "") == device_id_;
}

bool KernelCache::sync_file(const std::string& path) const {
  const int descriptor = ::open((mount_point_ / path).c_str(), O_WRONLY | O_NOFOLLOW);
  if (descriptor < 0) return false;
  const bool has_succeeded = is_in_mount(descriptor) && ::fdatasync(descriptor) == 0;
  ::close(descriptor);
  return has_succeeded;
}

std::vector<bool> KernelCache::punch_holes(const std::vector<FileRange>& ranges) const {
  invalidator_id_ = ::gettid();
  std::vector<bool> results;
  for (auto range = ranges.begin(); range != ranges.end();) {
    const std::string& path = range->path;
    const int descriptor = ::open((mount_point_ / path).c_str(), O_WRONLY | O_NOFOLLOW);
    const bool is_own_file = is_in_mount(descriptor);
    for (; range != ranges.end() && range->path == path; ++range) {
      results.push_back(is_own_file &&
                        ::fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                    range->offset, range->byte_count) == 0);
    }
    ::close(descriptor);
  }
  return results;
}

}  // namespace pagestore::fuse
