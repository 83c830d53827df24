#pragma once

#include "metadata/store_marker.h"
#include "runtime/synchronization.h"

namespace pagestore {

// One worker's series of markers in the object store (store_marker.h). The worker's directory
// records it, so it identifies a store with all of that worker's uploads without etcd.
class WorkerMarkerSeries {
 public:
  WorkerMarkerSeries(Runtime& runtime, ObjectStore& object_store, const std::string& directory)
      : runtime_(runtime), object_store_(object_store), path_(directory + "/store-marker") {}

  // Call it once, first. A new series begins if the file is missing, unreadable or from before a
  // recovery, which changes identity_name.
  Task<> load_file(std::string identity_name);

  [[nodiscard]] const WorkerMarker& get_last_marker() const { return state_.last; }

  // Writes the next marker, which takes effect if check_store succeeds afterwards. That check must
  // require the last marker. Calls must not overlap.
  Task<Status> advance_marker(absl::AnyInvocable<Future<Status>()> check_store);

 private:
  struct State {
    static constexpr Format kFormat{"PSWF", 1};

    std::string identity_name;
    WorkerMarker last;
    StoreMarker previous;
  };

  Task<Status> adopt_later_markers();
  Task<> store_file();
  Task<> remove_marker(std::string name);

  Runtime& runtime_;
  ObjectStore& object_store_;
  const std::string path_;
  State state_;
  bool may_be_outdated_ = false;  // state_ is from a disk that may be rolled back, or was full.
  Signal file_signal_{runtime_};
  TaskGroup file_task_;
  TaskGroup removal_tasks_;
};

}  // namespace pagestore
