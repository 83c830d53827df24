// Which copy of the cluster's object store is the current one.
//
// A copy has the identity object too. So a worker that has uploaded something writes an empty
// object metadata/markers/<sequence>-<random ID>, records it in etcd, and then removes the earlier
// ones. A copy that was made before the upload has neither that marker nor a later one.
#pragma once

#include "metadata/records.h"
#include "object_store/object_store.h"

namespace pagestore {

struct StoreMarker {
  static constexpr Format kFormat{"PSSM", 1};

  uint64_t sequence = 0;  // 0 if there is no marker yet.
  uint64_t random_id = 0;

  friend bool operator==(const StoreMarker&, const StoreMarker&) = default;
};

constexpr const char* kStoreMarkerKey = "pagestore/store-marker";

Task<Result<StoreMarker>> load_store_marker(MetadataStore& store);

// If object_store has neither marker nor a later one, fails as check_store_identity does, or else
// with kFenced. Returns kConflict if object_store is outdated unless etcd has a later marker by
// now.
Task<Status> check_store_marker(ObjectStore& object_store, std::string identity_name,
                                StoreMarker marker);

// Returns kConflict if another worker has recorded a marker meanwhile.
Task<Status> advance_store_marker(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                                  std::string identity_name);

}  // namespace pagestore
