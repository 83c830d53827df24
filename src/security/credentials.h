// The certificates, keys and token of a client or a node, and the files that hold them.
#pragma once

#include <mutex>
#include <optional>

#include "security/token.h"

namespace pagestore {

// Files of a credentials directory. A client needs the first two.
constexpr const char* kCaFileName = "ca.crt";
constexpr const char* kTokenFileName = "token";
constexpr const char* kCertificateFileName = "node.crt";
constexpr const char* kKeyFileName = "node.key";
constexpr const char* kTokenKeysFileName = "token-keys.pem";

struct ClientCredentialSources {
  std::string ca_file;
  std::string token_file;
  std::string token;  // Used if token_file is empty.

  // Returns the sources that PAGESTORE_CA_FILE, PAGESTORE_TOKEN_FILE, PAGESTORE_TOKEN and
  // PAGESTORE_CREDENTIALS name.
  [[nodiscard]] static ClientCredentialSources read_environment();

  [[nodiscard]] static ClientCredentialSources locate_files(const std::string& directory);
  // Takes the CA from defaults if it is missing here, and likewise the token.
  void add_defaults(const ClientCredentialSources& defaults);
  [[nodiscard]] bool has_token() const { return !token_file.empty() || !token.empty(); }
};

// For libcurl. Without ca_file and ca_pem, it uses the system's authorities.
struct TlsFiles {
  std::string ca_file;
  std::string ca_pem;
  std::string certificate_pem;  // A client certificate; may be empty.
  std::string key_pem;
};

// The content of the files at one time. Immutable; safe for concurrent use.
struct CredentialSet {
  OpenSslPtr<SSL_CTX> client_context;
  std::string token;
  // From etcd-ca.crt, etcd-client.crt and etcd-client.key of a node's directory, each of which
  // defaults to the node's own file.
  TlsFiles etcd_files;
  // Of a node only.
  OpenSslPtr<SSL_CTX> server_context;
  TokenVerifier verifier;
};

// Safe for concurrent use.
class Credentials {
 public:
  static constexpr std::chrono::seconds kReloadInterval{1};

  // Returns nullptr if sources is empty. Errors name the file that is missing or invalid.
  static Result<std::shared_ptr<Credentials>> load_client(
      ClientCredentialSources sources, std::chrono::seconds reload_interval = kReloadInterval);
  // Also fails if others may read the key or the token, or if the files do not belong together.
  static Result<std::shared_ptr<Credentials>> load_node(const std::string& directory);

  // Reads the files again once the reload interval has passed, so do not call it on an event loop.
  // Keeps the previous set while they are invalid.
  [[nodiscard]] std::shared_ptr<const CredentialSet> get_current_set();
  // Verifies the token of a peer with the current keys and time.
  Result<Identity> verify_token(std::string_view token);

  [[nodiscard]] bool is_node() const { return !node_directory_.empty(); }
  // Fails unless this node's certificate is valid for host, a DNS name or an IP address. After a
  // success, a reloaded certificate must be valid for it too.
  Status check_certificate_host(std::string host);
  // Returns those of the last valid set, and reads no file.
  [[nodiscard]] TlsFiles get_etcd_files();

 private:
  Credentials(ClientCredentialSources sources, std::string node_directory)
      : sources_(std::move(sources)), node_directory_(std::move(node_directory)) {}

  // Requires reload_mutex_, or that no other thread has the object.
  Status reload();

  const ClientCredentialSources sources_;
  const std::string node_directory_;
  std::chrono::seconds reload_interval_ = kReloadInterval;
  std::mutex reload_mutex_;
  std::chrono::steady_clock::time_point next_reload_time_;
  std::map<std::string, std::string> texts_by_name_;  // From which set_ was built.
  std::string last_reload_error_;
  std::string required_host_;
  std::mutex set_mutex_;
  std::shared_ptr<const CredentialSet> set_;
};

// nullptr stands for plaintext, which is limited to loopback addresses.
using CredentialsPtr = std::shared_ptr<Credentials>;

// Reads a file of at most 1 MiB.
Result<std::string> read_credential_file(const std::string& path);

}  // namespace pagestore
