#include "security/tls_context.h"

#include <openssl/ssl.h>

#include <ctime>

#include "security/vector_aes.h"

namespace pagestore {
namespace {

// AES-128 has 10 rounds instead of 14; see journal/transport-security.md.
constexpr const char* kCipherSuites =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";
// A peer could otherwise select a finite field group, which costs milliseconds for each handshake.
constexpr const char* kKeyExchangeGroups = "X25519:P-256";

OpenSslPtr<SSL_CTX> create_context(const SSL_METHOD* method) {
  OpenSslPtr<SSL_CTX> context(SSL_CTX_new_ex(get_vector_aes_library(), kVectorAesQuery, method));
  CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) == 1 &&
            SSL_CTX_set_ciphersuites(context.get(), kCipherSuites) == 1 &&
            SSL_CTX_set1_groups_list(context.get(), kKeyExchangeGroups) == 1,
        "{}", take_openssl_error());
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_options(context.get(), SSL_OP_CIPHER_SERVER_PREFERENCE);
  return context;
}

}  // namespace

OpenSslPtr<SSL_CTX> create_client_context(const Certificates& authorities) {
  OpenSslPtr<SSL_CTX> context = create_context(TLS_client_method());
  for (const auto& authority : authorities) {
    CHECK(X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get()) == 1);
  }
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  X509_VERIFY_PARAM_set_hostflags(SSL_CTX_get0_param(context.get()), kHostCheckFlags);
  return context;
}

Result<OpenSslPtr<SSL_CTX>> create_server_context(const Certificates& chain, const Key& key) {
  OpenSslPtr<SSL_CTX> context = create_context(TLS_server_method());
  bool is_valid =
      SSL_CTX_use_cert_and_key(context.get(), chain.front().get(), key.get(), nullptr, 1) == 1;
  for (size_t index = 1; is_valid && index < chain.size(); ++index) {
    is_valid = SSL_CTX_add1_chain_cert(context.get(), chain[index].get()) == 1;
  }
  if (!is_valid) return make_error(ErrorCode::kInvalidArgument, "{}", take_openssl_error());
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  return context;
}

Result<uint64_t> verify_chain(const SSL_CTX& client_context, const Certificates& chain) {
  STACK_OF(X509)* untrusted = sk_X509_new_null();
  for (const auto& certificate : chain) sk_X509_push(untrusted, certificate.get());
  X509_STORE_CTX* context = X509_STORE_CTX_new();
  CHECK(X509_STORE_CTX_init(context, SSL_CTX_get_cert_store(&client_context), chain.front().get(),
                            untrusted) == 1);
  X509_STORE_CTX_set_default(context, "ssl_server");
  const bool is_valid = X509_verify_cert(context) == 1;
  const char* reason = X509_verify_cert_error_string(X509_STORE_CTX_get_error(context));
  uint64_t expiry_unix_seconds = UINT64_MAX;
  const STACK_OF(X509)* verified_chain = X509_STORE_CTX_get0_chain(context);
  for (int index = 0; index < sk_X509_num(verified_chain); ++index) {
    std::tm expiry{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(verified_chain, index)), &expiry);
    expiry_unix_seconds = std::min<uint64_t>(expiry_unix_seconds, timegm(&expiry));
  }
  X509_STORE_CTX_free(context);
  sk_X509_free(untrusted);
  if (is_valid) return expiry_unix_seconds;
  return make_error(ErrorCode::kInvalidArgument, "not valid under the CA certificate: {}", reason);
}

}  // namespace pagestore
