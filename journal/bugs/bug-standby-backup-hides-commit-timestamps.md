# A restore lacks the first commit timestamps of a standby's backup

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it shows

The primary restarts with `track_commit_timestamp = on`. A backup of its standby starts at the restartpoint before that, and spans a checkpoint of the primary.
In every restore, `pg_xact_commit_timestamp` is null for the commits up to that checkpoint. Stock recovery of the same backup has their timestamps.

## Cause

The restartpoint has no oldest ID with a timestamp, so the import takes the next transaction ID of `pg_control` instead. A standby overwrites that field at
each checkpoint that it replays. The `PARAMETER_CHANGE` record that starts the tracking keeps an oldest ID that is already set.

## Fix

The control page of a standby's import now [gets the first checkpoint](bug-standby-backup-slru-check.md) from the WAL. A restore starts the tracking at
its next ID, as stock recovery does.

## Test

`tests/oracle/test_standby_backup_commit_timestamps.py`.

## Cost

None. Earlier imports keep the defect unless their backup spanned a restartpoint.
