#pragma once

#include "recovery/database_plan.h"

namespace pagestore::recovery {

// Advances each pointer of plan to the newest usable copy (storage/format/pointer_copy.h), and the
// retention of plan as far as those pointers require. The backup and the log cannot always
// reproduce a later flush, compaction or repair: its input may be damaged.
//
// A copy need not have been published. Its layers hold only committed entries, and the collector
// has kept them, because the backup's pointer lists them as pending.
//
// Unless is_dry_run, removes the copies whose entries the log has replaced or lost.
Task<Status> adopt_pointer_copies(Scheduler& scheduler, ObjectStore& object_store,
                                  const DatabaseSources& sources, DatabasePlan& plan,
                                  bool is_dry_run);

}  // namespace pagestore::recovery
