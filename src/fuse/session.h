// A kernel mount whose requests a FileSystem answers.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>

#include "fuse/file_owner.h"
#include "fuse/file_system.h"
#include "net/system_runtime.h"

struct fuse_session;  // NOLINT(readability-identifier-naming): declared by libfuse.

namespace pagestore::fuse {

struct Dispatcher;
class KernelCache;
class RequestThreads;

struct MountOptions {
  bool allows_other_users = false;  // Needs root.
  // A write(2) returns before its request, and the kernel discards the bytes if that fails.
  bool has_writeback_cache = false;
  uint32_t max_read_ahead_bytes = UINT32_MAX;  // The kernel has its own limit.
};

struct FileRange {
  std::string path;  // Relative to the mount point.
  uint64_t offset = 0;
  uint64_t byte_count = 0;
};

// The process must not access the mount point: if it is killed during a request to itself, it
// never exits.
class Session {
 public:
  // Returns when mount_point, a result of prepare_mount_point, is usable. Blocks for the mount.
  static Result<std::unique_ptr<Session>> start(SystemRuntime& runtime, FileSystem& file_system,
                                                const std::filesystem::path& mount_point,
                                                MountOptions options);
  // The same for a thread-safe file_system whose operations block and never suspend. Each runs on
  // the thread that has read its request, with the file permissions of owner.
  static Result<std::unique_ptr<Session>> start_blocking(const FileOwner& owner,
                                                         FileSystem& file_system,
                                                         const std::filesystem::path& mount_point,
                                                         MountOptions options);
  // Cancels the suspended operations, whose callers get EIO, waits for the blocking ones, and
  // unmounts, also if files are open.
  ~Session();

  // Returns false after an unmount by another process.
  // With an event loop, a lazy unmount also ends it, since PostgreSQL opens pg_control by path.
  [[nodiscard]] bool is_serving() const {
    return is_serving_ && (runtime_ == nullptr || !is_detached());
  }

  // Makes the kernel call get_attributes before it next uses them, as each cached write does.
  void invalidate_attributes(NodeId node_id);
  // Writes back the ranges, and removes them from the kernel's cache. Returns whether it succeeded
  // for each. Only one call may be running, and no operation of the file system may wait for it.
  // Needs an event loop.
  Future<std::vector<bool>> invalidate_content(std::vector<FileRange> ranges);
  // Returns true when write_file has received every write(2) of path that has started before the
  // call, and no part of a later one that is still running. Needs an event loop.
  Future<bool> write_back_file(std::string path);

 private:
  explicit Session(std::filesystem::path mount_point);
  static Result<std::unique_ptr<Session>> create_mount(FileSystem& file_system,
                                                       const std::filesystem::path& mount_point,
                                                       MountOptions options);
  // Returns true if mount_point_ shows another file system, as after a lazy unmount.
  [[nodiscard]] bool is_detached() const;
  // Calls resume_polling between the read and the operation. Returns false if the mount has ended.
  bool serve_request(const std::function<void()>& resume_polling);

  SystemRuntime* runtime_ = nullptr;  // Null after start_blocking.
  const std::filesystem::path mount_point_;
  std::optional<dev_t> device_id_;  // Of the mount.
  std::unique_ptr<Dispatcher> dispatcher_;
  fuse_session* session_ = nullptr;
  std::atomic<bool> is_serving_ = true;
  std::unique_ptr<RequestThreads> threads_;
  std::shared_ptr<void> watch_;
  std::unique_ptr<KernelCache> kernel_cache_;
};

}  // namespace pagestore::fuse
