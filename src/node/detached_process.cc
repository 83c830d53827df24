#include "node/detached_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>

namespace pagestore {
namespace {

std::string read_first_line(const std::string& path) {
  std::string line;
  std::ifstream file(path);
  std::getline(file, line);
  return line;
}

// Returns a text that no other process has, even after a reboot.
std::string describe_process(pid_t pid) {
  constexpr int kStateFieldNumber = 3;
  constexpr int kStartTimeFieldNumber = 22;
  const std::string status = read_first_line(fmt::format("/proc/{}/stat", pid));
  // The second field is the program's name in parentheses, and may contain spaces.
  std::istringstream fields(status.substr(status.rfind(')') + 1));
  std::string start_time;
  for (int number = kStateFieldNumber; number <= kStartTimeFieldNumber; ++number)
    fields >> start_time;
  return fmt::format("{} {} {}", pid, start_time,
                     read_first_line("/proc/sys/kernel/random/boot_id"));
}

Result<pid_t> spawn_session(const std::vector<std::string>& arguments,
                            const std::string& working_directory, const std::string& log_path) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments)
    pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, working_directory.c_str());

  sigset_t no_signals;
  sigset_t all_signals;
  sigemptyset(&no_signals);
  sigfillset(&all_signals);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setsigdefault(&attributes, &all_signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error =
      posix_spawnp(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_error(ErrorCode::kIoError, "cannot start program {}: {}", arguments[0],
                      std::strerror(error));
  }
  return pid;
}

}  // namespace

DetachedProcess::DetachedProcess(pid_t pid)
    : pid_(pid), descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}

Result<DetachedProcess> DetachedProcess::start(const std::vector<std::string>& arguments,
                                               const std::string& working_directory,
                                               const std::string& log_path,
                                               const std::string& pid_path) {
  ASSIGN_OR_RETURN(const pid_t pid, spawn_session(arguments, working_directory, log_path));
  DetachedProcess process(pid);
  std::ofstream file(pid_path);
  if (!process.descriptor_.is_open() || !(file << describe_process(pid) << '\n' << std::flush)) {
    const int error = errno;
    kill(pid, SIGKILL);  // The child has not been reaped, so pid is still its own.
    waitpid(pid, nullptr, 0);
    return make_error(ErrorCode::kIoError, "cannot record pid={} in {}: {}", pid, pid_path,
                      std::strerror(error));
  }
  return process;
}

std::optional<DetachedProcess> DetachedProcess::find_running(const std::string& pid_path) {
  const std::string description = read_first_line(pid_path);
  pid_t pid = 0;
  if (!(std::istringstream(description) >> pid) || pid <= 0) return std::nullopt;
  // The description is compared after the pidfd is open, so both refer to the same process.
  DetachedProcess process(pid);
  if (!process.descriptor_.is_open() || describe_process(pid) != description ||
      process.wait_for_exit(0s)) {
    return std::nullopt;
  }
  return process;
}

void DetachedProcess::send_signal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, descriptor_.get_number(), signal_number, nullptr, 0);
}

bool DetachedProcess::wait_for_exit(Duration timeout) const {
  pollfd request{.fd = descriptor_.get_number(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(timeout / 1ms))) <= 0) return false;
  siginfo_t information{};
  waitid(P_PIDFD, descriptor_.get_number(), &information, WEXITED | WNOHANG);
  return true;
}

}  // namespace pagestore
