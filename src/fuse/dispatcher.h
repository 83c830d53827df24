// Turns the requests of libfuse's low-level interface into operations of a FileSystem.
#pragma once

#define FUSE_USE_VERSION 312
#include <absl/container/node_hash_map.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "fuse/session.h"

namespace pagestore::fuse {

// Limits the kernel's background requests, which read-ahead and writeback share, and the threads of
// a blocking file system. Requests that wait for the store must not exhaust it.
constexpr unsigned kMaxConcurrentRequestCount = 16384;

// The user data of the handlers.
struct Dispatcher {
  Dispatcher(FileSystem& served_file_system, MountOptions mount_options)
      : file_system(served_file_system), options(mount_options) {}

  FileSystem& file_system;
  const MountOptions options;
  std::atomic<pid_t> invalidator_thread_id = -1;
  std::mutex listings_mutex;  // The kernel serializes the requests of one handle.
  absl::node_hash_map<uint64_t, std::vector<DirectoryEntry>> listings;  // By directory handle.
  std::atomic<uint64_t> last_directory_handle = 0;
  std::optional<TaskGroup> tasks;  // Absent if the operations block.
  std::mutex reply_mutex;
  std::condition_variable replies_sent;
  size_t offloaded_reply_count = 0;  // Those that a thread pool has yet to send.
};

[[nodiscard]] const fuse_lowlevel_ops& get_request_handlers();

}  // namespace pagestore::fuse
