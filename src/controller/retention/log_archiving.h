#pragma once

#include "controller/term_context.h"

namespace pagestore {

// Has the log's leader upload its unarchived entries, and read back the archive objects of all
// entries that its journal has, as it would before a trim.
Task<Status> archive_journal_entries(const TermContext& context, DatabaseId database_id,
                                     LogStatus log);

// Returns an LSN up to which the log is archived, at least min_lsn. If the archive ends below that,
// a member uploads the rest of the log. min_lsn is at most the commit LSN of log.
Task<Result<Lsn>> archive_up_to_lsn(const TermContext& context, DatabaseId database_id,
                                    LogStatus log, Lsn min_lsn);

}  // namespace pagestore
