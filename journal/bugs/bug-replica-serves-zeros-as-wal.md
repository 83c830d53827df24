# A replica returned zeros as WAL

**Found by** an independent test of the connectors, by a model.

**Symptom.** `pg_basebackup --wal-method=fetch` of a replica exited with 0 although a restartpoint had completed meanwhile. Its WAL was zeros, and it did not start.

**Cause.** The replica's `pg_wal` had generated pages without records below the last restartpoint. Recovery needs only their headers, but every other reader got them too.

**Fix.** `pg_wal` has the log's bytes, also before the replica's start, and fails with `EIO` where the log has none. The report proposed to keep the
generated pages below the first checkpoint, which would have given them to `pg_receivewal`. [Gaps in single pages](bug-large-record-empties-first-wal-page.md) remain.

One field is still generated: the page of the first record has the replica's timeline in its header, for a read of that page alone. After a promotion of a
followed source, the real header can have the previous timeline, which recovery accepts only if the history file lists it.

**Test.** `test_replica_has_the_wal_before_its_start_and_its_restartpoint` in `tests/compute/test_wal_copies.py`.

**Cost.** A backup of a replica fails while it needs a segment whose start the log lacks.
