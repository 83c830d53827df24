// Applies the hot_standby_feedback that the log's leader collects to the primary's server.
#pragma once

#include <future>

#include "compute/files/mounted_directory.h"
#include "protocol/horizon_messages.h"
#include "wal_source/replication_connection.h"

namespace pagestore::compute {

// A temporary physical slot keeps the horizon of a feedback message after its stream has ended, and
// retains no WAL. Destroy this object only after the server has exited.
class HorizonSlot {
 public:
  explicit HorizonSlot(const ComputeContext& context) : context_(context) {}

  // Precedes the server's start. If a horizon exists, filter_open then holds the server's processes
  // until the slot has it, so that none removes a row which the predecessor has kept.
  Task<> read_first_horizon();
  // Starts when the server accepts connections, and runs until it is cancelled.
  Task<> follow_horizon(MountedDirectory& directory);
  // A MountedDirectory::OpenFilter, which hides the slot's own connections.
  Task<bool> filter_open(const Node& node, pid_t caller_id);

 private:
  struct Holder {
    std::unique_ptr<wal_source::ReplicationConnection> connection;
    pid_t process_id = 0;
    Status status;
  };

  // Blocks.
  static Holder create_holder(const std::string& conninfo, uid_t user_id, Horizon horizon);
  // Leaves horizon_ unchanged if the leader does not answer.
  Task<> read_horizon();
  [[nodiscard]] bool needs_new_holder() const;
  Task<> replace_holder(MountedDirectory& directory);

  const ComputeContext& context_;
  Horizon horizon_;
  Horizon held_horizon_;
  Holder holder_;
  TimePoint replacement_time_;
  std::future<Holder> next_holder_;
  bool has_failed_ = false;
  // WAL senders that have started while next_holder_ is running. One of them is its own.
  std::vector<pid_t> unknown_sender_ids_;
  bool holds_processes_ = false;
  Signal processes_released_{context_.runtime};
};

}  // namespace pagestore::compute
