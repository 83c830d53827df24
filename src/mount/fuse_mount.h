// The kernel mount of an overlay, and the threads that serve it.
#pragma once

#include <thread>

#include "mount/overlay.h"

struct fuse;

namespace pagestore::mount {

struct FuseState;

class FuseMount {
 public:
  // Returns when mount_point is usable. Clears the umask of the process, raises its limit on open
  // files, and takes SIGUSR1.
  static Result<std::unique_ptr<FuseMount>> start(Overlay& overlay,
                                                  const std::filesystem::path& mount_point,
                                                  const fuse::FileOwner& owner);
  // Waits for the running requests and unmounts, also if files are open.
  ~FuseMount();

  // Starts Overlay::copy_remaining_pages, and repeats it until it succeeds.
  void start_background_copy();

  // Returns false after an unmount by another process.
  [[nodiscard]] bool is_serving() const { return is_serving_; }

 private:
  explicit FuseMount(const fuse::FileOwner& owner);
  void serve_requests();

  const fuse::FileOwner owner_;
  std::unique_ptr<FuseState> state_;
  ::fuse* session_ = nullptr;
  std::atomic<bool> is_serving_ = false;
  std::jthread loop_thread_;
  std::jthread copy_thread_;
};

}  // namespace pagestore::mount
