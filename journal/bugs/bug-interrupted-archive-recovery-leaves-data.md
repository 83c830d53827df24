# An interrupted `--from-archive` left a copy of the log that was never erased

Found by an independent test of backup and recovery, by a model.

## How it showed

`metadata recover --force --from-archive` was killed during its copy, and repeated. After the deletion of all databases, the first copy remained.

## Cause

The reserved IDs were only in etcd, which `--force` replaces.

## Fix

An empty marker object precedes each copy, and is removed after the successor's backup is stored. Every recovery removes the marked IDs without a backup. A copy that release 0.3.0 has left has no marker, and is reported as a database without a backup.

## Rejected

A marker that stays would make a later recovery erase a live database whose backup a copy of the store lacks.

## Tests

`test_copy_of_a_failed_run_is_removed_in_a_later_generation` in `tests/faults/test_recovery_outcomes.py`.

## Cost

Two requests for each successor.
