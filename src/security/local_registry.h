// Maps the loopback ports of this user's local clusters to their credentials, so that an address is
// enough to reach one. Each entry is a symbolic link in /tmp/pagestore-UID, which has mode 0700.
#pragma once

#include <string>
#include <vector>

#include "security/credentials.h"

namespace pagestore {

// Within the authority of a local cluster: the credentials that its nodes and etcd share.
constexpr const char* kLocalNodeDirectoryName = "node";

// address is 127.0.0.1:PORT. An empty authority_directory removes the entry.
Status register_local_address(const std::string& address, const std::string& authority_directory);

// Returns the authority directory of the first registered address, or an empty string.
[[nodiscard]] std::string find_local_authority(const std::vector<std::string>& addresses);

// Completes sources from the environment, and then from the local cluster at one of addresses.
[[nodiscard]] ClientCredentialSources find_client_credentials(
    const std::vector<std::string>& addresses, ClientCredentialSources sources = {});

}  // namespace pagestore
