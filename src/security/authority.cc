#include "security/authority.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/absolute_path.h"
#include "base/blocking_file.h"
#include "security/certificate.h"

namespace pagestore {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCaKeyFileName = "ca.key";
constexpr const char* kSigningKeyFileName = "token-signing.key";
constexpr const char* kNextSigningKeyFileName = "token-signing-next.key";

Failure make_file_error(std::string_view operation, const std::string& path) {
  return make_error(ErrorCode::kIoError, "cannot {} {}: {}", operation, path, std::strerror(errno));
}

Status sync_path(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  Status status;
  if (descriptor < 0 || ::fsync(descriptor) != 0) status = make_file_error("sync", path);
  if (descriptor >= 0) ::close(descriptor);
  return status;
}

Status rename_durably(const std::string& old_path, const std::string& path) {
  if (::rename(old_path.c_str(), path.c_str()) != 0) return make_file_error("rename", old_path);
  return sync_path(make_absolute_path(path).parent_path());
}

Status create_private_directory(const std::string& path) {
  std::error_code error;
  if (fs::create_directories(path, error)) fs::permissions(path, fs::perms::owner_all, error);
  if (error) return make_error(ErrorCode::kIoError, "cannot create {}: {}", path, error.message());
  return {};
}

bool is_existing_file(const std::string& path) { return ::access(path.c_str(), F_OK) == 0; }

Result<std::string> sign_with_lifetime(const TokenSigner& signer, Identity identity,
                                       std::chrono::seconds lifetime) {
  identity.expiry_unix_seconds = get_unix_seconds() + lifetime.count();
  return signer.sign(identity);
}

}  // namespace

Status write_credential_file(const std::string& path, std::string_view text, bool is_secret) {
  const std::string temporary_path = path + ".new";
  ::unlink(temporary_path.c_str());
  ASSIGN_OR_RETURN(const BlockingFile file,
                   BlockingFile::open(temporary_path, O_WRONLY | O_CREAT | O_EXCL));
  RETURN_IF_ERROR(file.write_at(0, to_bytes(text)));
  if (!is_secret && ::chmod(temporary_path.c_str(), 0644) != 0) {
    return make_file_error("change the mode of", temporary_path);
  }
  RETURN_IF_ERROR(sync_path(temporary_path));
  return rename_durably(temporary_path, path);
}

std::string Authority::get_path(const char* file_name) const {
  return directory_ + "/" + file_name;
}

bool Authority::exists() const { return is_existing_file(get_path(kSigningKeyFileName)); }

Status Authority::create() const {
  // The CA certificate follows the temporary name of the signing key, so one without it is foreign.
  if (exists() || (is_existing_file(get_path(kCaFileName)) &&
                   !is_existing_file(get_path(kNextSigningKeyFileName)))) {
    return make_error(ErrorCode::kAlreadyExists, "{} already holds credentials", directory_);
  }
  RETURN_IF_ERROR(create_private_directory(directory_));
  const TokenSigner signer = TokenSigner::generate();
  const CertifiedKey authority = create_authority_certificate(kAuthorityLifetime);
  for (const auto& [name, text, is_secret] :
       {std::tuple(kNextSigningKeyFileName, format_private_key(signer.get_key()), true),
        std::tuple(kTokenKeysFileName, format_public_key(signer.get_key()), false),
        std::tuple(kCaKeyFileName, format_private_key(authority.key), true),
        std::tuple(kCaFileName, format_certificate(*authority.certificate), false)}) {
    RETURN_IF_ERROR(write_credential_file(get_path(name), text, is_secret));
  }
  return activate_token_key();
}

Result<TokenSigner> Authority::load_signer(const char* file_name) const {
  ASSIGN_OR_RETURN(const std::string pem, read_credential_file(get_path(file_name)));
  Result<TokenSigner> signer = TokenSigner::parse(pem);
  if (signer) return signer;
  return wrap_error(signer.error(), "{}: {}", get_path(file_name), signer.error().message);
}

