# The import of a standby requires transaction state from after the backup's start

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it shows

During `database create --source` of a standby, after `pg_xact` has been copied, the primary's transaction IDs pass the end of a page and it has a checkpoint.
Unless the standby completes a restartpoint too, the import fails with `corruption: pg_xact/0000 is missing or too short`, and deletes the database.

## Cause

`check_slru_pages` takes the checkpoint in `pg_control` for that of the backup's start if their redo LSNs are equal. A standby overwrites its next
transaction ID at each checkpoint that it replays, so the check requires a page that only the backup's WAL creates.

## Fix

A standby's `pg_control` never counts as the first checkpoint. `--source` reads that record from the server, and for a backup without WAL
[each restore makes the check](bug-slru-check-without-start-checkpoint.md).

## Test

`tests/oracle/test_standby_backup_slru_check.py`.

## Cost

One more connection for `--source`. A standby's backup without WAL that has lost a current SLRU page is refused only by the restore.
