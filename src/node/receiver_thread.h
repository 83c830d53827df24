#pragma once

#include "base/result.h"
#include "security/credentials.h"

namespace pagestore {

class SharedStreamReceiver;

// Starts the SharedStreamReceiver of a shard server on a thread that runs until the process exits.
Result<SharedStreamReceiver*> start_receiver_thread(CredentialsPtr credentials,
                                                    std::string cluster_uuid);

}  // namespace pagestore
