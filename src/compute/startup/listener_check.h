// Whether a server will be able to listen once its predecessor has exited.
#pragma once

#include "node/descriptor.h"
#include "protocol/route.h"

namespace pagestore::compute {

// The values of PostgreSQL's settings with these names.
struct ListenSettings {
  uint16_t port = 0;
  std::string listen_addresses;
  std::string unix_socket_directories;
};

// Shows to this network namespace that the primary of a database has port, while the result is
// open. It is closed if another compute already does so.
[[nodiscard]] Descriptor mark_port(DatabaseId database_id, uint64_t system_identifier,
                                   uint16_t port);

// With is_port_of_predecessor, an address may be in use. Blocks.
Status check_listeners(const ListenSettings& settings, bool is_port_of_predecessor);

}  // namespace pagestore::compute
