#pragma once

#include "controller/term_context.h"

namespace pagestore {

// Has the primaries of a database replay its committed log and check the evidence in it. Fails with
// kUnavailable until every failure up to shared_lsn is final, and so is in the descendants' logs.
Task<Status> check_all_evidence(const TermContext& context, DatabaseId database_id, Lsn shared_lsn);

}  // namespace pagestore
