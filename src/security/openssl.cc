#include "security/openssl.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include "base/fork_guard.h"

namespace pagestore {
namespace {

// Without a callback, OpenSSL would prompt on the terminal.
int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*context*/) {
  return -1;
}

template <typename Pointer, typename Reader>
Result<std::vector<Pointer>> parse_objects(std::string_view pem, std::string_view kind,
                                           Reader read_object) {
  const OpenSslPtr<BIO> input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  std::vector<Pointer> objects;
  while (input != nullptr) {
    auto* object = read_object(input.get(), nullptr, refuse_passphrase, nullptr);
    if (object == nullptr) break;
    objects.emplace_back(object, OpenSslDeleter());
  }
  ERR_clear_error();
  if (objects.empty()) return make_error(ErrorCode::kInvalidArgument, "no {} in PEM format", kind);
  return objects;
}

template <typename Writer>
std::string format_object(Writer write_object) {
  const OpenSslPtr<BIO> output(BIO_new(BIO_s_mem()));
  CHECK(output != nullptr && write_object(output.get()) == 1, "{}", take_openssl_error());
  char* text = nullptr;
  const size_t byte_count = BIO_ctrl(output.get(), BIO_CTRL_INFO, 0, static_cast<void*>(&text));
  return {text, byte_count};
}

}  // namespace

void OpenSslDeleter::operator()(BIO* object) const { BIO_free(object); }
void OpenSslDeleter::operator()(EVP_MD_CTX* object) const { EVP_MD_CTX_free(object); }
void OpenSslDeleter::operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
void OpenSslDeleter::operator()(SSL* object) const {
  const ForkGuard guard;
  SSL_free(object);
}
void OpenSslDeleter::operator()(SSL_CTX* object) const {
  const ForkGuard guard;
  SSL_CTX_free(object);
}
void OpenSslDeleter::operator()(X509* object) const { X509_free(object); }

void release_openssl_thread_state() {
  const ForkGuard guard;
  OPENSSL_thread_stop();
}

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason == nullptr ? "unknown OpenSSL error" : reason;
}

Result<Key> parse_private_key(std::string_view pem) {
  ASSIGN_OR_RETURN(const std::vector<Key> keys,
                   parse_objects<Key>(pem, "unencrypted private key", PEM_read_bio_PrivateKey));
  return keys.front();
}

Result<std::vector<Key>> parse_public_keys(std::string_view pem) {
  return parse_objects<Key>(pem, "public key", PEM_read_bio_PUBKEY);
}

Result<std::vector<OpenSslPtr<X509>>> parse_certificates(std::string_view pem) {
  return parse_objects<OpenSslPtr<X509>>(pem, "certificate", PEM_read_bio_X509);
}

std::string format_private_key(const Key& key) {
  return format_object([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string format_public_key(const Key& key) {
  return format_object([&](BIO* output) { return PEM_write_bio_PUBKEY(output, key.get()); });
}

std::string format_certificate(const X509& certificate) {
  return format_object([&](BIO* output) { return PEM_write_bio_X509(output, &certificate); });
}

}  // namespace pagestore
