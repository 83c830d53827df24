// The start of a connection, up to the proof of the client's identity.
#pragma once

#include <variant>

#include "wal_server/connection.h"
#include "wal_server/scram.h"

namespace pagestore::wal_server {

struct AccessPolicy {
  // The password of every client, or its user on a Unix socket.
  std::variant<ScramVerifier, uid_t> identity;
  SSL_CTX* tls_context = nullptr;  // If set, a client without TLS is refused.
};

// Succeeds if the client has proved its identity, and requests physical replication.
Task<Status> authenticate_client(Connection& connection, const AccessPolicy& policy);

}  // namespace pagestore::wal_server
