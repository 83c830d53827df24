// A server whose processes are suspended at one deadline and end at another, even if this process
// is killed or paused.
#pragma once

#include "fuse/file_owner.h"
#include "node/descriptor.h"
#include "protocol/server_record.h"

namespace pagestore::compute {

// The server's parent is a watchdog process in a session of its own. To terminate the server, it
// sends SIGQUIT, and after kTerminationTimeout SIGKILL to it and all its descendants.
class GuardedProcess {
 public:
  static constexpr Duration kTerminationTimeout = kMaxWatchdogDelay;

  enum class Outcome : uint8_t { kSucceeded, kFailed, kTerminated };
  struct Deadlines {
    bool operator==(const Deadlines&) const = default;

    TimePoint suspension;  // A later value resumes the server.
    TimePoint termination;
  };

  // Runs the program with the path command[0] as owner, with its output on standard error. The
  // watchdog and all processes of the server inherit lock.
  static Result<GuardedProcess> start(const std::vector<std::string>& command,
                                      const fuse::FileOwner& owner, Deadlines deadlines,
                                      const Descriptor* lock);

  [[nodiscard]] pid_t get_server_id() const { return server_id_; }
  void set_deadlines(Deadlines deadlines);
  void send_signal(int signal_number) const;
  // The destruction of this object, and the exit of this process, have the same effect.
  void terminate_server() { socket_ = Descriptor(-1); }
  // Returns nullopt until the server and all its descendants have exited.
  [[nodiscard]] std::optional<Outcome> poll_outcome();

 private:
  GuardedProcess(Descriptor socket, Deadlines deadlines)
      : socket_(std::move(socket)), deadlines_(deadlines) {}

  Descriptor socket_;
  Deadlines deadlines_;
  pid_t watchdog_id_ = -1;
  pid_t server_id_ = -1;
  std::optional<Outcome> outcome_;
};

}  // namespace pagestore::compute
