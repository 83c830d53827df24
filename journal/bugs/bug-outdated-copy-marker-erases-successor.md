# An outdated marker in a copy of the store made a recovery erase a database

Suspected in an independent test of the recovery's fixes, by a model, and then reproduced.

## How it showed

The manual has a copy of a running store repeated without deletions. If one pass ran during `--from-archive`, the copy kept `databases/N/unfinished`. If the last pass then missed that database's backup,
a recovery from the copy erased all its objects, with every commit since the first recovery, and did not name it.

## Cause

Only the removal of the marker showed that the successor was complete, and such a copy takes no removal.

## Fix

The recovery stores `databases/N/finished` before it removes the marker. A database with that object is omitted and named like any other without a backup.
A successor that 0.3.0 has created has no such object.

## Test

`test_outdated_marker_in_a_copy_of_the_store_erases_no_successor` in `tests/faults/test_repeated_recovery.py`.

## Cost

One empty object for each such database.
