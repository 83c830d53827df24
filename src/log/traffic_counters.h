// The traffic of a log server, over all its workers.
#pragma once

#include "base/metrics.h"

namespace pagestore {

inline Counter& replicated_bytes =
    get_counter("log_replicated_bytes_total", "Bytes of entries sent to followers.");
inline Counter& streamed_bytes =
    get_counter("stream_sent_bytes_total", "Encoded bytes of the frames sent to shards");
inline Counter& archived_bytes =
    get_counter("log_archived_bytes_total", "Bytes of log written to the object store.");
inline Counter& read_back_archive_bytes = get_counter(
    "log_read_back_bytes_total", "Bytes of archive objects checked before a journal's trim.");

}  // namespace pagestore
