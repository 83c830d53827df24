# `scrub` passed with a damaged backup of a deleted parent

Found by an independent test of the operator's tools, by a model.

## How it showed

That backup stays while a branch shares a file. After a flipped bit, `scrub` exited with 0, and `metadata recover` refused the cluster.

## Cause

Only the backups of live databases were verified.

## Fix

A deleted database's backup is verified from its upload until the purge starts to remove it.

## Tests

`test_scrub_repairs_the_backup_of_a_deleted_parent` in `tests/faults/test_recovery_outcomes.py`.

## Cost

None.
