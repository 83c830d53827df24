# The end of another backup lowers the consistency point of a standby's backup

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it shows

The primary is backed up, and its standby is imported before the primary's next checkpoint. Reads and restores between the ends of the two backups
succeed instead of failing with `kLsnTooOld`. They have rows that were inserted and committed after their LSN or time.

## Cause

A standby's backup starts at its last restartpoint, so both backups have the same start LSN. `apply_backup_end` takes each `BACKUP_END` record with that
LSN for the end of the imported backup, although a standby's backup has no such record. Shards, `restore` and `mount` take the consistency point from
the control page. The log's cursor has the right one.

## Fix

Shards and commands take the maximum of that field and the minimum recovery point in the backup's `pg_control`, which the control page also has.
That covers existing databases. Ignoring the record in redo would not, and would make an audit contradict their stored images.

## Test

`tests/oracle/test_foreign_backup_end.py`.

## Cost

None. Earlier restores of such a database below its consistency point were wrong; the same command now fails with `LSN too old`.
