#pragma once

#include "metadata/metadata_store.h"
#include "node/cluster_layout.h"

namespace pagestore {

// Gives the records in etcd the addresses that layout assigns. A former address can belong to a
// running copy of the cluster, which has the same credentials, names and disk UUIDs.
// No node other than etcd may be running.
Task<Status> update_stored_addresses(MetadataStore& store, const ClusterLayout& layout);

}  // namespace pagestore
