// Creates X.509 certificates with P-256 keys, which etcd and browsers also accept.
#pragma once

#include <chrono>

#include "security/openssl.h"

namespace pagestore {

struct CertifiedKey {
  OpenSslPtr<X509> certificate;
  Key key;
};

[[nodiscard]] CertifiedKey create_authority_certificate(std::chrono::seconds lifetime);

// The certificate is valid for a TLS server at each of hosts, which are DNS names or IP addresses,
// and for a TLS client.
Result<CertifiedKey> issue_certificate(const CertifiedKey& authority, const std::string& name,
                                       const std::vector<std::string>& hosts,
                                       std::chrono::seconds lifetime);

}  // namespace pagestore
