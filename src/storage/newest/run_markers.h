// Allocates the IDs of run files, and ties them to the history of the object store.
//
// A cluster that is reverted to a copy reuses LSNs and database IDs, while shard servers can keep
// their disks. A marker is an empty object, stored after the files that it confirms were started.
// So a store that has it was not reverted to a time before their log was committed.
#pragma once

#include <map>
#include <set>

#include "object_store/object_store.h"
#include "runtime/synchronization.h"

namespace pagestore::storage {

// The high bits of a file ID are its random series, and the low bits count. A marker is named by a
// file ID, and confirms the IDs of its series up to that.
class RunMarkers {
 public:
  RunMarkers(Scheduler& scheduler, ObjectStore& object_store)
      : scheduler_(scheduler), object_store_(object_store) {}

  // Waits until the object store is available.
  Task<std::set<uint64_t>> list_markers();
  // For a file of an earlier process. Returns false unless one of `markers` confirms it.
  [[nodiscard]] bool adopt_file_id(uint64_t file_id, const std::set<uint64_t>& markers);
  // The result is not 0. Its marker is stored in the background.
  [[nodiscard]] uint64_t allocate_file_id();
  // file_id has been adopted or allocated. The markers of a series are removed with its last ID.
  void release_file_id(uint64_t file_id);

 private:
  struct Series {
    size_t file_count = 0;
    uint64_t last_file_id = 0;
    uint64_t confirmed_file_id = 0;
    std::set<uint64_t> markers;  // Those that can exist.
  };

  void request_update();
  Task<> update_markers();
  Task<Status> update_series(uint64_t series_id);

  Scheduler& scheduler_;
  ObjectStore& object_store_;
  std::map<uint64_t, Series> series_;  // Only update_series erases entries.
  uint64_t next_file_id_ = 0;
  bool needs_update_ = false;
  bool is_updating_ = false;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
