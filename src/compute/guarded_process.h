// A server whose processes end at a deadline, even if this process is killed or paused.
#pragma once

#include "fuse/file_owner.h"
#include "node/descriptor.h"
#include "runtime/scheduler.h"

namespace pagestore::compute {

// The server's parent is a watchdog process in a session of its own. To terminate the server, it
// sends SIGQUIT, and after kTerminationTimeout SIGKILL to it and all its descendants.
class GuardedProcess {
 public:
  static constexpr Duration kTerminationTimeout = 500ms;

  enum class Outcome : uint8_t { kSucceeded, kFailed, kTerminated };

  // Runs the program with the path command[0] as owner, with its output on standard error. The
  // watchdog and all processes of the server inherit lock.
  static Result<GuardedProcess> start(const std::vector<std::string>& command,
                                      const fuse::FileOwner& owner, TimePoint deadline,
                                      const Descriptor* lock);

  [[nodiscard]] pid_t get_server_id() const { return server_id_; }
  void set_deadline(TimePoint deadline);
  void send_signal(int signal_number) const;
  // The destruction of this object, and the exit of this process, have the same effect.
  void terminate_server() { socket_ = Descriptor(-1); }
  // Returns nullopt until the server and all its descendants have exited.
  [[nodiscard]] std::optional<Outcome> poll_outcome();

 private:
  GuardedProcess(Descriptor socket, TimePoint deadline)
      : socket_(std::move(socket)), deadline_(deadline) {}

  Descriptor socket_;
  TimePoint deadline_;
  pid_t watchdog_id_ = -1;
  pid_t server_id_ = -1;
  std::optional<Outcome> outcome_;
};

}  // namespace pagestore::compute
