#pragma once

#include <thread>

#include "protocol/route.h"
#include "security/credentials.h"

namespace pagestore {

struct AnnouncedWriter {
  std::vector<Address> seed_addresses;
  CredentialsPtr credentials;  // Not used by another event loop.
  std::string cluster_uuid;
  DatabaseRoute route;
};

// Lets `database delete` find an idle writer, whose event loop runs only during its calls and so
// does not replace a closed connection. Destroying the thread ends the announcements.
[[nodiscard]] std::jthread start_writer_announcer(AnnouncedWriter writer);

}  // namespace pagestore
