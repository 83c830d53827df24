#include "compute/guarded_process.h"

#include <fcntl.h>
#include <grp.h>
#include <poll.h>
#include <pwd.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/blocking_file.h"
#include "base/parse_number.h"
#include "net/thread_placement.h"

namespace pagestore::compute {
namespace {

using Deadlines = GuardedProcess::Deadlines;
using Outcome = GuardedProcess::Outcome;

constexpr int kWatchdogSocket = STDERR_FILENO + 1;
constexpr int kLockDescriptor = kWatchdogSocket + 1;

struct Instruction {
  Deadlines deadlines;
  int64_t signal_number = 0;
};

bool switch_user(const fuse::FileOwner& owner) {
  if (owner.is_process_user()) return true;
  const passwd* entry = ::getpwuid(owner.user_id);
  return entry != nullptr && ::setenv("HOME", entry->pw_dir, 1) == 0 &&
         ::initgroups(entry->pw_name, owner.group_id) == 0 && ::setgid(owner.group_id) == 0 &&
         ::setuid(owner.user_id) == 0;
}

[[noreturn]] void execute_server(const std::vector<std::string>& command,
                                 const fuse::FileOwner& owner) {
  ::close(kWatchdogSocket);
  ::unsetenv("PAGESTORE_TOKEN");
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, SIG_DFL);
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  // A change of the user clears the parent-death signal.
  if (switch_user(owner) && ::prctl(PR_SET_PDEATHSIG, SIGQUIT) == 0)
    ::execv(arguments[0], arguments.data());
  std::perror(arguments[0]);
  ::_exit(EXIT_FAILURE);
}

pid_t read_parent_id(pid_t process_id) {
  std::ifstream status(fmt::format("/proc/{}/status", process_id));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("PPid:\t"))
      return parse_number<pid_t>(line.substr(line.find('\t') + 1)).value_or(0);
  }
  return 0;
}

// Each backend has its own process group, and becomes a child of the watchdog when its parent
// exits. The server cannot pass a signal on, because it can be waiting for a paused mount.
void signal_processes(pid_t server_id, int signal_number, bool includes_server = true) {
  if (includes_server && server_id > 0) ::kill(server_id, signal_number);
  for (const std::string& name : list_file_names("/proc").value_or(std::vector<std::string>())) {
    const std::optional<pid_t> process_id = parse_number<pid_t>(name);
    if (!process_id || *process_id == server_id) continue;
    const pid_t parent_id = read_parent_id(*process_id);
    if (parent_id == ::getpid() || parent_id == server_id) ::kill(*process_id, signal_number);
  }
}

void kill_descendants(pid_t server_id) {
  for (pid_t exited_id = 0; (exited_id = ::waitpid(-1, nullptr, WNOHANG)) >= 0;) {
    if (exited_id == server_id) server_id = -1;
    if (exited_id != 0) continue;
    signal_processes(server_id, SIGKILL);
    std::this_thread::sleep_for(5ms);
  }
}

// Returns false, with SIGQUIT sent, if the server must be terminated.
bool wait_for_exit(pid_t server_id, int server_descriptor, Deadlines deadlines) {
  // The signal is repeated, for a process whose creation has overlapped the first one.
  constexpr Duration kSuspensionInterval = kMaxWatchdogDelay / 5;
  bool is_suspended = false;
  for (TimePoint now = std::chrono::steady_clock::now();;) {
    const TimePoint wake_time = std::min(
        deadlines.termination, is_suspended ? now + kSuspensionInterval : deadlines.suspension);
    std::array<pollfd, 2> events{{{server_descriptor, POLLIN}, {kWatchdogSocket, POLLIN}}};
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(wake_time - now);
    if (::poll(events.data(), events.size(), std::max<int>(timeout / 1ms, 0)) < 0) break;
    if (events[0].revents != 0) return true;
    if (events[1].revents != 0) {
      Instruction instruction;
      if (::recv(kWatchdogSocket, &instruction, sizeof(instruction), 0) <= 0) break;
      deadlines = instruction.deadlines;
      ::kill(server_id, static_cast<int>(instruction.signal_number));
    }
    now = std::chrono::steady_clock::now();
    const bool has_instruction = events[1].revents != 0;  // Another one can follow.
    if (now >= deadlines.termination && !has_instruction) break;
    if (const bool is_expired = now >= deadlines.suspension;
        is_expired != is_suspended || (is_expired && !has_instruction)) {
      signal_processes(server_id, is_expired ? SIGSTOP : SIGCONT);
      is_suspended = is_expired;
    }
  }
  // No backend may run again. The server still removes its shared memory and its sockets.
  if (is_suspended) signal_processes(server_id, SIGKILL, /*includes_server=*/false);
  ::kill(server_id, SIGQUIT);
  ::kill(server_id, SIGCONT);
  return false;
}

