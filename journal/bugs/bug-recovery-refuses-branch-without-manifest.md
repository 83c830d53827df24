# One missing manifest of a branch made `metadata recover` refuse the cluster

Found by an independent test of the operator's tools, by a model.

## How it showed

The error said that an inherited layer had been replaced, and advised `--abandon`. The layer existed.

## Cause

The check for an outdated backup looked for each layer under the branch's own prefix.

## Fix

It also lists the prefixes of the ancestors.

## Tests

`test_missing_manifest_of_a_branch_does_not_make_its_backup_outdated` in `tests/faults/test_recovery_outcomes.py`.

## Cost

One listing for each ancestor, only if a manifest is missing.
