// The threads behind Session::invalidate_content and Session::write_back_file.
#pragma once

#include <atomic>
#include <list>
#include <thread>

#include "fuse/session.h"

namespace pagestore::fuse {

// These operations wait for read and write requests. A thread that waits in FUSE's own notification
// keeps the device open, so a process that is killed then never exits. Each operation therefore has
// a thread that shares no descriptor with the process, and makes system calls through the mount.
class KernelCache {
 public:
  // Sets invalidator_id to the thread that punches holes, which the Dispatcher ignores. device_id
  // is that of the mount.
  KernelCache(SystemRuntime& runtime, std::filesystem::path mount_point,
              std::optional<dev_t> device_id, std::atomic<pid_t>& invalidator_id);

  Future<std::vector<bool>> invalidate_ranges(std::vector<FileRange> ranges);
  Future<bool> write_back_file(std::string path);

 private:
  struct Job {
    std::shared_ptr<void> promise;
    std::jthread thread;
  };

  template <typename T>
  Future<T> run_on_thread(std::function<T()> operation);
  [[nodiscard]] bool is_in_mount(int descriptor) const;
  [[nodiscard]] std::vector<bool> punch_holes(const std::vector<FileRange>& ranges) const;
  [[nodiscard]] bool sync_file(const std::string& path) const;

  SystemRuntime& runtime_;
  const std::filesystem::path mount_point_;
  const std::optional<dev_t> device_id_;
  std::atomic<pid_t>& invalidator_id_;
  const std::shared_ptr<std::list<Job>> jobs_ = std::make_shared<std::list<Job>>();
};

}  // namespace pagestore::fuse
