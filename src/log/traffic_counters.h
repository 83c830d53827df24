// What a log server sends, over all its workers.
#pragma once

#include "base/metrics.h"
#include "protocol/traffic_messages.h"

namespace pagestore {

inline Counter& replicated_bytes =
    get_counter("log_replicated_bytes_total", "Bytes of entries sent to followers.");
inline Counter& streamed_bytes =
    get_counter("stream_sent_bytes_total", "Encoded bytes of the frames sent to shards");
inline Counter& archived_bytes =
    get_counter("log_archived_bytes_total", "Bytes of log written to the object store.");

[[nodiscard]] inline GetLogTrafficRequest::Response get_log_traffic() {
  return {static_cast<uint64_t>(replicated_bytes.Value()),
          static_cast<uint64_t>(streamed_bytes.Value()),
          static_cast<uint64_t>(archived_bytes.Value())};
}

}  // namespace pagestore
