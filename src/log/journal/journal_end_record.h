// A copy in etcd of each journal's durable end. A disk cannot show that it has been rolled back;
// with this copy the missing frames are damage, so that its replicas vote as lost ones.
#pragma once

#include "log/journal/journal.h"
#include "metadata/worker_context.h"

namespace pagestore {

// The copy lags the journal by at most this and one transaction, while etcd is available.
constexpr Duration kJournalEndInterval = 1s;

constexpr std::string_view kJournalEndPrefix = "pagestore/journal-ends/";

struct JournalEndRecord {
  static constexpr Format kFormat{"PSJR", 1};

  // A replica that has been incomplete since the journal had `end`. The worker may have started on
  // an old copy of its disk, and the right one then still has all of that log.
  struct StoppedLog {
    DatabaseId database_id = DatabaseId::kNone;
    SegmentEnd end;
  };

  // Returns the end below which the journal can lack entries of that log.
  [[nodiscard]] SegmentEnd get_end(DatabaseId database_id) const;
  // Returns the lowest of those.
  [[nodiscard]] SegmentEnd get_min_end() const;

  SegmentEnd end;                        // Never decreases.
  std::vector<StoppedLog> stopped_logs;  // By ID.
};

// Returns the copy for the worker's disk, or zeros if there is none. Retries until etcd answers.
Task<JournalEndRecord> load_journal_end(const WorkerContext& context);

// Keeps the copy current, after `loaded`. Never returns, and does nothing while the journal is
// idle. No commit waits for it. can_be_rolled_back says that the journal lacks frames which it has
// had. list_incomplete_ids returns ascending IDs.
Task<> publish_journal_ends(const WorkerContext& context, Journal& journal, JournalEndRecord loaded,
                            bool can_be_rolled_back,
                            absl::AnyInvocable<std::vector<DatabaseId>()> list_incomplete_ids);

}  // namespace pagestore
