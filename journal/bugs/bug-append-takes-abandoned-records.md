# `wal append` takes records of an abandoned timeline from a standby's `pg_wal`

**Found by** an independent test of the clients and connectors, by a model.

**Symptom.** A delayed standby is promoted before three transactions that it has received. The old primary becomes its standby through `pg_rewind`. The new primary switches its
segment and commits once, and `wal append` reads the standby's `pg_wal`.

| The new records | Result |
|---|---|
| End at a record boundary of the abandoned WAL, as after the same statement | Exit status 0. A restore has two abandoned transactions, which neither running server has. `wal follow` then refuses the primary as diverged, so only a new import helps |
| End elsewhere | All valid records are appended, and the exit status is 1 with `gap or diverged history` |

In the first case the stock standby replays the same records if it restarts before more WAL overwrites them. While it runs, it reads only what it has received.

**Promise.** docs/postgresql.md says that `wal append` reads a `pg_wal` that is in use, ignores recycled files and follows one timeline's history.

**Cause.** The promotion recycles the abandoned segment under its own number, and `pg_rewind` copies it. A WAL receiver overwrites only the bytes that it has received. So the page
has a header of timeline 2, and after the new records it has those of timeline 1 at their own LSNs, with valid links and CRCs. `SegmentReader::read_contiguous_chunk` in
`src/wal_source/segment_reader.cc` recognizes such content only by a page header. In the second case, `is_at_recycled_bytes` takes their links as evidence of damage,
which [an earlier fix](bug-recycled-bytes-in-standby-wal.md) has missed.

**Partial fix.** If `standby.signal` lies beside the directory, or beside the target of that link, the command looks for the first page with its own LSN and an abandoned timeline, and stops before the
preceding page, with exit status 1 if that is written. An `--until-lsn` within that page states where the received WAL ends, and disables this; [a higher one](bug-until-lsn-takes-abandoned-records.md) does not.

**Still open** for the last page of the abandoned WAL, which no such page follows, and for a copy of the directory or the target of a `pg_wal` link, which nothing identifies as a standby's. The bytes of that page are
those of valid WAL. Withholding the last page of every standby after a promotion would close it, but would refuse the newest commits of all healthy ones.
It is also open for an `--until-lsn` that is beyond the received WAL but within its last page. The standby's `minRecoveryPoint` is no bound for it: that lags
behind the replay, and `pg_rewind` sets it beyond the copied WAL.

**Cost.** For a standby on a timeline above 1, each run reads the header of every later page of the directory.

**Test.** `tests/oracle/test_abandoned_records_in_standby_wal.py`. The cases with a single abandoned page, with a copy, or with such an `--until-lsn`, are expected to fail.

**Closed in 0.3.0** by [requiring the end of the WAL](../proven-wal-end.md). The last page is appended only up to a stated end at which a record ends. The search for `standby.signal` is deleted. The tests are no longer expected to fail.
