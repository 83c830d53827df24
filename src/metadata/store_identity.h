// Which object store belongs to the cluster.
//
// The store holds the object metadata/identity/<cluster UUID>-<random ID>, and etcd holds its name.
// The object is written first, and one transaction then accepts one name. So of several stores,
// even of copies of one store that had no identity, only one becomes the cluster's.
#pragma once

#include "metadata/records.h"
#include "object_store/object_store.h"

namespace pagestore {

struct StoreIdentityRecord {
  static constexpr Format kFormat{"PSOS", 1};

  std::string object_name;
};

constexpr const char* kIdentityPrefix = "metadata/identity/";
constexpr const char* kStoreIdentityKey = "pagestore/object-store";

// Names a cluster backup of the latest term that has stored one.
struct BackupNameRecord {
  static constexpr Format kFormat{"PSBN", 1};

  std::string object_name;
};

constexpr const char* kBackupNameKey = "pagestore/backup-name";

// For a store that has the identity object, but lacks what the controller has written since.
[[nodiscard]] Failure make_outdated_store_error(ErrorCode code, std::string_view missing_content);

// Writes a new identity object, which has no effect until etcd has the returned record.
Task<Result<StoreIdentityRecord>> write_store_identity(Runtime& runtime, ObjectStore& object_store,
                                                       std::string cluster_uuid);

// Returns the name of the cluster's identity object. If the cluster has none, object_store gets it,
// unless that store holds another cluster or lacks this cluster's data (kInvalidArgument).
Task<Result<std::string>> establish_store_identity(Runtime& runtime, MetadataStore& store,
                                                   ObjectStore& object_store,
                                                   std::string cluster_uuid);

// Returns kInvalidArgument if object_store lacks the identity object.
Task<Status> check_store_identity(ObjectStore& object_store, std::string object_name);

// Writes, reads and removes a small object. Succeeds for a full store, which is full for all nodes.
// Concurrent calls need distinct values of prober_name: a removal fails another call's upload.
Task<Status> probe_store_upload(ObjectStore& object_store, std::string prober_name);

}  // namespace pagestore
