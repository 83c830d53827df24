# A killed `metadata recover` lost its warnings

Found by an independent test of the recovery, by a model.

## How it showed

By reading: a run that is killed after its last write has printed no report, and a second run is refused because the cluster serves.

## Cause

The warnings were only in the memory of the command.

## Fix

The recovery stores them in etcd before it ends, and the refusal of a second run has them.

## Rejected

I first logged each warning before the last write. That put them on the standard error of every successful run, which broke scripts that read both streams as JSON.

## Tests

`test_database_without_backup_and_log_is_named_without_the_archive` in `tests/faults/test_recovery_outcomes.py`.

## Cost

One key of up to 64 KiB. A second run after one that has only stored the backups still omits the warning about an adopted database's retention.
