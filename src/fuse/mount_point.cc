#include "fuse/mount_point.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/blocking_file.h"

namespace pagestore::fuse {
namespace {

namespace fs = std::filesystem;

Status make_status(int error_number, std::string_view operation, const std::string& path) {
  if (error_number == 0) return {};
  return make_error(ErrorCode::kIoError, "cannot {} {}: {}", operation, path,
                    std::generic_category().message(error_number));
}

Status run_program(std::vector<const char*> arguments) {
  const std::string command = fmt::format("`{}`", fmt::join(arguments, " "));
  arguments.push_back(nullptr);
  pid_t pid = 0;
  const int error_number = ::posix_spawnp(&pid, arguments[0], nullptr, nullptr,
                                          const_cast<char**>(arguments.data()), environ);
  RETURN_IF_ERROR(make_status(error_number, "run", command));
  int wait_status = -1;
  TEMP_FAILURE_RETRY(::waitpid(pid, &wait_status, 0));
  if (wait_status == 0) return {};
  return make_error(ErrorCode::kIoError, "{} failed: wait_status={}", command, wait_status);
}

bool have_overlap(const fs::path& left, const fs::path& right) {
  const std::string left_prefix = left / "";
  const std::string right_prefix = right / "";
  return left_prefix.starts_with(right_prefix) || right_prefix.starts_with(left_prefix);
}

// fusermount3 does not follow a link in the last component, and realpath(3) can fail on a dead
// mount.
fs::path follow_final_links(fs::path path) {
  constexpr int kMaxStepCount = 256;
  for (int step_count = 0; step_count < kMaxStepCount; ++step_count) {
    if (path.has_parent_path() && (!path.has_filename() || path.filename() == ".")) {
      path = path.parent_path();
      continue;
    }
    std::error_code error;
    const fs::path target = fs::read_symlink(path, error);
    if (error) break;
    path = path.parent_path() / target;
  }
  return path;
}

}  // namespace

Result<fs::path> prepare_mount_point(const fs::path& path, std::string_view backing_name,
                                     const fs::path& backing_directory) {
  if (::access("/dev/fuse", R_OK | W_OK) != 0) {
    RETURN_IF_ERROR(make_status(errno, "mount without access to", "/dev/fuse"));
  }
  // ECONNABORTED is the result if the process exits during the call.
  if (struct statvfs statistics{};
      ::statvfs(path.c_str(), &statistics) != 0 && (errno == ENOTCONN || errno == ECONNABORTED)) {
    RETURN_IF_ERROR(
        run_program({"fusermount3", "-u", "-z", "--", follow_final_links(path).c_str()}));
  }
  std::error_code error;
  fs::path absolute_path = fs::weakly_canonical(fs::absolute(path, error), error);
  RETURN_IF_ERROR(make_status(error.value(), "resolve", path));
  if (have_overlap(absolute_path, backing_directory)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "mount_point={} and {}={} must not contain each other", path.string(),
                      backing_name, backing_directory.string());
  }
  fs::create_directories(path, error);
  RETURN_IF_ERROR(make_status(error.value(), "create", path));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(path));
  if (names.empty()) return absolute_path;
  return make_error(ErrorCode::kAlreadyExists, "mount_point={} is not empty: it contains {}",
                    path.string(), names.front());
}

std::optional<dev_t> find_device_id(int descriptor, const char* path) {
  struct statx status{};
  if (::statx(descriptor, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) return {};
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

}  // namespace pagestore::fuse
