# A diverged source got a flush report

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

The log ended with a segment switch on timeline 2. A second standby was promoted, and also chose timeline 2. `wal follow`
reported the log's end to it, a waiting synchronous commit returned, and only then did the follower exit with `diverged
history`.

## Cause

The stream started at the CRC of the log's last record only if that was in the current segment. Otherwise the history counted
as checked, although nothing had been compared.

## Fix

`check_source` reads that CRC in a short stream of its own, on the connection that then carries the WAL, so both come from
one server. If the server has removed it, reports wait for the first record that links to the log's last one. They also wait
until the log has the end of the base backup, since no commit is readable before.

Starting the main stream in the earlier segment would resend up to 1 GB of padding, and would fail where only that segment is
gone. Waiting for a link in every case would block a commit that the log already has, on an idle server. A withheld report is
sent with LSN 0, so that `wal_sender_timeout` does not expire.

A review by a model showed that the CRC of a switch record depends only on its link, so two histories with records of equal
sizes passed. The log now also keeps the LSN and CRC of its last record with a timestamp in microseconds, and both connectors
compare that. The last record with any content would not do, since an idle server's `RUNNING_XACTS` records can be equal too.
That costs 16 bytes for each indexed entry, and one more short stream. `tests/oracle/test_similar_histories.py` has the test.

## Tests

`tests/oracle/test_source_history.py`: `test_diverged_source_gets_no_flush_report_after_segment_switch`, with and without the
last record on the source.

## Cost

Two more round trips for each connection. The slot does not advance within the backup's WAL. Where the source has removed the
last record, a link of equal value is all the evidence, as in stock recovery.
