#include "security/credentials.h"

#include <absl/strings/ascii.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/blocking_file.h"
#include "base/environment.h"
#include "base/fork_guard.h"
#include "base/log.h"
#include "base/metrics.h"
#include "security/tls_context.h"
#include "security/token_prefix.h"

namespace pagestore {
namespace {

namespace fs = std::filesystem;
using TextsByName = std::map<std::string, std::string>;

constexpr size_t kMaxFileBytes = kMiB;
constexpr const char* kEtcdCaFileName = "etcd-ca.crt";
constexpr const char* kEtcdCertificateFileName = "etcd-client.crt";
constexpr const char* kEtcdKeyFileName = "etcd-client.key";

template <typename T>
Result<T> add_path_to_error(Result<T> result, const std::string& path) {
  if (result) return result;
  return wrap_error(result.error(), "{}: {}", path, result.error().message);
}

Status check_private_mode(const std::string& path) {
  std::error_code error;
  const fs::perms mode = fs::status(path, error).permissions();
  if (error || (mode & fs::perms::others_all) == fs::perms::none) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is a secret, but has mode {:04o}: run `chmod 600` on it", path,
                    static_cast<unsigned>(mode));
}

Result<TextsByName> read_files(const ClientCredentialSources& sources,
                               const std::string& node_directory) {
  TextsByName texts{{kTokenFileName, sources.token}};
  ASSIGN_OR_RETURN(texts[kCaFileName], read_credential_file(sources.ca_file));
  if (!sources.token_file.empty()) {
    ASSIGN_OR_RETURN(texts[kTokenFileName], read_credential_file(sources.token_file));
  }
  if (node_directory.empty()) return texts;
  for (const char* name : {kCertificateFileName, kKeyFileName, kTokenKeysFileName}) {
    ASSIGN_OR_RETURN(texts[name], read_credential_file(node_directory + "/" + name));
  }
  for (const char* name : {kEtcdCaFileName, kEtcdCertificateFileName, kEtcdKeyFileName}) {
    const std::string path = node_directory + "/" + name;
    if (std::error_code error; !fs::exists(path, error)) continue;
    ASSIGN_OR_RETURN(texts[name], read_credential_file(path));
  }
  for (const char* name : {kKeyFileName, kTokenFileName, kEtcdKeyFileName}) {
    RETURN_IF_ERROR(check_private_mode(node_directory + "/" + name));
  }
  return texts;
}

// Editors add a line end or a byte order mark.
Result<std::string> extract_token(std::string text) {
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  absl::StripAsciiWhitespace(&text);
  if (text.size() <= kMaxTokenBytes && std::ranges::count(text, '.') == 2) return text;
  return make_error(ErrorCode::kInvalidArgument,
                    "not a token from `pagestore token create`: byte_count={}", text.size());
}

Status check_host(const CredentialSet& set, const std::string& directory, std::string host) {
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  X509* certificate = SSL_CTX_get0_certificate(set.server_context.get());
  if (X509_check_ip_asc(certificate, host.c_str(), 0) == 1 ||
      X509_check_host(certificate, host.data(), host.size(), kHostCheckFlags, nullptr) == 1) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{}/{} is not valid for the advertised host {}: issue one with --host {}",
                    directory, kCertificateFileName, host, host);
}

Result<TlsFiles> select_etcd_files(const TextsByName& texts, const std::string& directory) {
  const auto select_file = [&](const char* name, const char* default_name) {
    if (!texts.contains(name)) name = default_name;
    return std::pair(directory + "/" + name, texts.at(name));
  };
  const auto [ca_path, ca_pem] = select_file(kEtcdCaFileName, kCaFileName);
  const auto [certificate_path, certificate_pem] =
      select_file(kEtcdCertificateFileName, kCertificateFileName);
  const auto [key_path, key_pem] = select_file(kEtcdKeyFileName, kKeyFileName);
  RETURN_IF_ERROR(add_path_to_error(parse_certificates(ca_pem), ca_path));
  ASSIGN_OR_RETURN(const auto chain,
                   add_path_to_error(parse_certificates(certificate_pem), certificate_path));
  ASSIGN_OR_RETURN(const Key key, add_path_to_error(parse_private_key(key_pem), key_path));
  // This checks that the key belongs to the certificate.
  RETURN_IF_ERROR(add_path_to_error(create_server_context(chain, key), certificate_path));
  return TlsFiles{.ca_pem = ca_pem, .certificate_pem = certificate_pem, .key_pem = key_pem};
}

Status add_node_parts(CredentialSet& set, const TextsByName& texts, const std::string& directory,
                      const std::string& required_host) {
  const auto parse_file = [&](const char* name, auto parse) {
    return add_path_to_error(parse(texts.at(name)), directory + "/" + name);
  };
  ASSIGN_OR_RETURN(const auto chain, parse_file(kCertificateFileName, parse_certificates));
  ASSIGN_OR_RETURN(const Key key, parse_file(kKeyFileName, parse_private_key));
  ASSIGN_OR_RETURN(set.verifier, parse_file(kTokenKeysFileName, TokenVerifier::parse));
  const std::string certificate_path = directory + "/" + kCertificateFileName;
  ASSIGN_OR_RETURN(const uint64_t chain_expiry_unix_seconds,
                   add_path_to_error(verify_chain(*set.client_context, chain), certificate_path));
  ASSIGN_OR_RETURN(set.server_context,
                   add_path_to_error(create_server_context(chain, key), certificate_path));
  if (!required_host.empty()) RETURN_IF_ERROR(check_host(set, directory, required_host));
  ASSIGN_OR_RETURN(set.etcd_files, select_etcd_files(texts, directory));
  const std::string token_path = directory + "/" + kTokenFileName;
  ASSIGN_OR_RETURN(
      const Identity identity,
      add_path_to_error(set.verifier.verify(set.token, get_unix_seconds()), token_path));
  RETURN_IF_ERROR(add_path_to_error(check_scope(identity, {Scope::kNode}), token_path));
  get_gauge("credentials_expiry_unix_seconds", "When the node's certificate, CA or token expires")
      .Set(static_cast<double>(
          std::min<uint64_t>(identity.expiry_unix_seconds, chain_expiry_unix_seconds)));
  return {};
}

}  // namespace

