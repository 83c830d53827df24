// The directory that holds a cluster's CA key and token signing key, from which all other
// credentials are issued. No node needs it. It is also the credentials directory of a client with
// the scope cluster-admin.
#pragma once

#include <chrono>

#include "security/credentials.h"

namespace pagestore {

constexpr std::chrono::days kAuthorityLifetime{3650};

// Each file is replaced atomically and durably. Secrets have mode 0600 in a directory of 0700.
class Authority {
 public:
  explicit Authority(std::string directory) : directory_(std::move(directory)) {}

  [[nodiscard]] bool exists() const;
  // Returns kAlreadyExists if it exists. Starts afresh after an interrupted creation.
  Status create() const;

  // Writes the credentials directory of a node, or replaces its files.
  Status issue_node_credentials(const std::string& name, const std::vector<std::string>& hosts,
                                std::chrono::seconds lifetime,
                                const std::string& output_directory) const;
  // Sets identity.expiry_unix_seconds from lifetime.
  Result<std::string> issue_token(Identity identity, std::chrono::seconds lifetime) const;

  // The three steps of a key rotation. Nodes need the new token-keys.pem after the first and last.
  // Adds a key that nodes accept.
  Status add_token_key() const;
  // Signs with that key from now on, and replaces this directory's own token.
  Status activate_token_key() const;
  // Removes the keys that precede the signing key.
  Status retire_token_keys() const;

 private:
  [[nodiscard]] std::string get_path(const char* file_name) const;
  Result<TokenSigner> load_signer(const char* file_name) const;
  Status write_own_token(const TokenSigner& signer) const;

  std::string directory_;
};

// Replaces a file atomically and durably, with mode 0600 if it is secret and 0644 otherwise.
Status write_credential_file(const std::string& path, std::string_view text, bool is_secret);

}  // namespace pagestore
