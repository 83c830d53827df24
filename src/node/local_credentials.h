// The credentials of a local cluster. Each function does nothing for a plaintext cluster.
#pragma once

#include "node/cluster_layout.h"
#include "security/credentials.h"

namespace pagestore {

// Creates the authority and the credentials of the nodes, unless they exist.
Status create_local_credentials(const ClusterLayout& layout);
// Replaces the credentials of the nodes, which load them within a second.
Status renew_local_credentials(const std::string& authority_directory);
// Returns nullptr for a plaintext cluster.
Result<CredentialsPtr> load_local_credentials(const ClusterLayout& layout);

// Lets commands find the credentials by an address alone. A failure is only logged.
void register_cluster_addresses(const ClusterLayout& layout);
void unregister_cluster_addresses(const ClusterLayout& layout);

}  // namespace pagestore
