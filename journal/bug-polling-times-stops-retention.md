# Polling `database show --times` stops retention

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** If a monitor calls it at least every 20 s, `retention_lsn` never advances. By reading, repeated `verify` and `restore --time` do the same.

**Cause.** Each call leases the oldest readable LSN for 20 s and does not release it, and the next call extends that lease.

**Fix.** None yet, and none was attempted. All commands share one holder and a `read` token may not release a lease, so a fix needs a holder for each command and a release by that holder.

**Test.** `tests/restore/test_polled_times.py`, which is expected to fail.
