#pragma once

#include <optional>

#include "client/missing_tablespaces.h"
#include "runtime/coalesced_operation.h"

namespace pagestore {

// The LSNs of a database at which stock recovery could stop: from the consistency point of its base
// backup up to the first change to wal_level=minimal. Pages outside that range look valid, but are
// not those of any state of the source. A worker looks the range up once, at the first read.
class ReadableRange {
 public:
  // [first_lsn, end_lsn)
  struct Bounds {
    Lsn first_lsn = kMaxLsn;
    Lsn end_lsn = kMaxLsn;
    Lsn complete_lsn = kMaxLsn;  // See complete_lsn_.
  };

  // The reads of database must skip this check.
  ReadableRange(Scheduler& scheduler, Database& database);

  // Returns true if check_lsn would succeed without a lookup.
  [[nodiscard]] bool is_known_readable(Lsn lsn) const {
    return lsn < minimal_wal_lsn_ &&
           ((lsn >= first_lsn_ && lsn <= known_through_lsn_) || lsn >= leader_first_lsn_);
  }

  // Returns the default value unless the bounds are final.
  [[nodiscard]] Bounds get_final_bounds() const {
    return known_through_lsn_ == kMaxLsn ? Bounds{first_lsn_, minimal_wal_lsn_, complete_lsn_}
                                         : Bounds{};
  }
  // bounds is the result of get_final_bounds for the same database.
  void restore_bounds(Bounds bounds);

  // Returns kLsnTooOld below the range, kInvalidWal above it, and kInvalidArgument during an
  // import. Also succeeds if the log does not reach lsn yet, so repeat the call after waiting for
  // replay. replayed_lsn is the position of the caller's shard.
  Task<Status> check_lsn(Lsn lsn, Lsn replayed_lsn);

  // Returns true if find_missing_tablespaces is known to find none.
  [[nodiscard]] bool is_known_complete(Lsn lsn) const {
    return first_lsn_ == Lsn{} || lsn >= complete_lsn_;
  }
  // Returns the tablespaces that the base backup lacks, unless the WAL up to lsn creates or drops
  // them. lsn has passed check_lsn.
  Task<Result<postgres::DeferredTablespaceCheck>> find_missing_tablespaces(Lsn lsn,
                                                                           TimePoint deadline);

 private:
  Task<std::optional<Result<LogStatus>>> ask_leader();
  Task<> prefetch_tablespace_check(Lsn lsn);
  Task<Status> wait_for_lookup(Lsn lsn);
  Task<> fetch_leader_first_lsn();
  Task<Status> look_up_range();
  Task<Status> read_range(Lsn lsn);

  Scheduler& scheduler_;
  Database& database_;
  Lsn first_lsn_ = kMaxLsn;
  Lsn minimal_wal_lsn_ = kMaxLsn;
  Lsn known_through_lsn_;  // The two bounds decide about the LSNs up to here, unless this is 0.
  Lsn replayed_lsn_;       // The highest that a caller has passed.
  Lsn leader_first_lsn_ = kMaxLsn;  // The log's leader shows that all LSNs from here are readable.
  Lsn complete_lsn_ = kMaxLsn;      // From here, no tablespace is missing.
  Signal lookup_signal_;
  CoalescedOperation lookup_;
  TaskGroup prefetch_task_;
};

}  // namespace pagestore
