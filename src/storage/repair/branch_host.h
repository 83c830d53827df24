// The host of a store that can search the logs of a branch's ancestors by LSN.
#pragma once

#include "storage/shard_store.h"

namespace pagestore {

// The pieces in (start_lsn, last_lsn] of the entries (start_index, end_index] of one log.
struct LogSection {
  DatabaseId ancestor_id = DatabaseId::kNone;  // kNone stands for the shard's own log.
  uint64_t start_index = 0;
  uint64_t end_index = 0;
  Lsn start_lsn;
  Lsn last_lsn = kMaxLsn;
};

struct InheritedLog {
  Lsn start_lsn;                     // The sections have every requested piece above it.
  std::vector<LogSection> sections;  // Adjacent, in ascending order of LSN.
};

class BranchHost : public ShardStoreHost {
 public:
  // Returns what the ancestors' logs have of the history in (start_lsn, last_lsn], up to the branch
  // point. The result starts above start_lsn if a release or a deletion has removed earlier
  // entries.
  virtual Task<Result<InheritedLog>> find_inherited_log(Lsn start_lsn, Lsn last_lsn) = 0;
};

}  // namespace pagestore
