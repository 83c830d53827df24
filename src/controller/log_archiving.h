#pragma once

#include "controller/term_context.h"

namespace pagestore {

// Has the log's leader upload its unarchived entries, and read back the archive objects of all
// entries that its journal has, as it would before a trim.
Task<Status> archive_journal_entries(const TermContext& context, DatabaseId database_id,
                                     LogStatus log);

}  // namespace pagestore
