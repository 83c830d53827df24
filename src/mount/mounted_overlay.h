// The kernel mount of an overlay, and its background copy.
#pragma once

#include <thread>

#include "fuse/session.h"
#include "mount/overlay_file_system.h"

namespace pagestore::mount {

class MountedOverlay {
 public:
  // Returns when mount_point is usable. Clears the umask of the process, and raises its limit on
  // open files.
  static Result<std::unique_ptr<MountedOverlay>> start(Overlay& overlay,
                                                       const std::filesystem::path& mount_point,
                                                       const fuse::FileOwner& owner);
  // Waits for the running requests and unmounts, also if files are open.
  ~MountedOverlay();

  // Starts Overlay::copy_remaining_pages, and repeats it until it succeeds.
  void start_background_copy();

  // Returns false after an unmount by another process.
  [[nodiscard]] bool is_serving() const { return session_->is_serving(); }

 private:
  MountedOverlay(Overlay& overlay, const fuse::FileOwner& owner)
      : overlay_(overlay), owner_(owner), file_system_(overlay) {}

  Overlay& overlay_;
  const fuse::FileOwner owner_;
  OverlayFileSystem file_system_;
  std::unique_ptr<fuse::Session> session_;
  std::jthread copy_thread_;
};

}  // namespace pagestore::mount
