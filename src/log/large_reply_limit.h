// Bounds the copies of large entries that a log worker holds for its readers.
#pragma once

#include "log/replica.h"
#include "protocol/log_messages.h"

namespace pagestore {

struct LogReader {
  RpcChannelPtr channel;
  TimePoint deadline;
};

// If the reply to request has a large entry of the journal, waits for a permit of
// LogEnvironment::large_reply_bytes. Returns kOverloaded if reader no longer waits by then.
// The permit lasts until the result is destroyed, and the channel has then sent its queue.
Task<Result<std::shared_ptr<void>>> reserve_large_reply(ReplicaPtr replica, ReadLogRequest request,
                                                        LogReader reader);

}  // namespace pagestore
