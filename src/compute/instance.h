// One PostgreSQL server, from the opening of its writer to the exit of its last process.
#pragma once

#include "compute/guarded_process.h"
#include "compute/mounted_directory.h"
#include "compute/writer_lease.h"
#include "postgres/wal_writer.h"

namespace pagestore::compute {

// What an instance knows of the earlier ones of its process.
struct InstanceHistory {
  uint64_t writer_epoch = 0;
  bool has_served = false;
};

class Instance {
 public:
  Instance(const ComputeContext& context, const CacheDirectory& cache_directory,
           InstanceHistory& history)
      : context_(context),
        runtime_(context.runtime),
        cache_directory_(cache_directory),
        history_(history) {}

  // Succeeds after a clean shutdown, or if a stop is requested before the server starts. Leaves no
  // process and no mount.
  Task<Status> run_server(std::vector<std::string> command);
  [[nodiscard]] bool has_started_server() const { return process_.has_value(); }

 private:
  Task<Status> start_and_supervise(const std::vector<std::string>& command);
  Task<Status> open_writer(const std::vector<std::string>& command);
  Task<Status> mount_directory(CacheFiles files);
  Task<Status> supervise_process();
  [[nodiscard]] TimePoint get_confirmation_time() const;
  [[nodiscard]] TimePoint get_deadline() const {
    return get_confirmation_time() + context_.options.store_timeout;
  }
  void record_failure(const Error& error);

  const ComputeContext& context_;
  SystemRuntime& runtime_;
  const CacheDirectory& cache_directory_;
  InstanceHistory& history_;
  Status status_;
  Signal state_changed_{runtime_};
  bool is_ready_ = false;
  std::unique_ptr<Writer> writer_;
  postgres::WalWriter startup_wal_;
  std::optional<WriterLease> lease_;
  std::unique_ptr<MountedDirectory> directory_;
  std::optional<GuardedProcess> process_;
};

}  // namespace pagestore::compute
