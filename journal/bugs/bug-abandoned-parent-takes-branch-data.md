# The documented cleanup after `--abandon` destroyed the branches of that database

Found by an independent test of backup and recovery, by a model.

## How it showed

The runbook advised removing `databases/N/`. A branch that had been recovered whole then lacked its inherited layers.

## Cause

No command could delete a database without a record, so the advice went around the deletion that spares shared files.

## Fix

The advice is gone. The report lists each abandoned database with the branches that depend on it. `--delete N` gives a database without a readable backup the record of a deleted one, so the controller removes its objects as usual.
That record takes its ancestors from a descendant, because the controller finds branches by the root of their family: without them, the deletion of a middle branch would spare nothing.

An independent test of that fix, by a model, showed that `--delete PARENT --abandon CHILD` erased the child's pages, because the controller spares only the branches that have a record.
`--delete` is now refused while an abandoned or omitted database can be a branch of it: its backup says so, or it has no readable backup and a higher ID.
[Later deletions](bug-omitted-branch-loses-shared-layers.md) remain unprotected.

## Rejected

Deleting with `--abandon` itself would erase objects that an operator can still want. A record without a log for each abandoned database would fail every scrub of the cluster.

## Tests

`test_deletion_of_an_abandoned_ancestor_spares_the_pages_of_its_branch` in `tests/faults/test_recovery_outcomes.py`, and `test_ancestor_of_a_branch_without_a_record_is_not_deleted` in `test_repeated_recovery.py`.

## Cost

Freeing the objects takes a recovery.
