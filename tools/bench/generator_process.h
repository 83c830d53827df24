// The main function of a generator process, and its messages. The coordinator sends a
// SetupCommand, receives a PhaseReply, sends a StartCommand and receives a second PhaseReply.
#pragma once

#include "client/client.h"
#include "security/credentials.h"
#include "tools/bench/shared_state.h"
#include "tools/bench/socket.h"
#include "tools/bench/statistics.h"

namespace pagestore::bench {

struct SetupCommand {
  std::vector<Address> seed_addresses;
  ClientCredentialSources credential_sources;
  std::string name_suffix;
  bool busy_polls = false;
};

struct StartCommand {
  int64_t measurement_start_ns = 0;  // On the monotonic clock.
};

struct PhaseReply {
  std::optional<Error> error;
  Statistics statistics;  // Empty in the first reply.
};

// Drives every workload.generator_count-th element of databases, from generator_index.
Status run_generator(const Workload& workload, const std::vector<DatabaseSpec>& databases,
                     uint32_t generator_index, SharedState& shared_state, const Socket& socket);

}  // namespace pagestore::bench
