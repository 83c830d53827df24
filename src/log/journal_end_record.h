// A copy in etcd of each journal's durable end. A disk cannot show that it has been rolled back;
// with this copy the missing frames are damage, so that its replicas vote as lost ones.
#pragma once

#include "log/journal.h"
#include "metadata/worker_context.h"

namespace pagestore {

// The copy lags the journal by at most this and one transaction, while etcd is available.
constexpr Duration kJournalEndInterval = 1s;

constexpr std::string_view kJournalEndPrefix = "pagestore/journal-ends/";

// Returns the copy for the worker's disk, or zeros if there is none. Retries until etcd answers.
Task<SegmentEnd> load_journal_end(const WorkerContext& context);

// Keeps the copy current, from published_end on. Never returns, and does nothing while the journal
// is idle. No commit waits for it.
//
// It pauses while has_incomplete_replica, because the worker may have started on an old copy of its
// disk. A higher end would make the right disk count as rolled back when that returns.
Task<> publish_journal_ends(const WorkerContext& context, Journal& journal,
                            SegmentEnd published_end,
                            absl::AnyInvocable<bool()> has_incomplete_replica);

}  // namespace pagestore
