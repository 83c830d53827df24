// Bounds the copies of large entries that a log worker holds for its readers.
#pragma once

#include "log/replica.h"
#include "protocol/log_messages.h"

namespace pagestore {

struct LogReader {
  RpcChannelPtr channel;
  TimePoint deadline;
};

// If the reply to request has a large entry of the journal, waits for a permit of the log and one
// of the worker. Returns kOverloaded if reader no longer waits by then. They last until the result
// is destroyed and the channel has sent its queue; the worker's lasts at most 1 s of that transfer.
Task<Result<std::shared_ptr<void>>> reserve_large_reply(ReplicaPtr replica, ReadLogRequest request,
                                                        LogReader reader);

}  // namespace pagestore
