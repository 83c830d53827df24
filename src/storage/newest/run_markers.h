// Allocates the IDs of run files, and ties them to the history of etcd.
//
// A cluster that is reverted to a copy reuses LSNs and database IDs, while shard servers can keep
// their disks. A marker is a key in etcd, written after the files that it confirms were started.
// So an etcd that has it was not reverted to a time before their log was committed. An object
// could not serve: a store is usually reverted by copying over it, which keeps later objects.
#pragma once

#include <map>

#include "base/result.h"
#include "runtime/synchronization.h"
#include "storage/storage_options.h"

namespace pagestore::storage {

// The high bits of a file ID are its random series, and the low bits count. The marker of a series
// has a file ID, and confirms the IDs up to that.
class RunMarkers {
 public:
  using ConfirmedIds = std::map<uint64_t, uint64_t>;  // By series.

  // If metadata_store is null, no file is ever confirmed.
  RunMarkers(Scheduler& scheduler, MetadataStore* metadata_store)
      : scheduler_(scheduler), metadata_store_(metadata_store) {}

  // Waits until etcd is available.
  Task<ConfirmedIds> list_markers();
  // For a file of an earlier process. Returns false unless one of `markers` confirms it.
  [[nodiscard]] bool adopt_file_id(uint64_t file_id, const ConfirmedIds& markers);
  // The result is not 0. Its marker is stored in the background.
  [[nodiscard]] uint64_t allocate_file_id();
  // file_id has been adopted or allocated. The marker of a series is removed with its last ID.
  void release_file_id(uint64_t file_id);

 private:
  struct Series {
    size_t file_count = 0;
    uint64_t last_file_id = 0;
    uint64_t confirmed_file_id = 0;
  };

  void request_update();
  Task<> update_markers();
  Task<Status> update_series(uint64_t series_id);

  Scheduler& scheduler_;
  MetadataStore* const metadata_store_;
  std::map<uint64_t, Series> series_;  // Only update_series erases entries.
  uint64_t next_file_id_ = 0;
  bool needs_update_ = false;
  bool is_updating_ = false;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
