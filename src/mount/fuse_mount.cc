#include "mount/fuse_mount.h"

#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/log.h"
#include "base/machine.h"
#include "mount/fuse_operations.h"

namespace pagestore::mount {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr int kWakeupSignal = SIGUSR1;
constexpr auto kCopyRetryDelay = 1s;

int wait_for_child(pid_t pid) {
  int wait_status = -1;
  TEMP_FAILURE_RETRY(::waitpid(pid, &wait_status, 0));
  return wait_status;
}

void configure_process() {
  ::umask(0);                // The kernel has applied the caller's umask to each requested mode.
  raise_descriptor_limit();  // Every open file of every backend is a descriptor here.
  struct sigaction action {};
  action.sa_handler = [](int /*signal_number*/) {};
  ::sigaction(kWakeupSignal, &action, nullptr);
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

FuseMount::FuseMount(const fuse::FileOwner& owner) : owner_(owner) {}

Result<std::unique_ptr<FuseMount>> FuseMount::start(Overlay& overlay, const fs::path& mount_point,
                                                    const fuse::FileOwner& owner) {
  configure_process();
  std::unique_ptr<FuseMount> mount(new FuseMount(owner));
  mount->state_ = std::make_unique<FuseState>(overlay);
  std::vector<const char*> arguments{"pagestore",
                                     "-ofsname=pagestore,subtype=pagestore,default_permissions"};
  if (!owner.is_process_user()) arguments.push_back("-oallow_other");
  fuse_args parsed{static_cast<int>(arguments.size()), const_cast<char**>(arguments.data()), 0};
  mount->session_ =
      fuse_new(&parsed, &get_fuse_operations(), sizeof(fuse_operations), mount->state_.get());
  fuse_opt_free_args(&parsed);
  if (mount->session_ == nullptr || fuse_mount(mount->session_, mount_point.c_str()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot mount {}; libfuse has printed the cause",
                      mount_point.string());
  }
  {
    const fuse::FileOwnerScope scope(owner);
    mount->is_serving_ = true;
    mount->loop_thread_ = std::jthread(&FuseMount::serve_requests, mount.get());
  }
  bind_wal_directory(overlay, mount_point);
  return mount;
}

void FuseMount::serve_requests() {
  fuse_loop_config* config = fuse_loop_cfg_create();
  fuse_loop_cfg_set_max_threads(config, kMaxConcurrentRequestCount);
  if (const int result = fuse_loop_mt(session_, config); result != 0) {
    log_error("fuse_loop_failed", {{"result", result}});
  }
  fuse_loop_cfg_destroy(config);
  is_serving_ = false;
}

void FuseMount::start_background_copy() {
  const fuse::FileOwnerScope scope(owner_);
  copy_thread_ = std::jthread([&overlay = state_->overlay](const std::stop_token& stop_token) {
    while (true) {
      const Status status = overlay.copy_remaining_pages(stop_token);
      if (status || stop_token.stop_requested()) return;
      log_warning("copy_retried", {{"error", status.error()}});
      std::this_thread::sleep_for(kCopyRetryDelay);
    }
  });
}

FuseMount::~FuseMount() {
  copy_thread_.request_stop();
  if (session_ == nullptr) return;
  if (loop_thread_.joinable()) {
    fuse_exit(session_);
    // The loop of libfuse checks its exit flag only when a signal interrupts its wait.
    for (; is_serving_; std::this_thread::sleep_for(1ms)) {
      ::pthread_kill(loop_thread_.native_handle(), kWakeupSignal);
    }
    fuse_unmount(session_);
  }
  fuse_destroy(session_);
}

}  // namespace pagestore::mount
