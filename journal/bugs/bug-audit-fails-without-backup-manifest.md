# `audit` failed on valid WAL after a backup without a manifest

Found by an independent test of [an earlier fix](bug-audit-ignores-unreadable-key.md), by a model. No release had it. Fixed.

## How it showed

A table was vacuumed twice and dropped during `pg_basebackup --no-manifest`, before the backup had copied it. `audit` exited with 1
and reported 9 unreadable keys. Nothing was quarantined.

## Cause

Inside a backup, valid WAL can change a page that does not exist, so such a page does not count as unreadable there. The audit took
the backup's end from the log's cursor, which has it only from a manifest, and otherwise treated every window as outside the backup.

## Fix

It asks the log's leader for the record that has ended the backup. While the log has none, every window counts as inside.

## Test and cost

`tests/faults/test_audit_within_backup.py`. The log never learns the end of such a backup that release 0.2.0 or earlier has completed.
In that database, `audit` ignores a page that is unreadable throughout a window, as those releases do.
