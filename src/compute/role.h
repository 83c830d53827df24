// What differs between a primary and a replica. The functions are called in the order below.
#pragma once

#include "compute/files/mounted_directory.h"
#include "node/descriptor.h"

namespace pagestore::compute {

using FailureHandler = std::function<void(const Error&)>;

// What an instance knows of the earlier ones of its process.
struct InstanceHistory {
  std::string program;        // Empty until the first instance has checked it.
  uint64_t writer_epoch = 0;  // 0 before the first primary.
  bool has_served = false;    // Or has been a standby.
  // A connection, not an operator, has caused this start, so it fences no running compute.
  bool is_woken = false;
};

class Role {
 public:
  virtual ~Role() = default;

  // Selects the state on which the server starts, and returns the end of the log. Can be cancelled.
  virtual Task<Result<postgres::WalCursor>> attach_to_log(const CacheFiles& files) = 0;
  virtual Task<Result<StartupState>> restore_state(const postgres::DataDirectoryWriter& writer) = 0;
  [[nodiscard]] virtual ServerWal& get_wal() = 0;
  [[nodiscard]] virtual SavedFiles* find_saved_files() { return nullptr; }
  // Is called before the directory is mounted on state.
  virtual void prepare_directory(MountedDirectory& /*directory*/, const StartupState& /*state*/) {}
  // Returns further settings of the server, as NAME=VALUE, when it may start.
  virtual Task<Result<std::vector<std::string>>> prepare_server() = 0;
  // Returns the descriptor that the server's processes must inherit, if any.
  [[nodiscard]] virtual const Descriptor* find_server_lock() const { return nullptr; }

  // Returns when the last request was sent whose answer allows the server to run.
  [[nodiscard]] virtual TimePoint get_confirmation_time() const = 0;
  // Returns for how long after that time the server may answer queries, unless only
  // ComputeOptions::store_timeout limits it.
  [[nodiscard]] virtual std::optional<Duration> find_lease() const { return std::nullopt; }
  [[nodiscard]] virtual bool exceeds_size_limit() const { return false; }
  [[nodiscard]] virtual bool has_standby() const { return false; }
  // Is called every few milliseconds. A failure replaces the server.
  virtual Task<Status> check_server(MountedDirectory& directory) = 0;
  // Is called once, when the server accepts connections. A failure replaces the server.
  virtual Task<Status> record_readiness() { co_return {}; }
  // Starts when the server accepts connections, and is cancelled before directory is destroyed.
  virtual Task<> serve_standbys(MountedDirectory& /*directory*/) { co_return; }
  // Is called if the server has exited without a failure, while directory is still mounted.
  virtual Task<Status> report_mismatches(MountedDirectory& /*directory*/) { co_return {}; }
  // Saves what PostgreSQL keeps without WAL, unless the server has crashed. Is called once the
  // server has exited, or with a null directory if none has started.
  virtual Task<Status> save_stop(MountedDirectory* /*directory*/) { co_return {}; }
  // Tells a successor that the server has exited. Is not called if this process starts another
  // one at once.
  virtual Task<> report_server_exit() { co_return; }
};

[[nodiscard]] std::unique_ptr<Role> make_primary_role(const ComputeContext& context,
                                                      InstanceHistory& history,
                                                      FailureHandler on_failure);
[[nodiscard]] std::unique_ptr<Role> make_replica_role(const ComputeContext& context,
                                                      FailureHandler on_failure);

}  // namespace pagestore::compute
