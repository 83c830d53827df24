// The cluster's active version, in etcd and, for a recovery, in the object store. An activation
// raises min_program_version, then stores the object, and then raises active_version. So no data of
// a version exists before both places exclude the older programs.
#pragma once

#include "metadata/records.h"
#include "object_store/object_store.h"

namespace pagestore {

constexpr const char* kVersionKey = "pagestore/version";

// Programs of all versions read it, so it never changes.
struct VersionRecord {
  static constexpr Format kFormat{"PSVR", 1};

  uint32_t active_version = kFirstRollingVersion;
  uint32_t min_program_version = active_version;
};

// Returns kUnsupportedFormat, with the remedy, unless a node of program_version may run.
Status check_program_version(const VersionRecord& record, uint32_t program_version);

// Activates kMinActiveVersion in the cluster of an earlier release, whose nodes cannot work beside
// this program. Returns kUnsupportedFormat, and changes nothing, if one of its controllers renews
// its term meanwhile. object_store is null in tests of one component.
Task<Status> activate_min_version(Scheduler& scheduler, MetadataStore& store,
                                  ObjectStore* object_store, Stored<VersionRecord> stored);

// Checks this program against etcd, and sets the active version of this process, to at least
// kMinActiveVersion. Returns the condition on which that check holds.
Task<Result<Transaction::Condition>> adopt_cluster_version(MetadataStore& store);
// The same, but returns the record.
Task<Result<Stored<VersionRecord>>> adopt_version_record(MetadataStore& store);

// Stores the empty object metadata/versions/VERSION.
Task<Status> store_version_object(ObjectStore& object_store, uint32_t version);
// Like adopt_cluster_version, with the highest of those objects.
Task<Status> adopt_stored_version(ObjectStore& object_store);

}  // namespace pagestore
