#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/guarded_object_store.h"
#include "metadata/history.h"
#include "metadata/worker_context.h"
#include "runtime/coalesced_operation.h"

namespace pagestore {

// A worker's view of etcd. It returns the result of a read only after it has seen that etcd's
// history still contains everything that this worker has seen, and stops the node otherwise. The
// conditions of a transaction come from such reads.
class HistoryGuard final : public MetadataStore {
 public:
  struct Options {
    NodeRole role = NodeRole::kController;
    NodeIdentity node;
    uint32_t worker_index = 0;  // Worker 0 also checks etcd while it is idle.
    std::string data_directory;
    // Called at most once. Every later call of the guard fails with kUnavailable.
    absl::AnyInvocable<void(const Error&)> stop_node;
  };

  HistoryGuard(Runtime& runtime, MetadataStore& store, ObjectStore& object_store, Options options);

  Task<Result<std::optional<KeyValue>>> get(std::string key) override;
  Task<Result<Snapshot>> list(std::string prefix) override;
  Task<Result<uint64_t>> commit(Transaction transaction) override;

  // The object store that the worker must use.
  [[nodiscard]] GuardedObjectStore& get_object_store() { return object_store_; }

  // Call after claiming a writer term. A rolled-back etcd grants a term again, whose objects a
  // backup may name. So the next upload waits until etcd has been compared with the backup.
  // The term must not be used if this call fails.
  Task<Status> require_backup_check();

  // Stores etcd's current position in the data directory, so that it is required after a restart.
  Future<Status> save_position() { return saving_.request_execution(); }

  // Stops the node if status is a refusal of check_history. Returns the status for the caller.
  Status stop_if_fenced(Status status);

 private:
  Task<Result<std::optional<HistoryPosition>>> load_saved_position();
  Task<Result<HistoryPosition>> replace_saved_position();
  Task<Status> verify_history();
  Task<Status> write_position_file();
  Task<Status> verify_claims();
  Task<Status> verify_backup_position();
  Task<> check_backup();
  Task<> stop_on_outdated_store();
  Task<> poll_history();
  Task<Status> verify_cluster_uuid();
  Task<Status> check_revision(KeyValue entry, uint64_t known_revision);
  Task<Status> verify_store_is_shared();
  Task<Status> authorize_upload();
  Status stop_node(const Error& error);

  Runtime& runtime_;
  MetadataStore& store_;
  Options options_;
  ObjectStore& unguarded_object_store_;
  GuardedObjectStore object_store_;
  std::optional<HistoryPosition> position_;  // Absent until the first verification.
  // This worker may have missed a part of the history, which only the backup can show. The check
  // stops a useless node early; no promise depends on it.
  bool is_backup_check_due_ = true;
  uint64_t claim_count_ = 0;
  uint64_t checked_claim_count_ = 0;
  uint64_t term_revision_ = 0;  // Of position_.
  absl::flat_hash_map<std::string, uint64_t>
      known_revisions_;  // Of the pointers that it has written.
  bool is_store_shared_ = options_.role == NodeRole::kController;
  TimePoint next_sharing_wait_time_ = TimePoint::min();
  Status stop_status_;
  CoalescedOperation verification_{runtime_, [this] { return verify_history(); }};
  CoalescedOperation saving_{runtime_, [this] { return write_position_file(); }};
  CoalescedOperation backup_check_{runtime_, [this] { return verify_backup_position(); }};
  CoalescedOperation sharing_check_{runtime_, [this] { return verify_store_is_shared(); }};
  TaskGroup backup_task_;
  TaskGroup poll_task_;
};

}  // namespace pagestore
