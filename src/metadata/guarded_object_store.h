#pragma once

#include "metadata/worker_marker.h"
#include "object_store/object_store.h"
#include "runtime/coalesced_operation.h"

namespace pagestore {

// A worker's view of the object store, whose directory or bucket can be unmounted or replaced at
// any time. It looks for the current markers (store_marker.h), or else the identity object,
//
//   - before each upload and removal, so that it changes nothing in another store;
//   - after each upload, so that no caller releases its own copy of data that went elsewhere;
//   - after each listing and each kNotFound, so that no caller takes an object for lost.
//
// Concurrent calls share a check, and all uploads that have returned share one confirmation; see
// journal/confirming-uploads-together.md. While such an object is missing, they fail with
// kUnavailable, as in an outage.
class GuardedObjectStore final : public ObjectStore {
 public:
  struct Options {
    std::string cluster_uuid;
    std::string identity_name;  // Empty if the cluster had none when the node registered.
    absl::AnyInvocable<Task<Status>()> authorize_upload;
    std::string data_directory;
  };

  GuardedObjectStore(Runtime& runtime, MetadataStore& metadata_store, ObjectStore& object_store,
                     Options options);

  Task<Status> put(std::string name, Buffer content) override;
  Task<Status> put_file(std::string name, std::string path) override;
  Task<Status> link_file(std::string name, std::string path) override;
  // Needs no authorize_upload, which can need etcd, and writes no marker.
  Task<Status> put_provisional_file(std::string name, std::string path, bool may_link) override;
  Task<Status> put_unconfirmed(std::string name, UploadSource source) override;
  Task<std::vector<Status>> confirm_uploads(std::vector<std::string> names) override;
  Task<Status> remove(std::string name) override;
  Task<Status> remove_objects(std::vector<std::string> names) override;
  Task<Status> remove_partial_uploads(std::string prefix) override;
  Task<Result<Buffer>> get(std::string name, IoClass io_class = IoClass::kCommit,
                           size_t expected_bytes = 0) override;
  Task<Result<Buffer>> get_range(std::string name, uint64_t offset, size_t byte_count,
                                 IoClass io_class = IoClass::kRead) override;
  Task<Result<std::shared_ptr<File>>> open_object(std::string name, bool is_direct) override;
  Task<Result<std::vector<ObjectInfo>>> list(std::string prefix) override;
  Task<Result<std::vector<ObjectInfo>>> list_unconfirmed(std::string prefix) override;
  void close_object(const std::string& name) override { object_store_.close_object(name); }
  Task<bool> shares_file_system(std::string directory) override {
    return object_store_.shares_file_system(std::move(directory));
  }

  // Returns true once the store has had a marker that was recorded after this worker's first check.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  // Reads the store only if it has not passed with etcd's marker yet. Returns kFenced for an
  // outdated copy. Ignores the markers of other workers, and those that this process has written:
  // the lack of one shows that a store was replaced under a running node, which is an outage and no
  // error of this node's start.
  Task<Status> check_new_marker();
  // Soon writes this worker's next marker, as after an upload of its own. For a worker that drops
  // its copy of what another has uploaded, and that must then also refuse a store without that.
  void request_own_marker();

 private:
  struct PendingUpload {
    std::string name;
    Status status;  // Of its lookup.
  };
  using PendingUploads = std::vector<std::shared_ptr<PendingUpload>>;

  Task<> load_marker();
  Task<> refresh_marker();
  Task<> mark_uploads();
  Task<Result<bool>> await_covering_marker();
  Task<Status> advance_cluster_marker();
  Task<> sleep_with_jitter(Duration interval);
  Task<Status> load_identity();
  Task<Status> check_identity(bool checks_other_workers);
  Task<Status> confirm_pending_uploads();
  Task<Status> look_up_uploads(PendingUploads uploads);
  Task<> write_requested_markers();
  Task<Status> verify_identity();
  Task<Status> put_and_confirm(std::string name, UploadSource source);
  Task<Result<std::vector<ObjectInfo>>> guard_listing(
      Task<Result<std::vector<ObjectInfo>>> listing);
  template <typename T>
  Task<Result<T>> guard_read(Task<Result<T>> read);

  Runtime& runtime_;
  MetadataStore& metadata_store_;
  ObjectStore& object_store_;
  Options options_;
  bool is_refused_ = false;                 // The last conclusive check has failed.
  RequiredMarkers markers_;                 // As last read from etcd.
  std::optional<uint64_t> first_sequence_;  // Of markers_.cluster_marker.
  StoreMarker checked_marker_;
  WorkerMarkerSeries own_series_{runtime_, object_store_, options_.data_directory};
  bool is_series_loaded_ = false;
  // A store with the cluster's marker covering_sequence_ has reached this one too.
  WorkerMarker covered_marker_;
  uint64_t covering_sequence_ = 0;
  StoreMarker claimed_marker_;  // The last one that this worker has tried to replace.
  bool is_confirmed_ = false;
  bool has_advanced_own_marker_ = false;  // The store has had the marker of the previous process.
  bool has_unmarked_upload_ = false;
  bool is_marker_requested_ = false;
  PendingUploads pending_uploads_;  // For the next confirmation.
  Duration check_duration_{};       // Of the last successful check, which is about one request.
  TimePoint marker_load_deadline_;
  Signal marker_signal_{runtime_};
  TaskGroup marker_load_task_;
  CoalescedOperation identity_load_{runtime_, [this] { return load_identity(); }};
  CoalescedOperation verification_{runtime_, [this] { return verify_identity(); }};
  TaskGroup marker_advance_task_;
  CoalescedOperation confirmation_{runtime_, [this] { return confirm_pending_uploads(); }};
  TaskGroup requested_marker_task_;
};

}  // namespace pagestore
