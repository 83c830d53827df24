# `wal append --until-lsn` took abandoned records from a lagging standby

Found by an independent test of these fixes, by a model. It remained from [a partial fix](bug-append-takes-abandoned-records.md).

## How it showed

`--until-lsn` was the primary's LSN, and the standby had not received that much. The command failed, but only after it had appended transactions of an
abandoned timeline, which a restore then had.

## Cause

`SegmentReader::open` took any `until_lsn` for the end of the received WAL, and skipped the search for an abandoned page.

## Fix

The search always runs. If `until_lsn` is beyond the header of the first abandoned page, the reader stops as it does without the option, and
`has_reached_until_lsn` stays false, so that the exit status is 1. A value within the standby's last page is still trusted; the earlier bug stays open for that.

## Test and cost

`test_until_lsn_beyond_the_received_wal_takes_no_abandoned_record` in `tests/oracle/test_abandoned_records_in_standby_wal.py`. For a standby on a timeline
above 1, a run with `--until-lsn` and the import of a backup with WAL now also read the header of every later page.
