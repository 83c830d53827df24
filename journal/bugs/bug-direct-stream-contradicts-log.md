# A client that streamed from a compute could keep WAL that the log contradicts

**Found by** a review of the compute's design, by a model. The test below first reproduced it.

**Symptom.** `pg_receivewal` had completed a segment that ends within a record when the compute was killed. It continued without an error, and a reader of its archive
stopped at that record with `there is no contrecord flag`, before every later commit.

**Cause.** PostgreSQL flushes and sends WAL up to the middle of a record. The log has only complete records, so the successor wrote others at those LSNs. A client
requests its last segment again, but not the earlier ones.

**Fix.** The successor does what PostgreSQL does after such a crash. A sync that ends a segment within a record saves that record's position and size with the compute's files.
A successor whose log ends there appends a record of that size up to the segment's end, and then `OVERWRITE_CONTRECORD`. No reader checks the content of a skipped record,
so the log has zeros there, and the client's segment fits as well.

| Option | Why not |
|---|---|
| Refuse the stream | `pg_basebackup` opens one by default |
| Hold back reads of unacknowledged bytes | From 17 on, a WAL sender reads the WAL buffers. A decoder that needs an earlier record of the page would wait for the next commit |
| Let the sync wait for the record's end | A record above `wal_buffers` cannot end before the sync does |
| A new timeline at each start | It would replace every replica and disconnect every standby |

**Tests.** `test_archive_continues_after_a_kill_within_a_record` in `tests/compute/test_wal_copies.py`, and `IncompleteRecordTest`.

**Cost.** One more request to the log for nearly every WAL segment, during which commits wait. The first append of a start follows one more read.
