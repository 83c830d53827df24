// cpp-httplib's server with TLS, tokens, and limits on what one connection can hold.
#pragma once

#include <httplib.h>

#include "security/credentials.h"

namespace pagestore {

// A request, with its TLS handshake, must arrive within these limits.
constexpr size_t kMaxHttpRequestBytes = 32768;
constexpr std::chrono::seconds kHttpRequestTimeout{5};

// Serves one request on each connection. One port takes TLS, and plain HTTP from loopback peers.
class HttpServer : public httplib::Server {
 public:
  // Without credentials there is no TLS, and every peer is trusted.
  explicit HttpServer(CredentialsPtr credentials);

  // Verifies the token of the header `Authorization: Bearer`, which is accepted over TLS only.
  Result<Identity> authenticate(const httplib::Request& request) const;
  // Returns true for a request without TLS, which only a peer on this machine can send.
  [[nodiscard]] static bool is_plaintext(const httplib::Request& request) {
    return request.ssl == nullptr;
  }

 private:
  bool process_and_close_socket(socket_t descriptor) override;

  const CredentialsPtr credentials_;
};

}  // namespace pagestore
