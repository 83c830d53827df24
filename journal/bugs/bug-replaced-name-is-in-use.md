# `--from-archive` gives two databases the name `NAME-lost-ID`

Fixed. Reproduced on real processes by [an independent test of the operator's tools](../independent-test-of-operations-4.md), by a model.

## How it shows

The database `a` has the ID 1, and another is named `a-lost-1`. The recovery exits with 0, and reports that name twice. `database list` shows the replaced database under it,
but `database delete a-lost-1 --force`, the manual's last step, deletes the other one's successor. The replaced database then has no name.

## Cause

`replace_database` renames a database after `assign_unique_names` has run, and does not check that the name is free.

## Fix

The names are assigned after all copies, against those in use. If `NAME-lost-ID` is taken, the replaced database becomes `database-2-lost-ID`.

## Test

`test_recovery_keeps_names_unique` in `tests/faults/test_replaced_name_collision.py`.
