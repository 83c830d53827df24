# An abandoned or omitted branch loses the layers that it shares

Open. Found by a reading of [the deletion of abandoned databases](bug-abandoned-parent-takes-branch-data.md), by a model.

## How it shows

A recovery abandons or omits a branch, and reports that its objects remain. Its parent is then deleted. A later recovery that keeps the branch cannot read its inherited pages.
By the code, the collection of the parent's replaced layers has the same effect.

## Cause

The controller spares the files of only those branches that have a record.

## Why it is open

A fix needs a record that protects objects and has no log, or a collector that reads the manifests of databases without a record. Neither was attempted. Restore the backup of a needed branch before the cluster serves.

## Tests

`test_abandoned_branch_survives_the_deletion_of_its_parent` in `tests/faults/test_repeated_recovery.py` is expected to fail.
