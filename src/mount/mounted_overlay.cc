#include "mount/mounted_overlay.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/log.h"
#include "base/machine.h"

namespace pagestore::mount {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kCopyRetryDelay = 1s;

int wait_for_child(pid_t pid) {
  int wait_status = -1;
  TEMP_FAILURE_RETRY(::waitpid(pid, &wait_status, 0));
  return wait_status;
}

// The WAL has no page of the store. A bind mount, which needs root, takes FUSE out of the commit
// path. A child makes it: a process that is killed during a request to itself never exits.
void bind_wal_directory(const Overlay& overlay, const fs::path& mount_point) {
  const std::string source = overlay.get_local_path("pg_wal");
  const std::string target = mount_point / "pg_wal";
  if (std::error_code error; ::geteuid() != 0 || fs::is_symlink(source, error)) return;
  const pid_t pid = ::_Fork();
  if (pid == 0) {
    ::closefrom(STDERR_FILENO + 1);
    const int tree = ::open_tree(AT_FDCWD, source.c_str(), OPEN_TREE_CLONE | AT_SYMLINK_NOFOLLOW);
    const bool is_bound =
        tree >= 0 && ::move_mount(tree, "", AT_FDCWD, target.c_str(), MOVE_MOUNT_F_EMPTY_PATH) == 0;
    ::_exit(is_bound ? 0 : errno);
  }
  if (const int error_number = pid < 0 ? errno : WEXITSTATUS(wait_for_child(pid))) {
    log_warning("wal_bind_mount_failed", {{"error", std::generic_category().message(error_number)},
                                          {"effect", "commits are slower"}});
  }
}

}  // namespace

Result<std::unique_ptr<MountedOverlay>> MountedOverlay::start(Overlay& overlay,
                                                              const fs::path& mount_point,
                                                              const fuse::FileOwner& owner) {
  ::umask(0);                // The kernel has applied the caller's umask to each requested mode.
  raise_descriptor_limit();  // Every file that any backend has open is a descriptor here.
  std::unique_ptr<MountedOverlay> mount(new MountedOverlay(overlay, owner));
  const fuse::MountOptions options{
      .allows_other_users = !owner.is_process_user(),
      // With it, a full disk loses writes that have already returned.
      .has_writeback_cache = false,
      // A larger request would make a local page wait for the fetch of its neighbors.
      .max_read_ahead_bytes = kPageSize};
  ASSIGN_OR_RETURN(mount->session_,
                   fuse::Session::start_blocking(owner, mount->file_system_, mount_point, options));
  bind_wal_directory(overlay, mount_point);
  return mount;
}

void MountedOverlay::start_background_copy() {
  const fuse::FileOwnerScope scope(owner_);
  copy_thread_ = std::jthread([&overlay = overlay_](const std::stop_token& stop_token) {
    while (true) {
      const Status status = overlay.copy_remaining_pages(stop_token);
      if (status || stop_token.stop_requested()) return;
      log_warning("copy_retried", {{"error", status.error()}});
      std::this_thread::sleep_for(kCopyRetryDelay);
    }
  });
}

MountedOverlay::~MountedOverlay() {
  copy_thread_.request_stop();
  session_ = nullptr;
}

}  // namespace pagestore::mount
