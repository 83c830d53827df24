#include "node/child_process.h"

#include <fcntl.h>
#include <grp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <filesystem>

#include "base/blocking_file.h"

namespace pagestore {
namespace {

constexpr int kNotStartedStatus = 127;

std::vector<char*> make_pointer_array(const std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (const std::string& text : texts) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// Omits trailing line breaks.
std::string read_text(const Descriptor& file) {
  Bytes bytes(std::max<off_t>(::lseek(file.get_number(), 0, SEEK_END), 0));
  std::ignore = read_fully(file.get_number(), 0, bytes);
  const std::string_view text = to_text(bytes);
  return std::string(text.substr(0, text.find_last_not_of('\n') + 1));
}

bool switch_user(const ChildProcess::User& user) {
  return user.user_id == ::geteuid() ||
         (::setgroups(0, nullptr) == 0 && ::setgid(user.group_id) == 0 &&
          ::setuid(user.user_id) == 0);
}

// Runs between fork and exec, so it must not allocate. posix_spawn cannot change the user.
bool prepare_child(const ChildProcess::Options& options, pid_t parent_pid) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGPIPE}) std::signal(signal_number, SIG_DFL);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  const int inherited = options.inherited_descriptor;
  return ::dup2(::open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO) >= 0 &&
         ::close_range(STDERR_FILENO + 1, UINT32_MAX, CLOSE_RANGE_CLOEXEC) == 0 &&
         (inherited < 0 || ::fcntl(inherited, F_SETFD, 0) == 0) &&
         (!options.user || switch_user(*options.user)) &&
         // A change of the user clears this setting.
         ::prctl(PR_SET_PDEATHSIG, SIGINT) == 0 && ::getppid() == parent_pid;
}

}  // namespace

ChildProcess::ChildProcess(std::string program)
    : program_(std::move(program)),
      output_(::memfd_create("stdout", MFD_CLOEXEC)),
      errors_(::memfd_create("stderr", MFD_CLOEXEC)) {}

Result<ChildProcess> ChildProcess::start(const std::vector<std::string>& arguments,
                                         const Options& options) {
  const std::vector<char*> argument_pointers = make_pointer_array(arguments);
  std::vector<char*> variable_pointers;
  if (options.environment) variable_pointers = make_pointer_array(*options.environment);
  const pid_t parent_pid = ::getpid();
  ChildProcess process(arguments.at(0));
  // A handler of this process would otherwise consume an early signal to the child.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  if (process.output_.is_open() && process.errors_.is_open()) process.pid_ = ::fork();
  if (process.pid_ != 0) ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (process.pid_ < 0) {
    return make_error(ErrorCode::kIoError, "cannot start program {}: {}", arguments[0],
                      std::strerror(errno));
  }
  if (process.pid_ > 0) return process;
  if (::dup2(process.output_.get_number(), STDOUT_FILENO) >= 0 &&
      ::dup2(process.errors_.get_number(), STDERR_FILENO) >= 0 &&
      prepare_child(options, parent_pid)) {
    ::execvpe(argument_pointers[0], argument_pointers.data(),
              options.environment ? variable_pointers.data() : environ);
  }
  const std::string_view cause = ::strerrordesc_np(errno);
  std::ignore = ::write(STDERR_FILENO, cause.data(), cause.size());
  ::_exit(kNotStartedStatus);
}

ChildProcess::~ChildProcess() {
  if (pid_ < 0 || !output_.is_open()) return;
  ::kill(pid_, SIGINT);
  TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
}

bool ChildProcess::has_exited() const {
  siginfo_t information{};
  return ::waitid(P_PID, pid_, &information, WEXITED | WNOWAIT | WNOHANG) != 0 ||
         information.si_pid != 0;
}

Result<std::string> ChildProcess::wait_for_output() const {
  siginfo_t information{};
  if (TEMP_FAILURE_RETRY(::waitid(P_PID, pid_, &information, WEXITED | WNOWAIT)) != 0) {
    return make_error(ErrorCode::kIoError, "cannot wait for program {}: {}", program_,
                      std::strerror(errno));
  }
  const bool has_status = information.si_code == CLD_EXITED;
  if (has_status && information.si_status == 0) return read_text(output_);
  return make_error(ErrorCode::kIoError, "program {} failed with {} {}: {}", program_,
                    has_status ? "exit status" : "signal", information.si_status,
                    read_text(errors_));
}

Result<std::string> run_program(const std::vector<std::string>& arguments,
                                const ChildProcess::Options& options) {
  ASSIGN_OR_RETURN(const ChildProcess process, ChildProcess::start(arguments, options));
  return process.wait_for_output();
}

Result<std::string> find_postgres_bin_directory(
    const std::optional<std::string>& selected_directory) {
  if (std::error_code error; selected_directory)
    return std::filesystem::absolute(*selected_directory, error);
  return run_program({"pg_config", "--bindir"}, {});
}

}  // namespace pagestore
