#pragma once

#include "log/log_state.h"
#include "protocol/branch_point.h"

namespace pagestore {

// Returns the state of a branch's log after the entry at kInheritedLogIndex.
[[nodiscard]] inline LogTail make_branch_tail(const BranchPoint& point, uint64_t epoch) {
  return {.pending_backup = point.pending_backup,
          .last_timed_record = point.last_timed_record,
          .backup_end_lsn = point.backup_end_lsn,
          .position = {epoch, kInheritedLogIndex, point.cursor.end_lsn},
          .cursor = point.cursor,
          .first_index = kInheritedLogIndex + 1,
          .shared_lsn = point.cursor.end_lsn};
}

}  // namespace pagestore
