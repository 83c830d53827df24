// An abstract socket that every process of a server keeps open. It proves the server's exit to a
// successor on the same machine.
#pragma once

#include "node/descriptor.h"
#include "protocol/server_record.h"

namespace pagestore::compute {

// Describes a server that this process will start.
[[nodiscard]] ServerRecord make_local_record(uint64_t server_id, Duration lease);
[[nodiscard]] Result<Descriptor> acquire_server_lock(const ServerRecord& record);
// Returns true if the lock is in the network namespace of this process, and nobody has it.
[[nodiscard]] bool has_exited_locally(const ServerRecord& record);

}  // namespace pagestore::compute