Result<std::string> read_credential_file(const std::string& path) {
  if (std::error_code error; has_token_prefix(path) && !fs::exists(path, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a token is given instead of the path of a credential file; write it to a "
                      "file, or set PAGESTORE_TOKEN");
  }
  ASSIGN_OR_RETURN(const BlockingFile file, BlockingFile::open(path));
  ASSIGN_OR_RETURN(const uint64_t file_bytes, file.get_size());
  if (file_bytes > kMaxFileBytes) {
    return make_error(ErrorCode::kInvalidArgument, "{} is too large: byte_count={} limit={}", path,
                      file_bytes, kMaxFileBytes);
  }
  Bytes bytes(file_bytes);
  ASSIGN_OR_RETURN(const size_t byte_count, file.read_at(0, bytes));
  return std::string(to_text(bytes).substr(0, byte_count));
}

ClientCredentialSources ClientCredentialSources::read_environment() {
  ClientCredentialSources sources{get_environment_variable("PAGESTORE_CA_FILE"),
                                  get_environment_variable("PAGESTORE_TOKEN_FILE"),
                                  get_environment_variable("PAGESTORE_TOKEN")};
  sources.add_defaults(locate_files(get_environment_variable("PAGESTORE_CREDENTIALS")));
  return sources;
}

ClientCredentialSources ClientCredentialSources::locate_files(const std::string& directory) {
  if (directory.empty()) return {};
  return {.ca_file = directory + "/" + kCaFileName, .token_file = directory + "/" + kTokenFileName};
}

void ClientCredentialSources::add_defaults(const ClientCredentialSources& defaults) {
  if (ca_file.empty()) ca_file = defaults.ca_file;
  if (has_token()) return;
  token_file = defaults.token_file;
  token = defaults.token;
}

Result<CredentialsPtr> Credentials::load_client(ClientCredentialSources sources,
                                                std::chrono::seconds reload_interval) {
  if (sources.ca_file.empty() && !sources.has_token()) return nullptr;
  if (sources.ca_file.empty()) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the CA certificate is missing: give --ca-file or PAGESTORE_CA_FILE");
  }
  if (!sources.has_token()) {
    return make_error(
        ErrorCode::kUnauthenticated,
        "the token is missing: give --token-file, PAGESTORE_TOKEN_FILE or PAGESTORE_TOKEN");
  }
  CredentialsPtr credentials(new Credentials(std::move(sources), ""));
  credentials->reload_interval_ = reload_interval;
  RETURN_IF_ERROR(credentials->reload());
  return credentials;
}

Result<CredentialsPtr> Credentials::load_node(const std::string& directory) {
  CredentialsPtr credentials(
      new Credentials(ClientCredentialSources::locate_files(directory), directory));
  RETURN_IF_ERROR(credentials->reload());
  return credentials;
}

Status Credentials::reload() {
  const ForkGuard guard;
  next_reload_time_ = std::chrono::steady_clock::now() + reload_interval_;
  ASSIGN_OR_RETURN(TextsByName texts, read_files(sources_, node_directory_));
  if (texts == texts_by_name_) return {};
  auto set = std::make_shared<CredentialSet>();
  ASSIGN_OR_RETURN(const auto authorities,
                   add_path_to_error(parse_certificates(texts[kCaFileName]), sources_.ca_file));
  set->client_context = create_client_context(authorities);
  set->etcd_files.ca_pem = texts[kCaFileName];
  const std::string token_source = sources_.token_file.empty() ? "token" : sources_.token_file;
  ASSIGN_OR_RETURN(set->token,
                   add_path_to_error(extract_token(texts[kTokenFileName]), token_source));
  if (is_node()) RETURN_IF_ERROR(add_node_parts(*set, texts, node_directory_, required_host_));
  if (!texts_by_name_.empty()) log_info("credentials_reloaded");
  texts_by_name_ = std::move(texts);
  const std::lock_guard lock(set_mutex_);
  set_ = std::move(set);
  return {};
}

std::shared_ptr<const CredentialSet> Credentials::get_current_set() {
  const ForkGuard guard;  // A child can use this object, and so its mutexes.
  // Without an interval, the previous set is outdated also during another thread's reload.
  if (const auto lock = reload_interval_.count() == 0
                            ? std::unique_lock(reload_mutex_)
                            : std::unique_lock(reload_mutex_, std::try_to_lock);
      lock && std::chrono::steady_clock::now() >= next_reload_time_) {
    const Status status = reload();
    const std::string message = status ? "" : status.error().message;
    if (std::exchange(last_reload_error_, message) != message && !status) {
      log_warning("credentials_reload_failed", {{"error", message}});
    }
  }
  const std::lock_guard lock(set_mutex_);
  return set_;
}

Result<Identity> Credentials::verify_token(std::string_view token) {
  return get_current_set()->verifier.verify(token, get_unix_seconds());
}

Status Credentials::check_certificate_host(std::string host) {
  const std::lock_guard lock(reload_mutex_);
  RETURN_IF_ERROR(check_host(*set_, node_directory_, host));
  required_host_ = std::move(host);
  return {};
}

TlsFiles Credentials::get_etcd_files() {
  const std::lock_guard lock(set_mutex_);
  return set_->etcd_files;
}

}  // namespace pagestore
