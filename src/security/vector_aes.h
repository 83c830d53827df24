// AES-128-GCM with the VAES instructions, which OpenSSL uses only from version 3.1 on.
#pragma once

#include <openssl/types.h>

namespace pagestore {

// Prefers the cipher of get_vector_aes_library, and takes all else from OpenSSL.
constexpr const char* kVectorAesQuery = "?provider=pagestore";

// Returns an OpenSSL library context that also has the cipher of Intel's ipsec-mb, or nullptr, the
// default context, on a CPU without VAES. The cipher supports what TLS 1.3 needs: a 12-byte nonce,
// additional data in one call, and a 16-byte tag.
[[nodiscard]] OSSL_LIB_CTX* get_vector_aes_library();

}  // namespace pagestore
