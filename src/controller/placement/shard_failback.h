#pragma once

#include "controller/term_context.h"

namespace pagestore {

// In a database with reads, moves each shard whose degraded primary cannot load the manifest to a
// worker that has a copy of that manifest, and so probably the layers. That is the shard's former
// server, if it returns after a failover during an outage of the object store. Never returns.
// A primary that cannot fetch its first block of a layer reports that it has no manifest.
// One that cannot fetch a later block yields to a worker that has cached more.
Task<> run_shard_failbacks(const TermContext& context);

}  // namespace pagestore
