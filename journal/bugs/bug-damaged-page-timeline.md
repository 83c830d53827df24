# A flipped bit in a WAL page's timeline ends a database's log

**Found by** an independent test of the [fix of Python's chunker](bug-python-chunker-ignores-continuation-length.md), by a model.

**Symptom.** One page header has timeline 3 instead of 1. Both libraries report success and omit all later WAL. `wal append` does too, with a note about a torn record.
It then refuses the intact files: `has no segment on the history of timeline 3`.

**Cause.** No CRC covers a page header. `RecordReader` adopts any higher timeline of a page into the log's cursor, without a record that switches to it.
All later pages then count as recycled ones of a former timeline, also in `WalTailChecker` and in Python's `check_unused`.

**Fix.** `check_recoverable`, which the chunker and the log server call for new input, refuses a change of the cursor's timeline unless the record is a shutdown checkpoint or an
end of recovery that states it. PostgreSQL starts every timeline with one of them. `RecordReader` is unchanged, because stored logs must stay readable.
Python's `check_unused` compares with the timeline of the last complete record, which covers a damaged page within a large record.
For an empty log, `wal append` compares the first page with its file's name. [One page stays unchecked](bug-damaged-timeline-of-first-record.md).

**Cost.** One comparison for each record. A log that has already adopted a wrong timeline is not repaired.

**Test.** `tests/clients/test_damaged_page_timeline.py`.

`tests/compatibility/test_adopted_timeline.py` opens such a log of release 0.2.0, and is expected to fail.
