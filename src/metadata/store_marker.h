// Which copy of the cluster's object store is the current one.
//
// A copy has the identity object too. So uploads are followed by markers: empty objects with
// ascending sequence numbers, of which a store keeps the last two. Each worker has a series, which
// it advances before an upload returns (worker_marker.h). Soon afterwards it advances the cluster's
// series, whose last marker etcd records, unless other workers do. A copy that was made before the
// upload lacks both markers.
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

struct WorkerMarker {
  static constexpr Format kFormat{"PSWM", 1};

  uint64_t series_id = 0;
  StoreMarker marker;

  friend bool operator==(const WorkerMarker&, const WorkerMarker&) = default;
};

struct RequiredMarkers {
  StoreMarker cluster_marker;
  std::vector<WorkerMarker> worker_markers;

  friend bool operator==(const RequiredMarkers&, const RequiredMarkers&) = default;
};

constexpr const char* kStoreMarkerKey = "pagestore/store-marker";

// series_id is 0 for the cluster's series.
[[nodiscard]] std::string make_marker_name(uint64_t series_id, const StoreMarker& marker);

// In ascending order.
Task<Result<std::vector<StoreMarker>>> list_markers(ObjectStore& object_store, uint64_t series_id);

Task<Result<RequiredMarkers>> load_required_markers(MetadataStore& store);

// If object_store predates one of the markers, fails as check_store_identity does, or else with
// kFenced.
Task<Status> check_required_markers(ObjectStore& object_store, std::string identity_name,
                                    RequiredMarkers markers);
Task<Status> check_worker_marker(ObjectStore& object_store, std::string identity_name,
                                 WorkerMarker marker);

// Makes every node require marker, until the cluster's series advances in a store that has it.
Task<Status> record_worker_marker(MetadataStore& store, std::string identity_name,
                                  WorkerMarker marker);

// Returns false if a worker has already announced that it will replace the recorded marker. The
// announcement only saves the requests of advances that would conflict: it excludes none.
Task<bool> claim_marker_advance(MetadataStore& store, StoreMarker recorded);

// Returns the cluster's new marker, whose store has own_marker and those that etcd requires, or
// kConflict if another worker has recorded a marker meanwhile.
Task<Result<StoreMarker>> advance_store_marker(Runtime& runtime, MetadataStore& store,
                                               ObjectStore& object_store, std::string identity_name,
                                               WorkerMarker own_marker);

}  // namespace pagestore
