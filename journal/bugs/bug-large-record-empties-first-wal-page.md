# A large record made the first page of its segment unreadable

**Found by** an independent test of the compute, by a model, as two bugs.

| Trigger | Symptom |
|---|---|
| A record above 2 MiB that starts over 4 MiB into a segment | Decoding or `COMMIT PREPARED` aborted the compute. `pg_basebackup` succeeded with shifted WAL |
| A slot created in the segment in which a record above 16 MiB ends, and a restart | Each read of the slot failed with `EIO` |

**Cause.** PostgreSQL reads whole pages, and the first page of each segment, even if it needs one record. For the pages that the log cannot reproduce,
the compute had two special cases. It kept three pages of each large chunk in memory, and left an empty buffer for one that it had already dropped; a successor
had none. It also generated two pages for a slot, but only in released WAL.

**Fix.** Both are deleted. The log now [keeps the raw WAL](bug-standby-cannot-pass-large-record.md) of large records. Where it still lacks bytes, one rule serves primaries
and replicas: a read of a single page gets zeros for them, under a generated header, if the page has other bytes or starts a segment. A reader that needs one of those records
reports an invalid record. Every longer read, as of a backup, a WAL sender or `cp`, fails with `EIO`, and so does a page within the gap.

The report proposed to repair the kept pages. They would have remained wrong after a restart, and the generated page served only the slot with the lowest `restart_lsn`.

**Tests.** `test_segment_with_a_record_of_3_mib_is_readable`, `test_slot_and_prepared_transactions_beside_a_large_record` and
`test_record_without_raw_wal_is_an_error` in `tests/compute/test_large_records.py`.

**What remains.** A program that copies a segment in reads of 8 KiB gets such a page before its error at the next one. It gets no error if the log lacks only bytes of the segment's first two pages.
