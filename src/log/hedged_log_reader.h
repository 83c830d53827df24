// Answers ReadLogRequest, also on a server that alone cannot read the archive.
#pragma once

#include "log/entry_reader.h"
#include "protocol/log_messages.h"

namespace pagestore {

// As read_committed_entries.
Task<Result<ReadLogRequest::Response>> read_own_entries(ReplicaPtr replica, ReadLogRequest request);

class HedgedLogReader {
 public:
  // Also asks the log's other replicas if a read of the archive fails or is slow.
  Task<Result<ReadLogRequest::Response>> read_entries(ReplicaPtr replica, ReadLogRequest request);

 private:
  // Until then, the peers are asked without a delay.
  TimePoint undelayed_end_time_ = TimePoint::min();
};

}  // namespace pagestore
