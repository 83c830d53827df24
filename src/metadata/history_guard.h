#pragma once

#include "metadata/history.h"
#include "object_store/object_store.h"
#include "runtime/coalesced_operation.h"

namespace pagestore {

// A worker's view of etcd. It returns the result of a read only after it has seen that etcd's
// history still contains everything that this worker has seen, and stops the node otherwise. The
// conditions of a transaction come from such reads.
class HistoryGuard final : public MetadataStore {
 public:
  struct Options {
    NodeRole role = NodeRole::kController;
    uint64_t incarnation = 0;
    uint32_t worker_index = 0;  // Worker 0 also checks etcd while it is idle.
    std::string data_directory;
    // Called at most once. Every later call of the guard fails with kUnavailable.
    absl::AnyInvocable<void(const Error&)> stop_node;
  };

  HistoryGuard(Runtime& runtime, MetadataStore& store, ObjectStore& object_store, Options options);

  Task<Result<std::optional<KeyValue>>> get(std::string key) override;
  Task<Result<Snapshot>> list(std::string prefix) override;
  Task<Result<uint64_t>> commit(Transaction transaction) override;

  // Stores etcd's current position in the data directory, so that it is required after a restart.
  Future<Status> save_position() { return saving_.request_execution(); }
  // The same in the background, until it succeeds.
  void schedule_position_save();

  // Stops the node if status is a refusal of check_history. Returns the status for the caller.
  Status stop_if_fenced(Status status);

 private:
  Task<Status> verify_history();
  Task<Status> write_position_file();
  Task<Status> verify_backup_position();
  Task<> save_positions();
  Task<> poll_history();
  void check_for_gap();

  Runtime& runtime_;
  MetadataStore& store_;
  ObjectStore& object_store_;
  Options options_;
  std::optional<HistoryPosition> position_;  // Absent until the first verification.
  TimePoint verification_time_;
  // This worker may have missed a part of the history, which only the backup can show.
  bool needs_backup_check_ = true;
  bool is_save_due_ = false;
  Status stop_status_;
  CoalescedOperation verification_{runtime_, [this] { return verify_history(); }};
  CoalescedOperation saving_{runtime_, [this] { return write_position_file(); }};
  CoalescedOperation backup_check_{runtime_, [this] { return verify_backup_position(); }};
  TaskGroup save_task_;
  TaskGroup poll_task_;
};

}  // namespace pagestore
