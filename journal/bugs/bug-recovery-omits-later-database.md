# A recovery from an older copy dropped a later database without naming it

Suspected by [an independent test of the operator's tools](../independent-test-of-operations-2.md), and shown on real processes by a test of its fixes, both by a model.

## How it showed

A database was created after a copy of the store, and two of its log disks were lost. `--from-archive` exited with 0, and its report lacked the database.

## Cause

One copy of a log without a backup and without objects is also what a finished deletion leaves on a server that was down.

## Fix

If the disk of another voter is lost, the two cases look alike, so `omitted` lists the ID with both explanations. The exit status stays 0, because a deleted database is not missing.
The single copy is still dropped, also if the third voter has merely missed the log's first entry.

## Test

`test_database_that_is_newer_than_the_store_is_named` in `tests/faults/test_replaced_databases.py`.
