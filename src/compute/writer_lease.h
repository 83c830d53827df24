// A compute's knowledge that it is still the writer of the log.
#pragma once

#include "client/database.h"

namespace pagestore::compute {

// The running writers that a start may fence.
enum class Fencing : uint8_t { kNone, kCompute, kAnyWriter };

// Fails with kConflict if another kind of writer is running.
Task<Result<std::unique_ptr<Writer>>> open_first_writer(Scheduler& scheduler, Database& database,
                                                        Fencing fencing);
// For the compute that had previous_epoch. Fails with kFenced if it has a successor.
Task<Result<std::unique_ptr<Writer>>> reopen_writer(Scheduler& scheduler, Database& database,
                                                    uint64_t previous_epoch);

// Announces the compute to the log's leader until it is destroyed.
class WriterLease {
 public:
  // The writer with epoch has sent an append at confirmation_time, which has been acknowledged.
  WriterLease(Scheduler& scheduler, Database& database, uint64_t epoch, TimePoint confirmation_time,
              std::function<void(const Error&)> on_fenced);

  // Returns the last time at which the log is known to have had no later writer.
  [[nodiscard]] TimePoint get_confirmation_time() const { return confirmation_time_; }
  [[nodiscard]] bool exceeds_size_limit() const { return exceeds_size_limit_; }
  [[nodiscard]] bool is_fenced() const { return is_fenced_; }
  // No earlier writer has been confirmed for a request that it has sent after this time.
  [[nodiscard]] TimePoint get_fencing_time() const { return fencing_time_; }
  // Until this call, the announcements are frequent, to get the predecessor's report.
  void record_end_of_predecessor() { awaits_predecessor_ = false; }
  // These two are from the last AnnounceComputeRequest::Response.
  [[nodiscard]] bool has_standby() const { return has_standby_; }
  [[nodiscard]] uint64_t get_exited_server_id() const { return exited_server_id_; }

 private:
  Task<> announce_periodically();

  Scheduler& scheduler_;
  Database& database_;
  const uint64_t epoch_;
  TimePoint confirmation_time_;
  const std::function<void(const Error&)> on_fenced_;
  TimePoint fencing_time_ = scheduler_.get_time();
  bool awaits_predecessor_ = true;
  bool has_standby_ = false;
  bool exceeds_size_limit_ = false;
  bool is_fenced_ = false;
  uint64_t exited_server_id_ = 0;
  TaskGroup tasks_;
};

}  // namespace pagestore::compute
