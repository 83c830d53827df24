# `wal append` followed the timeline of a test restore

[Left undecided](../proven-wal-end.md) in release 0.3.0. An independent test of suspected bugs, by a model, reproduced it. Fixed.

## How it showed

A test restore inherited `archive_command`, and wrote timeline 2 to the primary's archive. The next periodic append exited with 0. The database then
had the test's row, lacked three commits of the primary, and could not return to timeline 1.

## Cause

The command took the newest timeline, as stock recovery does. But a recovery can be repeated, and an append cannot.

## Fix

Leaving the log's timeline needs `--timeline`, unless the directory is the `pg_wal` of a server, or the base backup ends on the new timeline.

I first wanted to require it only if the old timeline has records after the switch. But the primary's next segment can be archived minutes
after the test's, and until then the archive is byte for byte that of a failover.

## Tests

`test_archive_with_a_test_restore_needs_its_timeline` in `tests/oracle/test_wal_end.py`, with and without that later segment.

## Cost

After a failover, a periodic append from an archive or from `pg_receivewal` fails until one run has had `--timeline`.
