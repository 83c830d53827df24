#include "protocol/read_access.h"

#include "net/rpc_channel.h"

namespace pagestore {

Status check_read_access(const DatabaseRoute& route, const RpcChannel& channel) {
  if (route.import_state->files != StoredFileState::kUnfiltered) [[likely]]
    return {};
  // Only nodes use another kind of channel, and a closed one delivers no reply.
  const auto* connection = dynamic_cast<const ConnectionChannel*>(&channel);
  if (connection == nullptr || connection->is_closed() ||
      connection->get_peer_identity().database_id == 0) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "an earlier release has imported database '{}' with files that can have "
                    "secrets, so only a token for all databases reads it; restore it with such a "
                    "token, and import the result",
                    route.name);
}

}  // namespace pagestore
