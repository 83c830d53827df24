// One PostgreSQL server, from the choice of its start to the exit of its last process.
#pragma once

#include "compute/connection_relay.h"
#include "compute/guarded_process.h"
#include "compute/role.h"

namespace pagestore::compute {

class Instance {
 public:
  // relay can be null.
  Instance(const ComputeContext& context, const CacheDirectory& cache_directory,
           ConnectionRelay* relay, InstanceHistory& history);

  // Succeeds after a clean shutdown, or if a stop is requested before the server starts. Leaves no
  // process and no mount.
  Task<Status> run_server();
  [[nodiscard]] bool has_started_server() const { return process_.has_value(); }
  // Returns true if it has shut the server down after ComputeOptions::idle_timeout.
  [[nodiscard]] bool is_idle() const { return is_idle_; }

 private:
  Task<Status> start_and_supervise();
  // Cancels task and returns nullopt if a stop is requested first.
  template <typename T>
  Task<Result<std::optional<T>>> run_until_stop(Task<Result<T>> task);
  Task<Status> mount_directory(CacheFiles files, uint16_t major_version);
  Task<Status> supervise_process(Lsn start_lsn);
  [[nodiscard]] GuardedProcess::Deadlines get_deadlines() const;
  // Logs each change.
  void record_suspension(bool is_suspended);
  // Sets is_idle_.
  void check_activity();
  Task<> update_server_status();
  // Returns true after a change.
  bool update_size_limit_settings();
  void record_failure(const Error& error);

  const ComputeContext& context_;
  SystemRuntime& runtime_;
  const CacheDirectory& cache_directory_;
  ConnectionRelay* const relay_;
  InstanceHistory& history_;
  Status status_;
  Signal state_changed_{runtime_};
  bool is_ready_ = false;  // Stays true during a shutdown.
  bool is_suspended_ = false;
  bool is_idle_ = false;
  TimePoint activity_time_;
  bool accepts_connections_ = false;
  timespec status_modification_time_{};  // Of postmaster.pid.
  std::unique_ptr<Role> role_;
  std::unique_ptr<MountedDirectory> directory_;
  std::optional<GuardedProcess> process_;
};

}  // namespace pagestore::compute
