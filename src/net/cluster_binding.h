// Keeps a client or a node from using another cluster than its own. Both can have the same
// addresses, credentials and database IDs.
#pragma once

#include "net/rpc.h"

namespace pagestore {

// The first request on each connection of a client. Every endpoint answers it at once, for any
// peer, and refuses the later requests of the connection unless it is in the expected cluster.
struct BindClusterRequest {
  static constexpr uint16_t kType = 0xFFFB;
  static constexpr size_t kMaxPayloadBytes = 256;
  using Response = std::string;  // The UUID of the node's cluster.

  std::string expected_uuid;  // Empty for any cluster.
};

// Makes endpoint answer the clients of other clusters with refusal_code. Its own connections start
// with BindClusterRequest as a notification, and its calls to other clusters fail with
// kUnavailable.
void serve_cluster(RpcEndpoint& endpoint, std::string cluster_uuid, ErrorCode refusal_code);

// Restricts endpoint to cluster_uuid or, if that is empty, to the first cluster in which one of its
// requests succeeds. Has no effect once the endpoint has a cluster.
void bind_to_cluster(RpcEndpoint& endpoint, std::string cluster_uuid = "");

// Returns the active version that the last reply has stated, but at most the program's.
[[nodiscard]] uint32_t get_cluster_version(const RpcEndpoint& endpoint);

// Returns an empty string until the endpoint has a cluster.
[[nodiscard]] std::string get_cluster_uuid(const RpcEndpoint& endpoint);

}  // namespace pagestore
