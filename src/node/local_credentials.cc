#include "node/local_credentials.h"

#include <filesystem>

#include "base/log.h"
#include "security/authority.h"
#include "security/local_registry.h"

namespace pagestore {

Status create_local_credentials(const ClusterLayout& layout) {
  if (!layout.uses_tls) return {};
  const Authority authority(layout.get_authority_directory());
  if (!authority.exists()) RETURN_IF_ERROR(authority.create());
  // The token is written last.
  std::error_code error;
  if (std::filesystem::exists(layout.get_node_credentials_path(kTokenFileName), error)) return {};
  return renew_local_credentials(layout.get_authority_directory());
}

Status renew_local_credentials(const std::string& authority_directory) {
  return Authority(authority_directory)
      .issue_node_credentials("local", {"127.0.0.1", "localhost", kLocalRelayHost},
                              kAuthorityLifetime,
                              authority_directory + "/" + kLocalNodeDirectoryName);
}

Result<CredentialsPtr> load_local_credentials(const ClusterLayout& layout) {
  if (!layout.uses_tls) return nullptr;
  return Credentials::load_node(layout.get_node_credentials_path());
}

void register_cluster_addresses(const ClusterLayout& layout) {
  for (const LocalNode& node : layout.nodes) {
    // A plaintext cluster removes the entries that a killed cluster has left on its ports.
    const Status status = register_local_address(
        node.get_address(), layout.uses_tls ? layout.get_authority_directory() : "");
    if (!status) return log_warning("address_registration_failed", {{"error", status.error()}});
  }
}

void unregister_cluster_addresses(const ClusterLayout& layout) {
  for (const LocalNode& node : layout.nodes) {
    // Another cluster may have taken the port of a stopped one.
    std::error_code error;
    if (std::filesystem::equivalent(find_local_authority({node.get_address()}),
                                    layout.get_authority_directory(), error)) {
      std::ignore = register_local_address(node.get_address(), "");
    }
  }
}

}  // namespace pagestore
