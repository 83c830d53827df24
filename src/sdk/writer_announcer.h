#pragma once

#include <atomic>
#include <thread>

#include "protocol/route.h"
#include "security/credentials.h"

namespace pagestore {

struct AnnouncedWriter {
  std::vector<Address> seed_addresses;
  CredentialsPtr credentials;  // Not used by another event loop.
  std::string cluster_uuid;
  DatabaseRoute route;
  uint64_t marked_epoch = 0;                      // As in Database::announce_writer.
  const std::atomic<bool>* has_failed = nullptr;  // Outlives the thread.
};

// Lets `database delete` find an idle writer, whose event loop runs only during its calls and so
// does not replace a closed connection. The thread closes the writer once that has failed, or when
// the thread is destroyed, which waits up to 1 s for the leader.
[[nodiscard]] std::jthread start_writer_announcer(AnnouncedWriter writer);

}  // namespace pagestore
