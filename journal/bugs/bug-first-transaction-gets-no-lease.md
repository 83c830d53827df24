# The first transaction after an idle retention window gets no lease

**Found by** a review of the design, by a model.

**Symptom.** With a window of 5 s, the database is idle until the retention LSN is the end of the log. The next transaction runs for 70 s, and its
pages leave the cache. The compute logs `lease_failed`, and then replaces its server. With 16 KiB of WAL just before it, the transaction commits.

**Cause.** `WalAppender::get_oldest_needed_lsn` in `src/compute/wal_appender.cc` rounds the transaction's first LSN down to its WAL page, which is
below the retention LSN. `add_lease` refuses that, `hold_retention_lease` only logs the refusal, and the base LSNs of the residuals expire.

**Proposed fix.** Lease the greater of the rounded LSN and the retention LSN.

**Siblings.** [`wal serve`](bug-wal-serve-gets-no-lease.md) rounds down in the same way.

**Test.** None. One that checked only the missing lease showed the bug in 3 of 3 runs, but took 90 s, because the leases of the compute's start must
end first.

**Open.** No fix has been attempted.