// Runs in a forked child, where allocation is safe, but the log and the thread pools are not.
Outcome run_watchdog(int socket, const Descriptor* lock, const std::vector<std::string>& command,
                     const fuse::FileOwner& owner, Deadlines deadlines) {
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, SIG_IGN);
  reset_thread_role();
  const int lock_copy = lock ? ::fcntl(lock->get_number(), F_DUPFD, kLockDescriptor + 1) : -1;
  const bool is_prepared =
      ::setsid() >= 0 && ::chdir("/") == 0 && ::prctl(PR_SET_CHILD_SUBREAPER, 1) == 0 &&
      ::prctl(PR_SET_NAME, "pagestore-guard") == 0 && ::dup2(socket, kWatchdogSocket) >= 0 &&
      ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO) >= 0 &&
      ::dup2(STDERR_FILENO, STDOUT_FILENO) >= 0 &&
      (!lock || ::dup2(lock_copy, kLockDescriptor) >= 0);
  ::closefrom(lock ? kLockDescriptor + 1 : kLockDescriptor);
  const pid_t server_id = is_prepared ? ::fork() : -1;
  if (server_id < 0) return Outcome::kFailed;
  if (server_id == 0) execute_server(command, owner);
  ::send(kWatchdogSocket, &server_id, sizeof(server_id), MSG_NOSIGNAL);
  pollfd exit_event{static_cast<int>(::syscall(SYS_pidfd_open, server_id, 0)), POLLIN};
  if (!wait_for_exit(server_id, exit_event.fd, deadlines)) {
    ::poll(&exit_event, 1, GuardedProcess::kTerminationTimeout / 1ms);
    kill_descendants(server_id);
    return Outcome::kTerminated;
  }
  int wait_status = -1;
  ::waitpid(server_id, &wait_status, 0);
  kill_descendants(-1);
  return wait_status == 0 ? Outcome::kSucceeded : Outcome::kFailed;
}

Failure make_start_error(const std::string& program) {
  return make_error(ErrorCode::kIoError, "cannot start program {}: {}", program,
                    std::generic_category().message(errno));
}

}  // namespace

Result<GuardedProcess> GuardedProcess::start(const std::vector<std::string>& command,
                                             const fuse::FileOwner& owner, Deadlines deadlines,
                                             const Descriptor* lock) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    return make_start_error(command.at(0));
  GuardedProcess process(Descriptor(sockets[0]), deadlines);
  process.watchdog_id_ = ::fork();
  if (process.watchdog_id_ == 0)
    ::_exit(static_cast<int>(run_watchdog(sockets[1], lock, command, owner, deadlines)));
  ::close(sockets[1]);
  if (::recv(sockets[0], &process.server_id_, sizeof(pid_t), 0) > 0) return process;
  return make_start_error(command.at(0));
}

void GuardedProcess::set_deadlines(Deadlines deadlines) {
  if (std::exchange(deadlines_, deadlines) != deadlines) send_signal(0);
}

void GuardedProcess::send_signal(int signal_number) const {
  const Instruction instruction{deadlines_, signal_number};
  ::send(socket_.get_number(), &instruction, sizeof(instruction), MSG_NOSIGNAL | MSG_DONTWAIT);
}

std::optional<Outcome> GuardedProcess::poll_outcome() {
  if (int wait_status = 0; !outcome_ && ::waitpid(watchdog_id_, &wait_status, WNOHANG) > 0) {
    outcome_ =
        WIFEXITED(wait_status) ? static_cast<Outcome>(WEXITSTATUS(wait_status)) : Outcome::kFailed;
    // A suspended server would never act on its parent-death signal. It then kills its backends.
    if (WIFSIGNALED(wait_status)) ::kill(server_id_, SIGCONT);
  }
  return outcome_;
}

}  // namespace pagestore::compute
