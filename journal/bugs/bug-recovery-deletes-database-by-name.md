# A recovery deleted a database because another had its name

Found by an independent test of the operator's tools, by a model.

## How it showed

The backup of database 1 was damaged, and database 2 was named `recovered-1`. The recovery succeeded without a warning, and
all objects of database 1 were deleted.

## Cause

Equal names were taken as proof that the older database had been deleted. That is false for generated names. It is also false
for a database that was left with `--abandon`, whose name was then reused.

## Fix

A recovery now deletes only what a backup records as deleted. The newest database keeps a name, and the others get
`recovered-N`, or `recovered-N-2` if that is taken, with a warning.

The guess had covered a real case: a deletion whose backup failed, followed by a creation under the same name. That creation
now stores the deletion first.

A similar guess dropped a log without a readable backup if it had no writer or too few copies. It is now kept if the store
has a damaged backup or any layer of it. With no backup object and no layer, such a log is still taken for the rest of a
deletion or of a failed creation.

`--abandon` still leaves the objects, which a test of the tools reported as wasted space. They can be the only copy, so the
runbook now says how to delete them.

## Tests

`tests/faults/test_recovery_sources.py`; `RecoverySafetyTest.ReusedNameImpliesThatTheDeletionIsInTheBackup`.

## Cost

An abandoned database, or an unacknowledged deletion of release 0.2.0, can reappear with a warning.
