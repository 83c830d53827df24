#pragma once

#include "log/log_state.h"
#include "postgres/wal_decoder.h"

namespace pagestore {

// Checks that content can follow tail, and returns tail with the cursor, the LSN and the import
// state after it. Returns kInvalidWal or kInvalidArgument with the cause. Thread-safe.
Result<LogTail> validate_append(LogTail tail, const AppendContent& content);

// Like validate_append, for content that a leader has accepted after tail, possibly by the rules of
// an earlier release. Fails only if content cannot be decoded there.
Result<LogTail> apply_committed_append(LogTail tail, const AppendContent& content);

// Returns true for the records that LogTail::last_timed_record can name.
[[nodiscard]] bool has_timestamp(const postgres::WalRecord& record);

// The part of validate_append that needs only the first bytes of a chunk.
Status check_chunk_start(const LogTail& tail, const WalChunk& chunk);

// Returns the bytes of WAL records that routing the entry decodes.
[[nodiscard]] size_t count_decoded_wal_bytes(const LogEntry& entry);

}  // namespace pagestore
