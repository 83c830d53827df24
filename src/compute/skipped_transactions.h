// A start skips the rest of a pg_xact page. A hot standby takes every ID below the next one that it
// sees for a running transaction, and fails if they are too many. So the start aborts them.
#pragma once

#include "postgres/timestamp.h"
#include "postgres/wal_writer.h"

namespace pagestore::compute {

// The high halves are the epoch.
struct TransactionIdRange {
  uint64_t first_id = 0;
  uint64_t end_id = 0;
};

// A relation that a transaction has created before a crash.
struct AbortedRelation {
  uint32_t transaction_id = 0;
  RelationId relation;
};

// Replicas report the time of each abort as pg_last_xact_replay_timestamp(). So abort_time is that
// of an earlier commit or abort in the log, which also means that no restore by time stops there.

// Appends an abort of the transaction that drops the relation. The transaction can have another.
void append_relation_drop(postgres::WalWriter& writer, const AbortedRelation& aborted,
                          postgres::Timestamp abort_time);

// Appends what a server logs if it assigns and aborts the IDs.
void append_aborts(postgres::WalWriter& writer, TransactionIdRange ids,
                   postgres::Timestamp abort_time);

// If the server enables track_commit_timestamp, a standby creates only the page of the next ID. The
// skip separates that from the pages of the prepared transactions, so this appends their creation,
// unless the log has the tracking on.
void append_timestamp_pages(postgres::WalWriter& writer, std::span<const uint32_t> prepared_ids);

}  // namespace pagestore::compute
