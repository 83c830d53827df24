// Replays a window of the log from the store's state at its start, and compares the result with the
// store's state at its end. Uses no router, piece or layer, and performs no I/O.
#pragma once

#include <map>

#include "audit/audit_plan.h"
#include "client/database.h"
#include "protocol/audit_messages.h"

namespace pagestore::audit {

// The keys of one AuditBatch, with the FSM leaves of its fsm_heap_pages, as read at one LSN.
struct Snapshot {
  Lsn lsn;
  std::map<PageKey, PageData> pages;  // Omits those whose read returned kCorruption.
  std::map<ForkId, ForkSize> sizes;   // Likewise.
  // lsn may be below the end of the base backup, where valid WAL can change a page that is absent.
  bool is_within_backup = false;
};

struct AuditReport {
  uint64_t page_count = 0;  // Compared heap, index and VM pages.
  uint64_t fsm_slot_count = 0;
  uint64_t size_count = 0;
  uint64_t unreadable_key_count = 0;  // Refused at the end, unless the window's replay fails too.
  std::vector<AuditFinding> findings;
};

// Adds to report. Returns kCorruption if a record is impossible on its page.
Status compare_window(std::span<const LogEntry> entries, const AuditBatch& batch,
                      const Snapshot& start, const Snapshot& end, AuditReport& report);

}  // namespace pagestore::audit
