// Ownership, errors and PEM text of OpenSSL objects.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace pagestore {

struct OpenSslDeleter {
  void operator()(BIO* object) const;
  void operator()(EVP_MD_CTX* object) const;
  void operator()(EVP_PKEY* object) const;
  void operator()(SSL* object) const;
  void operator()(SSL_CTX* object) const;
  void operator()(X509* object) const;
};

template <typename T>
using OpenSslPtr = std::unique_ptr<T, OpenSslDeleter>;
// Immutable, so threads may share it.
using Key = std::shared_ptr<EVP_PKEY>;

// Call at the end of a client library's thread. OpenSSL would do it later, without a ForkGuard.
void release_openssl_thread_state();

// Returns the first reason in this thread's OpenSSL error queue, and clears the queue.
[[nodiscard]] std::string take_openssl_error();

// Errors never quote pem. Encrypted keys are refused.
Result<Key> parse_private_key(std::string_view pem);
// These two return at least one element.
Result<std::vector<Key>> parse_public_keys(std::string_view pem);
Result<std::vector<OpenSslPtr<X509>>> parse_certificates(std::string_view pem);

[[nodiscard]] std::string format_private_key(const Key& key);
[[nodiscard]] std::string format_public_key(const Key& key);
[[nodiscard]] std::string format_certificate(const X509& certificate);

}  // namespace pagestore
