// Processes that outlive their starter, identified by a PID file.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "node/descriptor.h"
#include "runtime/scheduler.h"

namespace pagestore {

// Refers to one process through a pidfd, so it never signals a successor with the same PID.
class DetachedProcess {
 public:
  // Starts arguments[0], found through PATH, in a new session and in working_directory. Appends its
  // output to log_path, and writes its PID, start time and the boot ID to pid_path.
  static Result<DetachedProcess> start(const std::vector<std::string>& arguments,
                                       const std::string& working_directory,
                                       const std::string& log_path, const std::string& pid_path);
  // Returns the process that pid_path names, unless it has exited.
  [[nodiscard]] static std::optional<DetachedProcess> find_running(const std::string& pid_path);

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;
  // Returns true if all of its threads have exited. Reaps a child of this process.
  [[nodiscard]] bool wait_for_exit(Duration timeout) const;

 private:
  explicit DetachedProcess(pid_t pid);

  pid_t pid_;
  Descriptor descriptor_;
};

}  // namespace pagestore
