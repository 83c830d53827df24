#pragma once

#include "client/client.h"
#include "protocol/scrub_messages.h"

namespace pagestore {

struct WorkerScrubResult {
  WorkerLocation worker;
  Result<ScrubReport> report;
};

// Sends request to every worker of every log and shard server that is not lost. If it starts a
// pass and waits_for_pass is true, waits until each worker has finished it or has failed to answer.
Task<Result<std::vector<WorkerScrubResult>>> scrub_cluster(Runtime& runtime, RpcEndpoint& endpoint,
                                                           Client& client, ScrubRequest request,
                                                           bool waits_for_pass = true);

}  // namespace pagestore
