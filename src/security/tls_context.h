// The TLS settings of the product: version 1.3 only, without session resumption.
#pragma once

#include <openssl/x509v3.h>

#include "security/openssl.h"

namespace pagestore {

// A host must be among a certificate's subject alternative names.
constexpr unsigned kHostCheckFlags =
    X509_CHECK_FLAG_NEVER_CHECK_SUBJECT | X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS;

using Certificates = std::vector<OpenSslPtr<X509>>;

// Trusts only authorities, and not those of the system.
[[nodiscard]] OpenSslPtr<SSL_CTX> create_client_context(const Certificates& authorities);
// chain is the server's certificate followed by intermediate ones.
Result<OpenSslPtr<SSL_CTX>> create_server_context(const Certificates& chain, const Key& key);
// Verifies chain as a client with client_context would, except for the host. Returns the Unix time
// at which the first of its certificates, or that of the CA, expires.
Result<uint64_t> verify_chain(const SSL_CTX& client_context, const Certificates& chain);

}  // namespace pagestore
