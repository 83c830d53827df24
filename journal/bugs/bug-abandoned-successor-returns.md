# An abandoned successor replaces a database that is back in use

Fixed. Reproduced on real processes by [an independent test of the operator's tools](../independent-test-of-operations-4.md), by a model.

## How it shows

After `--from-archive`, the former log disks return, and a recovery abandons the successor. A recovery itself advised that in 3 of 10 runs. The operator renames `db-lost-1` to `db`, and commits to it.
The next `--from-archive` renames it to `db-lost-1` again, although its log is intact, and exits with 0. `db` has no warning, and lacks the commits since the first recovery. The manual's last step then deletes them.

## Cause

`list_replaced_ids` trusts the backup of the abandoned successor, and `is_back_in_use` takes the equal names for an interrupted run. [The fix for other abandoned databases](bug-abandoned-database-takes-name.md) changes neither.

## Fix

An interrupted run leaves the former database's backup in an earlier generation than its successor's. So if it is in a later one, that database is back in use, and the successor becomes `recovered-N`.

## Test

`test_recovery_keeps_a_replaced_database_that_is_back_in_use` in `tests/faults/test_abandoned_name.py`, whose control deletes the successor instead.
