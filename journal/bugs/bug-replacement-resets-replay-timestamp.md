# Each replacement of the primary made `pg_last_xact_replay_timestamp()` NULL on replicas

**Found by** an independent test of the connectors, by a model. **Fixed.**

**Symptom.** After a restart of the primary, the function returned NULL on read replicas and stock standbys until the next commit. Monitoring that computes the lag from it lost its value.

**Cause.** A start aborts the transaction IDs that it skips, and the transactions whose relations it drops. Those records had the timestamp 0, so that no restore by time stops at them, and recovery adopts the time of every abort.

**Fix.** Both kinds of abort carry the time of the log's last commit or abort. A restore whose target is before that time has already stopped at the earlier record, and one with a later target passes both.

| Source of the time | Result |
|---|---|
| The compute's clock | A clock that is ahead would stop a restore by time before commits that precede its target |
| All status pages, as `restore --time` reads them | Exact, but 12,000 pages for 200 million transactions, which a start otherwise defers |
| The last 16 status pages | Chosen: one read of at most 128 KiB. The aborts copy the time into the new pages, so it survives any number of starts |

**What remains.** If the last commit is of a transaction that is over 245,000 IDs older than the newest, the time is that of an earlier commit. Without any commit since the import, the function stays NULL, as on a stock standby.

**Tests.** `tests/compute/test_replica_monitoring.py` restarts the primary twice, and restores to a time between two starts.