Result<std::string> Authority::issue_token(Identity identity, std::chrono::seconds lifetime) const {
  ASSIGN_OR_RETURN(const TokenSigner signer, load_signer(kSigningKeyFileName));
  return sign_with_lifetime(signer, std::move(identity), lifetime);
}

Status Authority::write_own_token(const TokenSigner& signer) const {
  ASSIGN_OR_RETURN(
      const std::string token,
      sign_with_lifetime(signer, {"authority", {Scope::kClusterAdmin}}, kAuthorityLifetime));
  return write_credential_file(get_path(kTokenFileName), token + "\n", /*is_secret=*/true);
}

Status Authority::issue_node_credentials(const std::string& name,
                                         const std::vector<std::string>& hosts,
                                         std::chrono::seconds lifetime,
                                         const std::string& output_directory) const {
  if (Authority(output_directory).exists()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} holds an authority, which must not be given to a node", output_directory);
  }
  ASSIGN_OR_RETURN(const std::string token, issue_token({name, {Scope::kNode}}, lifetime));
  ASSIGN_OR_RETURN(const std::string token_keys,
                   read_credential_file(get_path(kTokenKeysFileName)));
  ASSIGN_OR_RETURN(const std::string ca_text, read_credential_file(get_path(kCaFileName)));
  ASSIGN_OR_RETURN(const std::string ca_key_text, read_credential_file(get_path(kCaKeyFileName)));
  ASSIGN_OR_RETURN(auto ca_certificates, parse_certificates(ca_text));
  ASSIGN_OR_RETURN(Key ca_key, parse_private_key(ca_key_text));
  ASSIGN_OR_RETURN(const CertifiedKey node,
                   issue_certificate({std::move(ca_certificates.front()), std::move(ca_key)}, name,
                                     hosts, lifetime));
  RETURN_IF_ERROR(create_private_directory(output_directory));
  for (const auto& [file_name, text, is_secret] :
       {std::tuple(kCaFileName, ca_text, false), std::tuple(kTokenKeysFileName, token_keys, false),
        std::tuple(kKeyFileName, format_private_key(node.key), true),
        std::tuple(kCertificateFileName, format_certificate(*node.certificate), false),
        std::tuple(kTokenFileName, token + "\n", true)}) {
    RETURN_IF_ERROR(write_credential_file(output_directory + "/" + file_name, text, is_secret));
  }
  return {};
}

Status Authority::add_token_key() const {
  ASSIGN_OR_RETURN(const std::string keys, read_credential_file(get_path(kTokenKeysFileName)));
  RETURN_IF_ERROR(load_signer(kSigningKeyFileName));
  // The public key comes first, so that a key can never be activated that nodes will not get.
  const Key key = TokenSigner::generate().get_key();
  RETURN_IF_ERROR(write_credential_file(get_path(kTokenKeysFileName), keys + format_public_key(key),
                                        /*is_secret=*/false));
  return write_credential_file(get_path(kNextSigningKeyFileName), format_private_key(key),
                               /*is_secret=*/true);
}

Status Authority::activate_token_key() const {
  if (!is_existing_file(get_path(kNextSigningKeyFileName))) {
    return make_error(ErrorCode::kNotFound, "{} has no added key: run `token add-key` first",
                      directory_);
  }
  ASSIGN_OR_RETURN(const TokenSigner signer, load_signer(kNextSigningKeyFileName));
  RETURN_IF_ERROR(write_own_token(signer));
  return rename_durably(get_path(kNextSigningKeyFileName), get_path(kSigningKeyFileName));
}

Status Authority::retire_token_keys() const {
  if (is_existing_file(get_path(kNextSigningKeyFileName))) {
    return make_error(ErrorCode::kConflict,
                      "{} has a key that is not active yet: run `token activate-key` first",
                      directory_);
  }
  ASSIGN_OR_RETURN(const TokenSigner signer, load_signer(kSigningKeyFileName));
  return write_credential_file(get_path(kTokenKeysFileName), format_public_key(signer.get_key()),
                               /*is_secret=*/false);
}

}  // namespace pagestore
