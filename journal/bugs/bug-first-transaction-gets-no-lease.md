# The first transaction after an idle retention window gets no lease

**Found by** a review of the design, by a model.

**Symptom.** With a window of 5 s, the database is idle until the retention LSN is the end of the log. The next transaction runs for 70 s, and its
pages leave the cache. The compute logs `lease_failed`, and then replaces its server. With 16 KiB of WAL just before it, the transaction commits.

**Cause.** `WalAppender::get_oldest_needed_lsn` in `src/compute/wal_appender.cc` rounds the transaction's first LSN down to its WAL page, which is
below the retention LSN. `add_lease` refuses that, `hold_retention_lease` only logs the refusal, and the base LSNs of the residuals expire.

**Fix.** A holder leases its real position. No rounding is needed, because the log keeps the whole WAL segment of the retention LSN.
`take_retention_lease` in `src/client/retention_lease.cc` leases the retention LSN if that has passed the position, and returns the granted LSN.
The compute then gives no residual a lower base, and logs `residual_base_expired` if one has it. The function asks for the retention LSN only after a
refusal, so no message changes, and it works with controllers of 0.3.0.

**Siblings.** [`wal serve`](bug-wal-serve-gets-no-lease.md) and the lease of a compute's slots rounded down to a segment.

**Rejected.** Residuals without a base whenever no lease is granted. That would also cover a compute that cannot reach the controller for longer
than the window, but each page of a large transaction would take 8 KiB of quota during any outage of etcd. Such a compute still replaces its server.

**Test.** `test_lease_of_a_transaction_does_not_precede_it` in `tests/compute/test_compute_leases.py` checks the leased LSN. The whole symptom takes
90 s, because the leases of the compute's start must end first.

**Cost.** None.
