# A recovery gives an abandoned database the name of one in use

Fixed. Reproduced on real processes by [an independent test of the operator's tools](../independent-test-of-operations-4.md), by a model.

## How it shows

A recovery abandons the branch `db`, whose backup is readable, and the operator renames its parent to `db`. The next recovery renames the parent to `recovered-1`, gives `db` to the abandoned branch,
and exits with 0 and a warning. With `--from-archive`, that name then serves the abandoned pages.

## Cause

`assign_unique_names` lets the highest ID keep a name. It ignores that the abandoned database's backup is from an earlier generation.

## Fix

The backup of the later generation keeps the name, and then the higher ID. My first version took the generation from the log's epoch alone, and a database that is created after a recovery need not have its epoch in that generation. So the ID counts too.

## Test

`test_recovery_keeps_a_rename_to_a_freed_name` in `tests/faults/test_abandoned_name.py`.
