# `restore --time` accepted a time up to 1 s before the backup

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

A table was dropped after the target and before the base backup, within one second. The restore succeeded without the table.

## Cause

The bound was the checkpoint's time, which is rounded down to seconds. Commits before the backup are in no status page.

## Fix

The backup starts within 1.1 s of that time: the second, and a margin for PostgreSQL's coarse clock and for the steps between
reading it and choosing the redo LSN. A time in that interval is accepted only if the log has a commit at or before it, since
every such commit follows the start. `database show --times` uses the same bound.

Rounding up alone would refuse times that are provably right. It would also refuse the time directly after the import of a
small database, so the import now ends only after the interval. The source's clock at the backup would be exact, but a backup
directory does not have it.

A checkpointer that stalled for over 0.1 s at that point still exceeded the margin. The interval now ends 1.1 s after the time of the backup's `pg_control` itself, which PostgreSQL reads
when it updates the file, after the checkpoint. Every import has stored that time. The test delays `time()` in the checkpointer with a preloaded library.

## Tests

The first three tests of `tests/restore/test_targets.py`.

## Cost

Some right targets between the backup's start and 1.1 s after its last checkpoint, or after a standby's last update of `pg_control`, are refused; the error gives the backup's LSN. The import of a backup
that is younger than 1.1 s waits for the rest of that time.
