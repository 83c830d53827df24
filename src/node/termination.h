// How a node's process ends.
#pragma once

#include <functional>

#include "metadata/metadata_store.h"
#include "net/rpc.h"

namespace pagestore {

// SIGINT ends the process at once. SIGTERM first calls the handler that has been set, on another
// thread, and ends it at most 25 s later. Call before any other thread exists, so that all of them
// inherit the signal mask.
void exit_on_termination_signals();
void set_termination_handler(std::function<void()> handler);

// Has the controller move this server's leaderships to other replicas. A failure ends the
// process, which only makes the stop equal to a crash, and is safe.
Task<> hand_over_or_exit(Runtime& runtime, RpcEndpoint& endpoint, MetadataStore& store,
                         std::string node_name);

}  // namespace pagestore
