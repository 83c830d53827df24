#pragma once

#include "controller/term_context.h"
#include "protocol/writer_messages.h"

namespace pagestore {

// Asks every log worker, because an idle writer stays connected to a leader that has left the log.
// A worker that does not answer counts as having no connection.
Task<Result<GetWriterStatusRequest::Response>> find_writer_connection(
    const TermContext& context, GetWriterStatusRequest request);

// Returns kConflict if the database has a writer, or if its log no longer ends at commit_lsn.
// Otherwise returns the epoch of CloseIdleLogRequest.
Task<Result<uint64_t>> close_idle_log(const TermContext& context, DatabaseId database_id,
                                      Lsn commit_lsn);

}  // namespace pagestore
