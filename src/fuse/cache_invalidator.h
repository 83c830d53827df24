// The thread behind Session::invalidate_content.
#pragma once

#include <atomic>
#include <thread>

#include "fuse/session.h"

namespace pagestore::fuse {

// An invalidation waits for read and write requests. A thread that waits in FUSE's own notification
// keeps the device open, so a process that is killed then never exits. This thread therefore shares
// no descriptor with the process, and punches holes through the mount, which the Dispatcher
// ignores.
class CacheInvalidator {
 public:
  // Sets thread_id to the thread that makes the requests. device_id is that of the mount.
  CacheInvalidator(SystemRuntime& runtime, std::filesystem::path mount_point,
                   std::optional<dev_t> device_id, std::atomic<pid_t>& thread_id);

  Future<std::vector<bool>> invalidate_ranges(std::vector<FileRange> ranges);

 private:
  using ResultPromise = Promise<std::vector<bool>>;

  [[nodiscard]] std::vector<bool> punch_holes(const std::vector<FileRange>& ranges) const;

  SystemRuntime& runtime_;
  const std::filesystem::path mount_point_;
  const std::optional<dev_t> device_id_;
  std::atomic<pid_t>& thread_id_;
  std::shared_ptr<ResultPromise> promise_;
  std::jthread thread_;
};

}  // namespace pagestore::fuse
